#include "tests/simulation/cluster/virtual_worker.h"

namespace atsfs::sim {

VirtualWorker::VirtualWorker(VirtualHost& host, uint64_t seed, Duration longest_doze)
    : host_(host), dice_(seed), longest_doze_(longest_doze) {}

void VirtualWorker::resume() {
  is_paused_ = false;
  arm_alarm();
}

Duration VirtualWorker::some_doze() {
  return dice_.one_in(2) ? 0s : dice_.spread(1us, longest_doze_);
}

void VirtualWorker::send(std::coroutine_handle<> coroutine) {
  last_arrival_ = std::max(last_arrival_, now() + some_doze());
  schedule(last_arrival_ - now(), coroutine);
}

// The seed decides whether the core is asleep.
void VirtualWorker::bring(std::coroutine_handle<> coroutine, Runtime& core) {
  if (dice_.one_in(2)) return core.send(coroutine);
  schedule(0s, [this, coroutine] {
    is_running_ = false;
    const Visit visit(*this);
    coroutine.resume();
  });
}

TimerId VirtualWorker::schedule(Duration delay, std::function<void()> action) {
  const TimerId timer = timers_.add(now() + std::max(delay, Duration(0)), std::move(action));
  arm_alarm();
  return timer;
}

void VirtualWorker::arm_alarm() {
  const Instant due = std::max(timers_.next_due(), awake_at_);
  if (is_paused_ || due >= alarm_due_) return;
  host_.cancel(alarm_);
  alarm_due_ = due;
  alarm_ = host_.schedule(due - now(), [this] { take_turn(); });
}

void VirtualWorker::take_turn() {
  alarm_due_ = Instant::max();
  if (!is_paused_ && timers_.next_due() <= now()) {
    if (dice_.one_in(2)) awake_at_ = now() + some_doze();
    is_running_ = true;
    timers_.run_next();
    is_running_ = false;
  }
  arm_alarm();
}

}  // namespace atsfs::sim
