#include "serve/disposal.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <system_error>
#include <thread>

#include "base/hooks.h"
#include "base/units.h"

namespace atsfs {
namespace {

// The weight bounds the descriptors and the address space that one stranger can keep in use.
constexpr size_t full_weight = 64, bytes_per_weight = 128 * GiB;
// Every thread of ours that maps memory waits for a munmap, so none may be long.
constexpr size_t unmap_step_bytes = 128 * MiB;
// Things come in bursts, and neither a thread nor a wake-up for each is worth its price.
constexpr std::chrono::milliseconds nap{10};
constexpr size_t waking_weight = full_weight / 4;

}  // namespace

Porter* Disposal::porter() const {
  const bool is_used =
      guard("porter_takes_strangers_descriptors") && guard("strangers_things_go_on_a_thread");
  return is_used ? porter_ : nullptr;
}

void Disposal::empty(int socket) {
  if (!porter()) return;
  // If that fails, the close empties it, which at least holds up no other thread.
  if (Result<Errand> errand = porter()->empty(socket)) wait_for(std::move(*errand));
}

void Disposal::wait_for(Errand errand) {
  add({[kept = std::make_shared<Errand>(std::move(errand))] { kept->wait_for_end(); }, 1});
}

void Disposal::close(int descriptor) {
  add({[descriptor] { ::close(descriptor); }, 1});
}

void Disposal::unmap(void* start, size_t bytes, size_t page_bytes) {
  const auto in_steps = [=] {
    const size_t step = round_up(unmap_step_bytes, page_bytes);
    for (size_t done = 0; done < bytes; done += step) {
      munmap(static_cast<char*>(start) + done, std::min(step, bytes - done));
    }
  };
  add({in_steps, 1 + bytes / bytes_per_weight});
}

bool Disposal::is_full() const {
  const std::lock_guard lock(mutex_);
  return weight_ >= full_weight && guard("full_disposal_takes_no_more");
}

void Disposal::add(Item item) {
  if (!guard("strangers_things_go_on_a_thread")) return item.release();
  const std::lock_guard lock(mutex_);
  weight_ += item.weight;
  items_.push_back(std::move(item));
  if (has_thread_) {
    if (weight_ >= waking_weight) is_filling_.notify_one();
    return;
  }
  try {
    std::thread thread(&Disposal::work, shared_from_this());
    pthread_setname_np(thread.native_handle(), "disposal");
    thread.detach();
    has_thread_ = true;
  } catch (const std::system_error&) {
    return;  // the machine is out of threads, and the next item tries again
  }
}

void Disposal::work() {
  std::unique_lock lock(mutex_);
  while (!items_.empty()) {
    const Item item = items_.front();
    lock.unlock();
    item.release();
    lock.lock();
    weight_ -= item.weight;
    items_.pop_front();
    if (items_.empty()) is_filling_.wait_for(lock, nap);
  }
  has_thread_ = false;
}

}  // namespace atsfs
