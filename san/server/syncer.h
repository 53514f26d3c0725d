// Makes files durable for many waiters at once.
//
// One round syncs every dirty file, all in parallel. Whoever asks during a round is served by the
// next, so 48 hosts that flush together cost two rounds at most.
#pragma once

#include <asio/thread_pool.hpp>
#include <atomic>
#include <condition_variable>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace atsfs::san {

class Syncer {
 public:
  using Waiter = std::move_only_function<void(bool succeeded)>;

  // `sync_one(i)` makes file i durable.
  Syncer(size_t files, size_t threads, std::function<bool(size_t)> sync_one);

  void mark_dirty(size_t file);  // after the change, and before it is acknowledged
  void sync(Waiter waiter);      // after one failure, every later sync fails too

 private:
  void serve(const std::stop_token& stop);
  void run_round();

  std::function<bool(size_t)> sync_one_;
  std::vector<std::atomic<bool>> dirty_;
  std::atomic<bool> failed_ = false;

  std::mutex mutex_;
  std::condition_variable_any asked_;
  std::vector<Waiter> waiters_;
  asio::thread_pool helpers_;
  std::jthread thread_;
};

}  // namespace atsfs::san
