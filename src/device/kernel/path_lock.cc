#include "device/kernel/path_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <cstring>

namespace atsfs {

PathLock::PathLock(const std::string& address, const std::filesystem::path& directory)
    : file_(directory / address) {}

Result<bool> PathLock::try_to_take() {
  if (!descriptor_) {
    // If either fails, opening the file tells.
    mkdir(file_.parent_path().parent_path().c_str(), 0711);
    mkdir(file_.parent_path().c_str(), 0700);
    descriptor_ =
        FileDescriptor(open(file_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
  }
  return try_to_lock(descriptor_, file_.native());
}

Result<bool> try_to_lock(const FileDescriptor& file, std::string_view name) {
  if (file && flock(file.number(), LOCK_EX | LOCK_NB) == 0) return true;
  if (errno == EWOULDBLOCK) return false;
  return fail(Code::denied, "cannot lock {}: {}; a kernel device needs root", name,
              std::strerror(errno));
}

}  // namespace atsfs
