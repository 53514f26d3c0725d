// Which system call a request comes from. FUSE leaves that out, but /proc shows it while the caller
// waits for our answer.
#pragma once

#include <sys/types.h>

#include "base/runtime.h"
#include "base/task.h"

namespace atsfs::fuse {

enum class Call {
  hidden,        // we may not look at that process, or could not in time
  asynchronous,  // no call tells: io_uring, AIO of mixed kinds, or AIO that may have returned
  write,         // which appends if its descriptor has O_APPEND
  append,        // RWF_APPEND
  no_append,     // RWF_NOAPPEND
  truncate,
};

// What `thread` is doing to `inode`. It costs a fraction of a millisecond, and at most five
// seconds. `may_have_gone_on` says that the kernel would not have made an asynchronous caller wait.
Task<Call> find_call(Runtime& runtime, pid_t thread, uid_t user, uint64_t inode,
                     bool may_have_gone_on);

// Before Linux 6.9, every write through a descriptor with O_APPEND is an append.
bool kernel_has_no_append_flag();

// 0 if it is hidden from us. All such processes then count as one.
pid_t process_of(pid_t thread);

}  // namespace atsfs::fuse
