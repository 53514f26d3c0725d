// Runtimes for tests, in which time passes only when nothing is ready to run. The same seed and
// the same calls give the same run.
//
//   VirtualTime world(seed);       the true clock, for the array and for the test itself
//   VirtualHost host(world);       one process's view of it, which can pause, drift and jump
//   Status status = world.run(format_volume(host, device, options));
#pragma once

#include <functional>
#include <optional>
#include <queue>
#include <random>
#include <vector>

#include "base/runtime.h"
#include "base/task_group.h"

namespace atsfs {

// Actions in order of their time, and of their arrival within one time.
class TimerQueue {
 public:
  TimerId add(Instant due, std::function<void()> action);
  void cancel(TimerId timer);
  Instant next_due();  // Instant::max() if there is none
  void run_next();

 private:
  struct Entry {
    Instant due;
    TimerId timer;  // its number of arrival, then its place in `places_`
    auto operator<=>(const Entry&) const = default;
  };
  struct Place {
    TimerId timer;
    std::function<void()> action;
  };
  static constexpr uint64_t max_places = 1 << 24;

  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> order_;
  std::vector<Place> places_;
  std::vector<uint32_t> free_places_;
  uint64_t arrivals_ = 0;
};

class VirtualTime final : public Runtime {
 public:
  explicit VirtualTime(uint64_t seed = 1) : random_(seed) {}

  void run_for(Duration duration);
  // Stops as soon as `done` holds. False if `limit` passed first.
  bool run_until(const std::function<bool()>& done, Duration limit);

  // Runs until `task` has ended, and aborts if that takes longer than `limit`.
  template <typename T>
  T run(Task<T> task, Duration limit = 1h) {
    if constexpr (std::is_void_v<T>) {
      run_to_end(std::move(task), limit);
    } else {
      std::optional<T> result;
      run_to_end(store(std::move(task), result), limit);
      return std::move(*result);
    }
  }

  Duration elapsed() const { return now_.time_since_epoch(); }
  uint64_t steps() const { return steps_; }

  Instant now() override { return now_; }
  WallTime wall_time() override;
  uint64_t random() override { return random_(); }
  void post(std::coroutine_handle<> coroutine) override;
  TimerId schedule(Duration delay, std::function<void()> action) override;
  void cancel(TimerId timer) override { timers_.cancel(timer); }

 private:
  template <typename T>
  static Task<> store(Task<T> task, std::optional<T>& result) {
    result.emplace(co_await task);
  }
  void run_to_end(Task<> task, Duration limit);

  Instant now_{};
  TimerQueue timers_;
  std::mt19937_64 random_;
  uint64_t steps_ = 0;
};

// Its clock starts at a random time, so that comparing two hosts' clocks goes wrong at once.
class VirtualHost final : public Runtime {
 public:
  explicit VirtualHost(VirtualTime& world);
  VirtualHost(const VirtualHost&) = delete;
  ~VirtualHost() override { world_.cancel(alarm_); }

  // Like SIGSTOP: no coroutine or timer runs until resume(), but the clock goes on.
  void pause();
  void resume();
  bool is_paused() const { return paused_; }

  void set_rate(double rate);  // this clock's seconds in one true second; above 0
  void jump_forward(Duration distance);
  void shift_wall_time(Duration distance) { wall_shift_ += distance; }
  // How long what another thread sends takes to arrive. It still arrives in order.
  void set_crossing_time(std::function<Duration()> draw) { crossing_time_ = std::move(draw); }

  Instant now() override;
  WallTime wall_time() override { return world_.wall_time() + wall_shift_; }
  uint64_t random() override { return world_.random(); }
  void post(std::coroutine_handle<> coroutine) override;
  void send(std::coroutine_handle<> coroutine) override;
  TimerId schedule(Duration delay, std::function<void()> action) override;
  void cancel(TimerId timer) override { timers_.cancel(timer); }

 private:
  void arm_alarm();
  void take_turn();

  VirtualTime& world_;
  TimerQueue timers_;
  TimerId alarm_;
  Instant alarm_due_ = Instant::max();  // by the world's clock
  bool paused_ = false;
  std::function<Duration()> crossing_time_;
  Instant last_arrival_;

  // This clock read `own_anchor_` when the world's read `world_anchor_`.
  Instant own_anchor_, world_anchor_;
  double rate_ = 1;
  Duration wall_shift_{};
};

}  // namespace atsfs
