#include "san/server/threaded_runtime.h"

#include <poll.h>
#include <sys/prctl.h>

#include <asio/post.hpp>

namespace atsfs::san {
namespace {

thread_local ThreadTimers* own_timers = nullptr;

Instant clock_now() { return std::chrono::steady_clock::now(); }

}  // namespace

ThreadTimers::ThreadTimers() {
  own_timers = this;
  prctl(PR_SET_TIMERSLACK, 1);  // the default, 50 us, is a quarter of a typical service time
}

ThreadTimers::~ThreadTimers() { own_timers = nullptr; }

void ThreadTimers::add(Duration delay, std::function<void()> action) {
  queue_.add(clock_now() + delay, std::move(action));
}

// Waking takes tens of microseconds in a virtual machine. So the thread asks to wake that much
// early, and takes a timer as due within that margin, rather than spin on a core that hosts need.
void ThreadTimers::wait(std::span<pollfd> descriptors, Duration limit) {
  constexpr Duration step = 1us, most = 100us;
  Instant start = clock_now(), due = queue_.next_due();
  Instant alarm = std::clamp(due - lateness_, start, start + limit);
  timespec timeout{(alarm - start) / 1s, (alarm - start) % 1s / 1ns};
  bool timed_out = ppoll(descriptors.data(), descriptors.size(), &timeout, nullptr) == 0;
  Instant woke = clock_now();
  if (timed_out && alarm == due - lateness_) {
    lateness_ = std::clamp(lateness_ + (woke > due ? step : -step), Duration::zero(), most);
  }
  while (queue_.next_due() <= woke + lateness_ + step) queue_.run_next();
}

Instant ThreadedRuntime::now() { return clock_now(); }

uint64_t ThreadedRuntime::random() {
  thread_local std::mt19937_64 generator(std::random_device{}());
  return generator();
}

TimerId ThreadedRuntime::schedule(Duration delay, std::function<void()> action) {
  if (own_timers) {
    own_timers->add(delay, std::move(action));
  } else {
    asio::post(loop_.context(), [this, delay, action = std::move(action)]() mutable {
      loop_.schedule(delay, std::move(action));
    });
  }
  return {1};
}

}  // namespace atsfs::san
