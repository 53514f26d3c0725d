#include "san/server/syncer.h"

#include <asio/post.hpp>
#include <future>
#include <utility>

namespace atsfs::san {

Syncer::Syncer(size_t files, size_t threads, std::function<bool(size_t)> sync_one)
    : sync_one_(std::move(sync_one)),
      dirty_(files),
      helpers_(threads),
      thread_([this](const std::stop_token& stop) { serve(stop); }) {}

void Syncer::mark_dirty(size_t file) {
  if (!dirty_[file]) dirty_[file] = true;  // reading first keeps the cache line shared
}

void Syncer::sync(Waiter waiter) {
  std::lock_guard lock(mutex_);
  waiters_.push_back(std::move(waiter));
  asked_.notify_one();
}

void Syncer::serve(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (asked_.wait(lock, stop, [&] { return !waiters_.empty(); })) {
    std::vector<Waiter> served = std::exchange(waiters_, {});
    lock.unlock();
    run_round();
    for (Waiter& waiter : served) waiter(!failed_);
    served.clear();
    lock.lock();
  }
}

void Syncer::run_round() {
  std::vector<size_t> files;
  for (size_t file = 0; file < dirty_.size(); ++file) {
    if (dirty_[file].exchange(false)) files.push_back(file);
  }
  if (files.empty()) return;
  std::vector<std::future<bool>> others;
  for (size_t i = 1; i < files.size(); ++i) {
    std::packaged_task<bool()> task([this, file = files[i]] { return sync_one_(file); });
    others.push_back(task.get_future());
    asio::post(helpers_, [task = std::move(task)]() mutable { task(); });
  }
  if (!sync_one_(files.front())) failed_ = true;
  for (std::future<bool>& other : others) {
    if (!other.get()) failed_ = true;
  }
}

}  // namespace atsfs::san
