// The clock, the run queue and the random source of one host. With the Device, it is the core's
// only way to the world, so a simulation can replace it and replay a run from a seed.
//
// Everything that shares a Runtime runs on one thread.
#pragma once

#include <coroutine>
#include <cstdint>
#include <functional>

#include "base/units.h"

namespace atsfs {

using TimerId = Number<struct TimerTag, uint64_t>;  // never 0

class Runtime {
 public:
  virtual ~Runtime() = default;

  virtual Instant now() = 0;  // never goes back, and counts time spent suspended
  virtual WallTime wall_time() = 0;
  virtual uint64_t random() = 0;

  // Resumes `coroutine` after whatever was posted before it, and never from inside this call.
  virtual void post(std::coroutine_handle<> coroutine) = 0;

  // The same, and the only call that another thread may make. See threads.h.
  virtual void send(std::coroutine_handle<> coroutine) { post(coroutine); }

  virtual TimerId schedule(Duration delay, std::function<void()> action) = 0;
  // After this the action does not run. A timer that has fired may be cancelled too.
  virtual void cancel(TimerId timer) = 0;

  // co_await runtime.yield(): lets everything that is ready run first.
  auto yield() {
    struct Awaiter : std::suspend_always {
      Runtime& runtime;
      void await_suspend(std::coroutine_handle<> self) { runtime.post(self); }
    };
    return Awaiter{{}, *this};
  }

  // co_await runtime.enter(): goes on in that Runtime's thread.
  auto enter() {
    struct Awaiter : std::suspend_always {
      Runtime& runtime;
      void await_suspend(std::coroutine_handle<> self) { runtime.send(self); }
    };
    return Awaiter{{}, *this};
  }

  // co_await runtime.sleep(1s). Nothing cuts it short; for that, use Signal::wait_for.
  auto sleep(Duration delay) {
    struct Awaiter : std::suspend_always {
      Runtime& runtime;
      Duration delay;
      void await_suspend(std::coroutine_handle<> self) {
        runtime.schedule(delay, [self] { self.resume(); });
      }
    };
    return Awaiter{{}, *this, delay};
  }
};

}  // namespace atsfs
