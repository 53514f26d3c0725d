// A worker's thread under virtual time. It has its host's clock and stops when that is paused. It
// also dozes between any two of its turns, so that the core overtakes it or waits for it as the
// seed decides.
#pragma once

#include "base/virtual_time.h"
#include "base/visit.h"
#include "tests/simulation/dice.h"

namespace atsfs::sim {

class VirtualWorker final : public Runtime, public Visitor {
 public:
  VirtualWorker(VirtualHost& host, uint64_t seed, Duration longest_doze);
  VirtualWorker(const VirtualWorker&) = delete;
  ~VirtualWorker() override { host_.cancel(alarm_); }

  // This thread alone.
  void pause() { is_paused_ = true; }
  void resume();
  bool is_paused() const { return is_paused_; }
  bool is_running() const { return is_running_; }

  Instant now() override { return host_.now(); }
  WallTime wall_time() override { return host_.wall_time(); }
  uint64_t random() override { return host_.random(); }
  void post(std::coroutine_handle<> coroutine) override { schedule(0s, coroutine); }
  void send(std::coroutine_handle<> coroutine) override;
  TimerId schedule(Duration delay, std::function<void()> action) override;
  void cancel(TimerId timer) override { timers_.cancel(timer); }
  void bring(std::coroutine_handle<> coroutine, Runtime& core) override;

 private:
  Duration some_doze();
  void arm_alarm();
  void take_turn();

  VirtualHost& host_;
  Dice dice_;
  const Duration longest_doze_;
  TimerQueue timers_;
  TimerId alarm_;
  Instant alarm_due_ = Instant::max(), awake_at_, last_arrival_;
  bool is_paused_ = false, is_running_ = false;
};

}  // namespace atsfs::sim
