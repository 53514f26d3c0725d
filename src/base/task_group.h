// The owner of concurrent tasks. It must be joined before it is destroyed.
#pragma once

#include <cstddef>

#include "base/result.h"
#include "base/signal.h"
#include "base/task.h"

namespace atsfs {

class TaskGroup {
 public:
  explicit TaskGroup(Runtime& runtime) : ended_(runtime) {}
  ~TaskGroup() { ATSFS_ASSERT(running_ == 0); }

  // Runs `task` at once, as far as its first wait.
  void spawn(Task<> task);
  void spawn(Task<Status> task);

  size_t running() const { return running_; }
  Task<> wait_until_fewer_than(size_t count);

  // Waits for every task, and returns the first failure since the last join.
  Task<Status> join();

 private:
  struct Detached;
  template <typename T>
  Detached run(Task<T> task);

  Signal ended_;
  size_t running_ = 0;
  Status outcome_;
};

}  // namespace atsfs
