// Which system call a request comes from. FUSE leaves that out, but /proc shows it while the caller
// waits for our answer.
#pragma once

#include <sys/types.h>

#include "base/runtime.h"
#include "base/task.h"

namespace atsfs::fuse {

enum class Call {
  unknown,    // asynchronous I/O, or a process that we may not look at
  write,      // which appends if its descriptor has O_APPEND
  append,     // RWF_APPEND
  no_append,  // RWF_NOAPPEND
  truncate,
};

// What `thread` is doing to `inode`. It costs a fraction of a millisecond, and at most a second.
Task<Call> find_call(Runtime& runtime, pid_t thread, uint64_t inode);

}  // namespace atsfs::fuse
