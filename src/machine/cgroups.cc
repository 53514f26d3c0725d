#include "machine/cgroups.h"

#include <fcntl.h>

#include <fstream>

#include "base/file_descriptor.h"

namespace atsfs {
namespace {

// Empty if that is not known.
std::string cgroup_of(std::string_view process) {
  constexpr std::string_view version_2 = "0::";
  std::ifstream file(fmt::format("/proc/{}/cgroup", process));
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with(version_2)) return line.substr(version_2.size());
  }
  return {};
}

std::string members_of(std::string_view cgroup) {
  return fmt::format("/sys/fs/cgroup{}/cgroup.procs", cgroup);
}

}  // namespace

// A container may have only a part of the tree there, under other names than /proc gives.
bool can_join_cgroups() {
  const std::string own = cgroup_of("self");
  return !own.empty() && access(members_of("").c_str(), W_OK) == 0 &&
         access(members_of(own).c_str(), F_OK) == 0;
}

Status join_cgroup_of(pid_t process) {
  const std::string cgroup = cgroup_of(std::to_string(process));
  if (cgroup.empty()) return fail(Code::denied, "cannot find the cgroup of process {}", process);
  if ((cgroup + '/').starts_with("/../") || cgroup == cgroup_of("self")) return ok();
  const FileDescriptor members(open(members_of(cgroup).c_str(), O_WRONLY | O_CLOEXEC));
  if (members && write(members.number(), "0", 1) == 1) return ok();
  return fail_with_errno(Code::denied, "cannot join the cgroup of process {}", process);
}

}  // namespace atsfs
