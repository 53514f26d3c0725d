#include "device/kernel/path_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <cstring>
#include <fstream>

namespace atsfs {

PathLock::PathLock(const std::string& address, Notes notes, const std::filesystem::path& directory)
    : file_(directory / address), notes_(notes) {}

Result<bool> PathLock::try_to_take() {
  if (!descriptor_) {
    // If either fails, opening the file tells.
    mkdir(file_.parent_path().parent_path().c_str(), 0711);
    mkdir(file_.parent_path().c_str(), 0700);
    descriptor_ =
        FileDescriptor(open(file_.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
  }
  if (descriptor_ && flock(descriptor_.number(), LOCK_EX | LOCK_NB) == 0) return true;
  if (errno == EWOULDBLOCK) return false;
  return fail(Code::denied, "cannot lock {}: {}; a kernel device needs root", file_.string(),
              std::strerror(errno));
}

std::string PathLock::note() const {
  std::string line;
  std::ifstream stream(file_);
  std::getline(stream, line);
  return line;
}

// If this fails the note is out of date, and its reader assumes the worst.
void PathLock::leave_note(const std::string& line) {
  if (notes_ == Notes::only_read) return;
  std::string text = line + "\n";
  std::ignore = pwrite(descriptor_.number(), text.data(), text.size(), 0);
}

}  // namespace atsfs
