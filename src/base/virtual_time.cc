#include "base/virtual_time.h"

#include <algorithm>
#include <cmath>

namespace atsfs {

TimerId TimerQueue::add(Instant due, std::function<void()> action) {
  if (free_places_.empty()) {
    ATSFS_ASSERT(places_.size() < max_places);
    free_places_.push_back(places_.size());
    places_.emplace_back();
  }
  uint32_t place = free_places_.back();
  free_places_.pop_back();
  TimerId timer{++arrivals_ * max_places + place};
  places_[place] = {timer, std::move(action)};
  order_.push({due, timer});
  return timer;
}

void TimerQueue::cancel(TimerId timer) {
  uint32_t place = timer.value % max_places;
  if (timer == TimerId{} || places_[place].timer != timer) return;
  places_[place] = {};
  free_places_.push_back(place);
}

Instant TimerQueue::next_due() {
  for (; !order_.empty(); order_.pop()) {
    const Entry& first = order_.top();
    if (places_[first.timer.value % max_places].timer == first.timer) return first.due;
  }
  return Instant::max();
}

void TimerQueue::run_next() {
  ATSFS_ASSERT(next_due() != Instant::max());
  TimerId timer = order_.top().timer;
  order_.pop();
  std::function<void()> action = std::move(places_[timer.value % max_places].action);
  cancel(timer);
  action();
}

void VirtualTime::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool VirtualTime::run_until(const std::function<bool()>& done, Duration limit) {
  Instant deadline = now_ + limit;
  while (!done()) {
    Instant due = timers_.next_due();
    now_ = std::min(due, deadline);
    if (due > deadline) return false;
    ++steps_;
    timers_.run_next();
  }
  return true;
}

void VirtualTime::run_to_end(Task<> task, Duration limit) {
  TaskGroup group(*this);
  group.spawn(std::move(task));
  bool task_ended_in_time = run_until([&] { return group.running() == 0; }, limit);
  ATSFS_ASSERT(task_ended_in_time);
}

WallTime VirtualTime::wall_time() {
  return std::chrono::sys_days(std::chrono::year(2027) / 1 / 1) + elapsed();
}

void VirtualTime::post(std::coroutine_handle<> coroutine) { timers_.add(now_, coroutine); }

TimerId VirtualTime::schedule(Duration delay, std::function<void()> action) {
  return timers_.add(now_ + std::max(delay, Duration(0)), std::move(action));
}

VirtualHost::VirtualHost(VirtualTime& world)
    : world_(world),
      own_anchor_(1h + Duration(world.random() % Duration(1000h).count())),
      world_anchor_(world.now()) {}

void VirtualHost::pause() { paused_ = true; }

void VirtualHost::resume() {
  paused_ = false;
  arm_alarm();
}

void VirtualHost::set_rate(double rate) {
  ATSFS_ASSERT(rate > 0);
  own_anchor_ = now();
  world_anchor_ = world_.now();
  rate_ = rate;
  arm_alarm();
}

void VirtualHost::jump_forward(Duration distance) {
  ATSFS_ASSERT(distance >= 0s);
  own_anchor_ += distance;
  arm_alarm();
}

Instant VirtualHost::now() {
  return own_anchor_ + Duration(int64_t(double((world_.now() - world_anchor_).count()) * rate_));
}

void VirtualHost::post(std::coroutine_handle<> coroutine) { schedule(0s, coroutine); }

void VirtualHost::send(std::coroutine_handle<> coroutine) {
  last_arrival_ = std::max(last_arrival_, now() + (crossing_time_ ? crossing_time_() : 0s));
  schedule(last_arrival_ - now(), coroutine);
}

TimerId VirtualHost::schedule(Duration delay, std::function<void()> action) {
  TimerId timer = timers_.add(now() + std::max(delay, Duration(0)), std::move(action));
  arm_alarm();
  return timer;
}

// One timer of the world stands for all of ours. It may ring early, but never late.
void VirtualHost::arm_alarm() {
  Instant own_due = timers_.next_due();
  if (paused_ || own_due == Instant::max()) return;
  Duration own_wait = std::max(own_due - now(), Duration(0));
  Duration wait(int64_t(std::ceil(double(own_wait.count()) / rate_)));
  if (world_.now() + wait >= alarm_due_) return;
  world_.cancel(alarm_);
  alarm_due_ = world_.now() + wait;
  alarm_ = world_.schedule(wait, [this] { take_turn(); });
}

// One action at a time, so that a pause can fall between any two. The action runs last, since it
// may end the life of this object.
void VirtualHost::take_turn() {
  alarm_due_ = Instant::max();
  if (paused_) return;
  if (timers_.next_due() > now()) return arm_alarm();
  alarm_due_ = world_.now();
  alarm_ = world_.schedule(0s, [this] { take_turn(); });
  timers_.run_next();
}

}  // namespace atsfs
