#include "guest/image_queue.h"

#include <algorithm>

#include "base/hooks.h"
#include "image/handle.h"

namespace atsfs {
namespace {

constexpr uint64_t bytes_per_turn = MiB, least_request_bytes = 16 * KiB;
constexpr Load max_running{256, 32 * MiB};

}  // namespace

bool ImageQueue::Lane::has_room() const {
  const bool is_full =
      running_.commands >= max_running.commands || running_.bytes >= max_running.bytes;
  return !is_full || !guard("guest_requests_are_bounded");
}

Duration ImageQueue::Lane::time_to_pay(Debt debt) const {
  return limiter_.is_capped() ? limiter_.next_wait(debt, runtime_.now()) : 0s;
}

Task<> ImageQueue::Lane::wait(Debt debt) {
  if (has_room()) {
    co_await woken_.wait_for(time_to_pay(debt));
  } else {
    co_await room_.wait();
  }
}

bool ImageQueue::Lane::is_turn_over() const {
  return spent_in_turn_ >= bytes_per_turn && guard("guest_is_rationed");
}

Task<> ImageQueue::Lane::renew_turn() {
  ATSFS_ASSERT(!turn_.is_free());
  co_await runtime_.yield();
  spent_in_turn_ = 0;
}

void ImageQueue::Lane::note_start(uint64_t weight) {
  ATSFS_ASSERT(!turn_.is_free());
  spent_in_turn_ += std::max(weight, least_request_bytes);
  ++running_.commands;
  running_.bytes += weight;
}

void ImageQueue::Lane::note_end(uint64_t weight) {
  ATSFS_ASSERT(running_.commands > 0 && running_.bytes >= weight);
  --running_.commands;
  running_.bytes -= weight;
  if (has_room()) room_.notify_all();
}

void ImageQueue::Lane::charge(Debt& debt, uint64_t bytes) {
  if (limiter_.is_capped()) debt = limiter_.charge(runtime_.now(), bytes);
}

ImageQueue::Lane& ImageQueue::lane(ThreadId thread) {
  std::unique_ptr<Lane>& lane = lanes_.at(thread.value);
  if (!lane) lane = std::make_unique<Lane>(workers_.loop(thread), meter_->limiter);
  return *lane;
}

Task<> ImageQueue::delay(uint64_t bytes, const Handle& handle, const bool& is_stopping) {
  if (!is_capped()) co_return;
  EventLoop& core = workers_.loop(the_core);
  Limiter& limiter = meter_->limiter;
  const auto turn = co_await delayed_.acquire();
  const Debt debt = limiter.whole_debt();
  while (!is_stopping && !handle.is_suspended()) {
    const Duration wait = limiter.next_wait(debt, core.now());
    if (wait == 0s) break;
    co_await core.sleep(wait);
  }
  if (!handle.is_suspended()) (void)limiter.charge(core.now(), bytes);
}

}  // namespace atsfs
