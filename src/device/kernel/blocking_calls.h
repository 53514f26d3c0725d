// Runs system calls that may block for any time on threads of their own. A caller can stop
// waiting, but the call itself cannot be stopped, so it must own all that it touches.
#pragma once

#include <functional>
#include <memory>
#include <set>

#include "base/event_loop.h"
#include "base/signal.h"
#include "device/kernel/crew.h"

namespace atsfs {

class BlockingCalls {
 public:
  explicit BlockingCalls(EventLoop& loop);
  ~BlockingCalls();

  // True once `work` has run; false if it was abandoned.
  Task<bool> run(std::function<void()> work);
  // Every waiting run() returns false, and work that has not begun never does.
  void abandon();
  // Whether any work, abandoned or not, has yet to end.
  bool is_busy() const;

 private:
  struct Call;
  struct Owner;

  EventLoop& loop_;
  Crew crew_;
  std::shared_ptr<Owner> owner_;  // as the threads see this object, which they may outlive
  std::set<Call*> waiting_;
};

}  // namespace atsfs
