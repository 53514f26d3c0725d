// The Runtime of an Array that many threads call.
//
// A connection's thread keeps its own timers, so that a service time costs no hand-over between
// threads. Timers that any other thread sets go to the process's event loop.
#pragma once

#include <span>

#include "base/event_loop.h"
#include "base/virtual_time.h"

struct pollfd;

namespace atsfs::san {

// The array's own stalls: how often a thread of it did a command's next step more than half a
// millisecond after that was due, because the store was slow or the thread had no core.
uint64_t late_steps();

// While it exists, it gets the timers that its thread sets.
class ThreadTimers {
 public:
  explicit ThreadTimers(bool polls_under_load);
  ThreadTimers(const ThreadTimers&) = delete;
  ~ThreadTimers();

  void add(Duration delay, std::function<void()> action);
  bool empty() { return queue_.next_due() == Instant::max(); }
  // Waits for a descriptor or a timer, at most for `limit`, and runs the timers that are due.
  void wait(std::span<pollfd> descriptors, Duration limit);

 private:
  const bool polls_under_load_;
  TimerQueue queue_;
  size_t pending_ = 0;
  Instant loaded_until_;
  bool counted_ = false;  // among the threads that have timers
  Duration lateness_{};   // the median of how late this thread wakes
};

class ThreadedRuntime final : public Runtime {
 public:
  explicit ThreadedRuntime(EventLoop& loop) : loop_(loop) {}

  Instant now() override;
  WallTime wall_time() override { return loop_.wall_time(); }
  uint64_t random() override;
  void post(std::coroutine_handle<> coroutine) override { schedule({}, coroutine); }
  TimerId schedule(Duration delay, std::function<void()> action) override;
  // A timer cannot be recalled from another thread. The Array lets stale ones fire instead.
  void cancel(TimerId) override { invariant_broken("the array cancels no timer"); }

 private:
  EventLoop& loop_;
};

}  // namespace atsfs::san
