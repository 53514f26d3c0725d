#include "machine/background_closer.h"

#include <unistd.h>

#include <system_error>
#include <thread>

#include "base/assert.h"
#include "base/hooks.h"

namespace atsfs {
namespace {

// The weight bounds the descriptors and the processes that one stranger can keep in use.
constexpr size_t full_weight = 64, weight_of_a_process = 8;
// Things come in bursts, and neither a thread nor a wake-up for each is worth its price.
constexpr std::chrono::milliseconds nap{10};
constexpr size_t waking_weight = full_weight / 4;

}  // namespace

FdProxy* BackgroundCloser::fd_proxy() const {
  const bool is_used =
      guard("fd_proxy_takes_strangers_descriptors") && guard("strangers_things_go_on_a_thread");
  return is_used ? fd_proxy_ : nullptr;
}

void BackgroundCloser::empty(int socket) {
  if (!fd_proxy()) return;
  // If that fails, the close empties it, which at least holds up no other thread.
  if (Result<ProxyJob> job = fd_proxy()->empty(socket)) wait_for(std::move(*job));
}

void BackgroundCloser::wait_for(ProxyJob job) {
  add({[kept = std::make_shared<ProxyJob>(std::move(job))] { kept->wait_for_end(); }, 1});
}

void BackgroundCloser::close(int descriptor) {
  add({[descriptor] { ::close(descriptor); }, 1});
}

void BackgroundCloser::wait_for_process(std::function<void()> wait) {
  add({std::move(wait), weight_of_a_process});
}

bool BackgroundCloser::is_full() const {
  const std::lock_guard lock(mutex_);
  return weight_ >= full_weight && guard("full_closer_takes_no_more");
}

void BackgroundCloser::add(Item item) {
  if (!guard("strangers_things_go_on_a_thread")) return item.release();
  const std::lock_guard lock(mutex_);
  weight_ += item.weight;
  items_.push_back(std::move(item));
  if (has_thread_) {
    if (weight_ >= waking_weight) is_filling_.notify_one();
    return;
  }
  try {
    std::thread thread(&BackgroundCloser::work, shared_from_this());
    pthread_setname_np(thread.native_handle(), "closer");
    thread.detach();
    has_thread_ = true;
  } catch (const std::system_error&) {
    return;  // the machine is out of threads, and the next item tries again
  }
}

void BackgroundCloser::work() {
  std::unique_lock lock(mutex_);
  while (!items_.empty()) {
    const Item item = items_.front();
    lock.unlock();
    item.release();
    lock.lock();
    ATSFS_ASSERT(weight_ >= item.weight);
    weight_ -= item.weight;
    items_.pop_front();
    if (items_.empty()) is_filling_.wait_for(lock, nap);
  }
  ATSFS_ASSERT(has_thread_ && weight_ == 0);
  has_thread_ = false;
}

}  // namespace atsfs
