#include "base/event_loop.h"

#include <asio/executor_work_guard.hpp>
#include <asio/post.hpp>
#include <ctime>
#include <thread>

namespace atsfs {

std::mt19937_64 EventLoop::seeded_generator() {
  std::random_device source;
  std::seed_seq seed{source(), source(), source(), source(), source(), source()};
  return std::mt19937_64(seed);
}

Instant EventLoop::now() {
  // Unlike the monotonic clock, this one counts a suspend, after which a heartbeat is overdue.
  timespec time;
  clock_gettime(CLOCK_BOOTTIME, &time);
  return Instant(std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec));
}

WallTime EventLoop::wall_time() { return std::chrono::system_clock::now(); }

void EventLoop::post(std::coroutine_handle<> coroutine) {
  if (ready_.empty()) asio::post(context_, [this] { run_ready(); });
  ready_.push_back(coroutine);
}

void EventLoop::run_ready() {
  running_.swap(ready_);
  for (std::coroutine_handle<> coroutine : running_) coroutine.resume();
  running_.clear();
}

void EventLoop::send(std::coroutine_handle<> coroutine) {
  {
    std::scoped_lock lock(arrivals_mutex_);
    arrivals_.push_back(coroutine);
    if (arrivals_.size() > 1) return;
  }
  asio::post(context_, [this] { run_arrivals(); });
}

void EventLoop::run_arrivals() {
  {
    std::scoped_lock lock(arrivals_mutex_);
    running_.swap(arrivals_);
  }
  for (std::coroutine_handle<> coroutine : running_) coroutine.resume();
  running_.clear();
}

TimerId EventLoop::schedule(Duration delay, std::function<void()> action) {
  Instant due = now() + delay;
  TimerId timer = ++last_timer_;
  timers_.emplace(std::pair(due, timer), std::move(action));
  due_by_timer_.emplace(timer.value, due);
  arm_alarm();
  return timer;
}

void EventLoop::cancel(TimerId timer) {
  if (auto entry = due_by_timer_.extract(timer.value)) timers_.erase({entry.mapped(), timer});
}

void EventLoop::arm_alarm() {
  if (timers_.empty() || timers_.begin()->first.first >= alarm_due_) return;
  alarm_due_ = timers_.begin()->first.first;
  alarm_.expires_after(alarm_due_ - now());
  alarm_.async_wait([this](std::error_code cancelled) {
    if (!cancelled) fire_timers();
  });
}

void EventLoop::fire_timers() {
  Instant time = now();
  while (!timers_.empty() && timers_.begin()->first.first <= time) {
    auto timer = timers_.extract(timers_.begin());
    due_by_timer_.erase(timer.key().second.value);
    timer.mapped()();
  }
  alarm_due_ = Instant::max();
  arm_alarm();
}

void EventLoop::run_until_done(Task<> task) {
  auto keep_running = asio::make_work_guard(context_);
  context_.restart();
  TaskGroup group(*this);
  group.spawn(std::move(task));
  while (group.running() > 0) run_next();
}

void EventLoop::run_next() {
  if (!lookout_.expects_request()) {
    context_.run_one();
  } else if (context_.poll_one() == 0) {
    std::this_thread::yield();  // the guest may need this core
    lookout_.give_up_if_late(now());
  }
}

}  // namespace atsfs
