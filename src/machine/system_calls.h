// Which system call a thread is in, for one that waits for this daemon's answer. A user can keep
// whoever asks waiting, so a child does. If in doubt, these say no.
#pragma once

#include <sys/types.h>

#include "base/runtime.h"
#include "base/task.h"

namespace atsfs {

Task<bool> is_in_ftruncate(Runtime& runtime, pid_t thread, uint64_t size);
// pwrite or pwritev, which unlike an asynchronous write can be told to repeat itself.
Task<bool> is_in_pwrite(Runtime& runtime, pid_t thread, uint64_t offset);
Task<bool> is_in_synchronous_write(Runtime& runtime, pid_t thread);

}  // namespace atsfs
