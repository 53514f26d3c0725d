// A condition variable for coroutines. Waiters wake in order, through the run queue, and must
// check their condition again.
#pragma once

#include <coroutine>
#include <optional>

#include "base/assert.h"
#include "base/runtime.h"

namespace atsfs {

class Signal {
 public:
  class [[nodiscard]] Waiter : public std::suspend_always {
   public:
    Waiter(Signal& signal, std::optional<Duration> limit) : signal_(signal), limit_(limit) {}
    void await_suspend(std::coroutine_handle<> self);
    void await_resume() const {}

   private:
    friend Signal;
    Signal& signal_;
    std::optional<Duration> limit_;
    std::coroutine_handle<> coroutine_;
    TimerId timer_;
    Waiter* previous_ = nullptr;
    Waiter* next_ = nullptr;
  };

  explicit Signal(Runtime& runtime) : runtime_(runtime) {}
  Signal(const Signal&) = delete;
  ~Signal() { ATSFS_ASSERT(!has_waiters()); }

  Waiter wait() { return {*this, std::nullopt}; }
  Waiter wait_for(Duration limit) { return {*this, limit}; }

  bool has_waiters() const { return first_ != nullptr; }
  void notify_one() {
    if (first_) wake(*first_);
  }
  void notify_all() {
    while (first_) wake(*first_);
  }

 private:
  void wake(Waiter& waiter);

  Runtime& runtime_;
  Waiter* first_ = nullptr;
  Waiter* last_ = nullptr;
};

}  // namespace atsfs
