#include "cli/staged_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstring>
#include <random>

namespace atsfs::cli {

namespace fs = std::filesystem;

StagedFile::StagedFile(const fs::path& path)
    : path_(fs::absolute(path)),
      hidden_path_(path_.parent_path() / fmt::format(".atsfs-cp-{:08x}", std::random_device()())) {}

Result<std::unique_ptr<StagedFile>> StagedFile::create(const fs::path& path, mode_t mode) {
  std::unique_ptr<StagedFile> file(new StagedFile(path));
  file->descriptor_ = open(file->path_.parent_path().c_str(), O_TMPFILE | O_WRONLY, mode);
  if (file->descriptor_ < 0 && errno == EOPNOTSUPP) {
    file->descriptor_ = open(file->hidden_path_.c_str(), O_CREAT | O_EXCL | O_WRONLY, mode);
    file->has_hidden_name_ = file->descriptor_ >= 0;
  }
  if (file->descriptor_ < 0) {
    return fail(Code::io, "cannot create {}: {}", path.string(), std::strerror(errno));
  }
  return file;
}

StagedFile::~StagedFile() {
  if (has_hidden_name_) unlink(hidden_path_.c_str());
  if (descriptor_ >= 0) close(descriptor_);
}

bool StagedFile::link_as(const fs::path& name) const {
  std::string self = fmt::format("/proc/self/fd/{}", descriptor_);
  return linkat(AT_FDCWD, self.c_str(), AT_FDCWD, name.c_str(), AT_SYMLINK_FOLLOW) == 0;
}

bool StagedFile::take_name(bool replace) {
  if (!has_hidden_name_) {
    if (!replace) return link_as(path_);
    has_hidden_name_ = link_as(hidden_path_);  // a link cannot replace a name, but a rename can
    if (!has_hidden_name_) return false;
  }
  auto move = [&](unsigned flags) {
    return renameat2(AT_FDCWD, hidden_path_.c_str(), AT_FDCWD, path_.c_str(), flags) == 0;
  };
  // NFS has no RENAME_NOREPLACE.
  return move(replace ? 0 : RENAME_NOREPLACE) ||
         (errno == EINVAL && link(hidden_path_.c_str(), path_.c_str()) == 0);
}

Status StagedFile::commit(bool replace) {
  bool done = fsync(descriptor_) == 0 && take_name(replace);
  int directory = done ? open(path_.parent_path().c_str(), O_RDONLY | O_DIRECTORY) : -1;
  if (directory >= 0) done = fsync(directory) == 0;
  int error = errno;
  if (directory >= 0) close(directory);
  if (!done) return fail(Code::io, "cannot finish {}: {}", path_.string(), std::strerror(error));
  return ok();
}

}  // namespace atsfs::cli
