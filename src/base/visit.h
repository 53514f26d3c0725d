// A worker runs a short step of the core's by itself while the core sleeps, since to wake a thread
// takes far longer than such a step. See journal/visits.md.
//
// Invariants:
// - One thread at a time runs the core's code, and a change of thread orders their memory.
// - A visitor runs only the coroutines that it brings, each until it next waits. Whatever they
//   wake runs on the core's own thread.
// - A step neither blocks nor touches a guest's memory, since the core cannot wake meanwhile.
// - Nothing that a step begins depends on the visitor once that has left.
#pragma once

#include <vector>

#include "base/runtime.h"

namespace atsfs {

// The Runtime of every worker is one too.
class Visitor {
 public:
  // From its own thread. Soon resumes `coroutine` within a Visit, or else sends it to `core`.
  virtual void bring(std::coroutine_handle<> coroutine, Runtime& core) = 0;

 protected:
  ~Visitor() = default;
};

// It lives for as long as this thread runs the core's code for `worker`.
class Visit {
 public:
  explicit Visit(Runtime& worker);
  Visit(const Visit&) = delete;
  ~Visit();

  static Runtime* worker();  // none, unless this thread is on a visit
  static void before_leaving(std::function<void()> action);

 private:
  Runtime& worker_;
};

// co_await visit(core, here): as core.enter().
inline auto visit(Runtime& core, Runtime& here) {
  struct Awaiter : std::suspend_always {
    Runtime& core;
    Visitor& visitor;
    void await_suspend(std::coroutine_handle<> self) { visitor.bring(self, core); }
  };
  return Awaiter{{}, core, dynamic_cast<Visitor&>(here)};
}

}  // namespace atsfs
