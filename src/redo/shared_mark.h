// How far the journal has been written, for workers to read and to wait for without waking the
// core.
//
// Invariants:
// - It only rises, and only the core raises it.
// - A waiter wakes once, on its own thread. If the mark is still short of what it wants, the
// journal
//   is in trouble, and it must ask the core.
#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "base/brief_mutex.h"
#include "base/runtime.h"
#include "layout/geometry.h"

namespace atsfs {

class SharedMark {
  struct Waiter {
    Sequence end;
    Runtime* thread;
    std::coroutine_handle<> coroutine;
  };

 public:
  // From any thread.
  Sequence get() const { return mark_.load(); }
  // co_await mark.reaches(end, here), which says whether it has.
  [[nodiscard]] auto reaches(Sequence end, Runtime& here) {
    struct Awaiter {
      SharedMark& mark;
      Sequence end;
      Runtime& here;
      bool await_ready() const { return await_resume(); }
      bool await_suspend(std::coroutine_handle<> self) { return mark.enlist({end, &here, self}); }
      bool await_resume() const { return end <= mark.get(); }
    };
    return Awaiter{*this, end, here};
  }

  // From the core.
  void raise_to(Sequence mark);
  void dismiss_waiters();
  void close();  // nobody waits from now on

 private:
  bool enlist(const Waiter& waiter);
  template <typename Predicate>
  void wake_if(Predicate is_due);

  std::atomic<Sequence> mark_;
  BriefMutex mutex_;
  std::vector<Waiter> waiters_;
  bool is_closed_ = false;
  std::vector<Waiter> waking_;  // the core's
};

}  // namespace atsfs
