#include "device/kernel/path_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <cstring>

namespace atsfs {
namespace {

Result<bool> try_to_lock(const FileDescriptor& file, std::string_view name) {
  if (file && flock(file.number(), LOCK_EX | LOCK_NB) == 0) return true;
  if (errno == EWOULDBLOCK) return false;
  return fail(Code::denied, "cannot lock {}: {}; a kernel device needs root", name,
              std::strerror(errno));
}

bool is_same_file(const FileDescriptor& one, const FileDescriptor& other) {
  struct stat first, second;
  return one && fstat(one.number(), &first) == 0 && fstat(other.number(), &second) == 0 &&
         first.st_dev == second.st_dev && first.st_ino == second.st_ino;
}

}  // namespace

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

Result<bool> PathLock::try_to_take_node(FileDescriptor& bsg) {
  if (!is_same_file(node_, bsg)) node_ = std::move(bsg);
  bsg = FileDescriptor(fcntl(node_.number(), F_DUPFD_CLOEXEC, 0));
  return try_to_lock(bsg, "the disk's bsg node");
}

// By the file's size, which takes no space.
void PathLock::note_reset_owed() {
  is_reset_owed_ = true;
  std::ignore = ftruncate(descriptor_.number(), 1);
}

void PathLock::note_reset_done() {
  is_reset_owed_ = false;
  std::ignore = ftruncate(descriptor_.number(), 0);
}

bool PathLock::is_reset_owed() const {
  struct stat status;
  return is_reset_owed_ || (fstat(descriptor_.number(), &status) == 0 && status.st_size > 0);
}

}  // namespace atsfs
