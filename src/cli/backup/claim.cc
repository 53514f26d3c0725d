#include "cli/backup/claim.h"

#include <fcntl.h>
#include <sys/file.h>

#include <thread>

#include "base/units.h"
#include "cli/backup/documents.h"
#include "cli/file_holds.h"

namespace atsfs::cli::backup {

Result<std::optional<Claim>> Claim::try_to_take(const fs::path& path) {
  auto create = [&] {
    return FileDescriptor(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  };
  FileDescriptor file = create();
  if (!file && errno == ENOENT) {
    TRY(make_parent(path));
    file = create();
  }
  if (!file || flock(file.number(), LOCK_EX | LOCK_NB) != 0) {
    // The last three come while another host makes or removes the file.
    const bool is_contended = errno == EAGAIN || errno == ESTALE || errno == EBUSY ||
                              (errno == ENOENT && access(path.parent_path().c_str(), F_OK) == 0);
    if (is_contended) return std::nullopt;
    return fail_with_errno(Code::io, "cannot lock {}", path.string());
  }
  if (!check_still_named(file.number(), path)) return std::nullopt;
  return Claim(path, std::move(file));
}

Result<Claim> Claim::wait_for(const fs::path& path) {
  for (Duration gap = 5ms;; gap = std::min<Duration>(2 * gap, 500ms)) {
    ASSIGN(std::optional<Claim> claim, try_to_take(path));
    if (claim) return std::move(*claim);
    std::this_thread::sleep_for(gap);
  }
}

// After a fence the name may be another's claim, and the descriptor then fails.
Claim::~Claim() {
  if (!file_) return;
  if (fsync(file_.number()) == 0 && check_still_named(file_.number(), path_)) unlink(path_.c_str());
  flock(file_.number(), LOCK_UN);
}

Result<FileDescriptor> show_presence(const fs::path& path) {
  FileDescriptor file(open(path.c_str(), O_RDONLY | O_CREAT | O_CLOEXEC, 0600));
  struct flock shared{.l_type = F_RDLCK, .l_len = 1};
  if (file && fcntl(file.number(), F_OFD_SETLK, &shared) == 0) return file;
  return fail_with_errno(Code::io, "cannot lock {}", path.string());
}

bool is_present(const fs::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct flock other{.l_type = F_WRLCK, .l_len = 1};
  return file && fcntl(file.number(), F_OFD_GETLK, &other) == 0 && other.l_type != F_UNLCK;
}

}  // namespace atsfs::cli::backup
