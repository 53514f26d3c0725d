// The keeper's part in dropping cached pages (cached_pages.h). A daemon that is paused or dead
// sweeps none, and that is just the host whose files another one takes over.
//
// The daemon names each read's pages in a pipe before it answers the read. It holds both ends, so a
// keeper that is replaced leaves what it has not read to the next.
#pragma once

#include "base/file_descriptor.h"
#include "base/result.h"
#include "base/runtime.h"
#include "base/task.h"
#include "layout/locks.h"

namespace atsfs {

class PageExpiry {
 public:
  Status open();
  int keepers_end() const { return keepers_end_.number(); }
  // Never waits. If the keeper has stopped reading, only the daemon's sweep drops them.
  void announce(uint64_t node, ByteRange range);
  // Announces no more, and gives the keeper time for the rest. A drop that still waited for a read
  // when the daemon stopped serving would keep the mount's callers waiting for ever.
  Task<> finish(Runtime& runtime);

 private:
  FileDescriptor keepers_end_, daemons_end_;
  bool has_announced_ = false;
};

// In the keeper: drops the pages that `pipe` names a moment later, on threads that nobody joins.
void start_expiring_pages(int device, int pipe);

}  // namespace atsfs
