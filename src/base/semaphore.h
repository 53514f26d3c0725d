// First come, first served. With a count of one it is a mutex.
//
//   auto permit = co_await semaphore.acquire();
#pragma once

#include <memory>

#include "base/signal.h"

namespace atsfs {

class Semaphore {
  struct Release {
    void operator()(Semaphore* semaphore) const { semaphore->release(); }
  };

 public:
  using Permit = std::unique_ptr<Semaphore, Release>;

  explicit Semaphore(Runtime& runtime, uint32_t count = 1) : released_(runtime), free_(count) {}

  bool is_free() const { return free_ > 0; }

  [[nodiscard]] auto acquire() {
    struct Awaiter {
      Semaphore& semaphore;
      Signal::Waiter waiter;
      bool await_ready() {
        if (semaphore.free_ == 0) return false;
        --semaphore.free_;
        return true;
      }
      void await_suspend(std::coroutine_handle<> self) { waiter.await_suspend(self); }
      Permit await_resume() { return Permit(&semaphore); }
    };
    return Awaiter{*this, released_.wait()};
  }

 private:
  // A permit passes straight to the first waiter, so that a newcomer cannot overtake it.
  void release() {
    if (released_.has_waiters()) {
      released_.notify_one();
    } else {
      ++free_;
    }
  }

  Signal released_;
  uint32_t free_;
};

}  // namespace atsfs
