#include "serve/residence.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>

#include "base/file_descriptor.h"
#include "base/units.h"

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

}  // namespace atsfs
