#include "cli/drained.h"

#include <sys/xattr.h>

#include "layout/policy.h"

namespace atsfs::cli {

Result<bool> is_drained(const std::filesystem::path& mountpoint, const std::string& host) {
  if (getxattr(mountpoint.c_str(), (drained_xattr + host).c_str(), nullptr, 0) >= 0) return true;
  if (errno == ENODATA || errno == EOPNOTSUPP) return false;
  return fail_with_errno(Code::io, "cannot tell whether {} is drained, so try again", host);
}

Status set_drained(const std::filesystem::path& mountpoint, const std::string& host, bool on) {
  const std::string name = drained_xattr + host;
  const int result = on ? setxattr(mountpoint.c_str(), name.c_str(), "", 0, 0)
                        : removexattr(mountpoint.c_str(), name.c_str());
  if (result == 0 || errno == ENODATA) return ok();
  if (errno == ENOSPC) return fail(Code::no_space, "too many hosts are drained; undrain some");
  return fail_with_errno(Code::io, "cannot note that on {}", mountpoint.string());
}

Error host_is_drained(const std::string& host) {
  return {Code::busy,
          fmt::format("{} is drained, and takes no guests; 'atsfs host undrain' ends that", host)};
}

}  // namespace atsfs::cli
