#include "machine/memory_lock.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>

#include "base/file_descriptor.h"
#include "base/hooks.h"
#include "base/units.h"
#include "machine/child_call.h"

namespace atsfs {
namespace {

// Under a limit on locked memory, some later allocation would fail.
bool may_lock_any_amount() {
  rlimit limit{};
  if (getrlimit(RLIMIT_MEMLOCK, &limit) != 0) return false;
  if (limit.rlim_cur == RLIM_INFINITY) return true;
  const size_t too_much = limit.rlim_cur + MiB;
  void* trial = mmap(nullptr, too_much, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_LOCKED, -1, 0);
  return trial != MAP_FAILED && munmap(trial, too_much) == 0;
}

// It shares even the first thread's errno, so it makes only bare system calls that cannot fail.
// A pidfd is readable once every thread has exited, even one that has descriptors of its own.
[[clang::disable_sanitizer_instrumentation]] int outlive_daemon(void* pidfd) {
  syscall(SYS_prctl, PR_SET_NAME, "atsfs-memory");
  if (pidfd) syscall(SYS_dup3, pidfd, 0, 0);
  syscall(SYS_close_range, 1, ~0U, 0);
  pollfd end{0, POLLIN};
  syscall(SYS_ppoll, &end, 1, nullptr, nullptr, 0);
  return 0;
}

}  // namespace

Status lock_memory() {
  if (!may_lock_any_amount()) {
    return fail(Code::denied, "its memory cannot be locked; give it CAP_IPC_LOCK");
  }
  if (mlockall(MCL_CURRENT) != 0 || mlockall(MCL_CURRENT | MCL_FUTURE | MCL_ONFAULT) != 0) {
    return fail_with_errno(Code::io, "its memory cannot be locked");
  }
  return ok();
}

Status avoid_oom_killer() {
  constexpr std::string_view never = "-1000";
  const FileDescriptor score(open("/proc/self/oom_score_adj", O_WRONLY | O_CLOEXEC));
  if (score && write(score.number(), never.data(), never.size()) > 0) return ok();
  return fail(Code::denied, "the OOM killer may choose it; give it CAP_SYS_RESOURCE");
}

Status free_memory_after_exit() {
  if (!guard("memory_is_freed_after_exit")) return ok();
  alignas(16) static char stack[64 * KiB];
  const FileDescriptor daemon(int(syscall(SYS_pidfd_open, getpid(), 0)));
  if (!daemon) return fail_with_errno(Code::io, "cannot open a pidfd");
  const pid_t child = start_child_in_our_memory(outlive_daemon, stack,
                                                reinterpret_cast<void*>(intptr_t(daemon.number())));
  if (child < 0) return fail_with_errno(Code::io, "cannot start a process");
  return ok();
}

}  // namespace atsfs
