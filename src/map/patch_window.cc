#include "map/patch_window.h"

#include <algorithm>

namespace atsfs {
namespace {

constexpr Duration longest_queue = 10ms;
constexpr Duration age_of_a_stale_measurement = 1s;

}  // namespace

Task<Result<bool>> PatchWindow::Share::send(Task<Result<bool>> command) {
  {
    auto first_in_line = co_await line_.acquire();
    while (!has_basic_room() && !window_.has_extra_room()) co_await ended_.wait();
  }
  const bool is_extra = window_.has_extra_room();
  uint32_t& count = is_extra ? window_.extra_in_flight_ : basic_;
  ++count;
  Semaphore::Permit permit;
  if (!is_extra) permit = co_await window_.basic_.acquire();
  Result<bool> won = co_await window_.measure(std::move(command));
  --count;
  ended_.notify_all();
  co_return won;
}

bool PatchWindow::has_extra_room() {
  if (runtime_.now() > measured_at_ + age_of_a_stale_measurement) width_ = narrowest;
  return narrowest + extra_in_flight_ < width_;
}

// It widens by one with each answer that allows more, and narrows at once at a slow one. A quick
// answer that had few before it, like the first of any burst, shows nothing either way.
Task<Result<bool>> PatchWindow::measure(Task<Result<bool>> command) {
  const Instant sent = runtime_.now();
  const uint32_t queued = ++in_flight_;
  Result<bool> won = co_await command;
  --in_flight_;
  const Duration took = std::max<Duration>(runtime_.now() - sent, 1us);
  const int64_t bearable = queued * longest_queue / took;
  if (bearable < width_ && took <= longest_queue) co_return won;
  measured_at_ = runtime_.now();
  width_ = uint32_t(std::clamp<int64_t>(bearable, narrowest, std::min(width_ + 1, widest)));
  co_return won;
}

}  // namespace atsfs
