// The threads that carry busy guests' requests, each with a loop of its own. They outlive every
// incarnation. One that has nothing to do sleeps.
#pragma once

#include <deque>
#include <thread>
#include <vector>

#include "base/event_loop.h"
#include "base/threads.h"

namespace atsfs {

class Workers {
 public:
  // One for each session, as far as this machine has cores for them.
  static size_t default_count(size_t sessions);

  enum class Use {
    when_busy,
    always,  // for tests, whose guests are seldom busy
  };

  Workers(EventLoop& core, size_t count, Use use);
  // Nothing may be running on them.
  ~Workers();

  size_t count() const { return count_; }
  bool is_eager() const { return use_ == Use::always; }
  EventLoop& loop(ThreadId thread);  // the core's too
  std::vector<EventLoop*> loops();   // of the workers, in order
  // For work that may block, and so must keep off the core: each worker in turn. A host that has
  // none gets a thread for this, which has no session.
  ThreadId next_in_turn();

 private:
  struct Worker {
    Task<> stay();

    EventLoop loop;
    Signal dismissed{loop};
    std::jthread thread;
  };

  void start_thread();

  EventLoop& core_;
  const size_t count_;
  const Use use_;
  size_t turns_ = 0;
  std::deque<Worker> workers_;
};

}  // namespace atsfs
