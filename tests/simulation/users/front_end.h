// A Handle as FUSE and vhost-user-blk use it. A worker tries the Shortcut that it last heard of,
// however old. What that declines goes to the core, and a new Shortcut comes back with the answer.
#pragma once

#include "map/shortcut.h"
#include "tests/simulation/cluster/life.h"

namespace atsfs::sim {

class FrontEnd {
 public:
  FrontEnd(Life& life, Handle& handle) : life_(life), handle_(handle) {}

  // For the next request. Unless there is a `fixed_thread`, the seed chooses.
  ThreadId choose_thread();
  std::optional<ThreadId> fixed_thread;

  // From `thread`.
  Task<Result<uint64_t>> read(ThreadId thread, uint64_t offset, Buffers into);
  Task<Status> write(ThreadId thread, uint64_t offset, Buffers from);
  Task<Status> sync(ThreadId thread);

 private:
  template <typename T>
  Task<T> ask_core(ThreadId thread, Task<T> request);

  Life& life_;
  Handle& handle_;
  std::shared_ptr<Shortcut> shortcut_;
};

}  // namespace atsfs::sim
