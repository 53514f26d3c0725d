#include "cli/staged_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <cstring>
#include <random>

#include "machine/chore_mark.h"

namespace atsfs::cli {

namespace fs = std::filesystem;
namespace {

bool exchange(const fs::path& one, const fs::path& other) {
  return renameat2(AT_FDCWD, one.c_str(), AT_FDCWD, other.c_str(), RENAME_EXCHANGE) == 0;
}

}  // namespace

bool sync_directory(const fs::path& path) {
  FileDescriptor directory(open(path.c_str(), O_RDONLY | O_DIRECTORY));
  return !directory || fsync(directory.number()) == 0;
}

StagedFile::StagedFile(const fs::path& path)
    : path_(path),
      hidden_path_(path_.parent_path() / fmt::format(".atsfs-cp-{:08x}", std::random_device()())) {}

Result<std::unique_ptr<StagedFile>> StagedFile::create(const fs::path& path, mode_t mode,
                                                       int access) {
  std::error_code error;
  const fs::path whole = fs::absolute(path, error);
  if (error) return fail(Code::invalid, "cannot create \"{}\": {}", path.string(), error.message());
  std::unique_ptr<StagedFile> file(new StagedFile(whole));
  file->descriptor_ =
      FileDescriptor(open(file->path_.parent_path().c_str(), O_TMPFILE | access, mode));
  if (!file->descriptor_ && errno == EOPNOTSUPP) {
    file->descriptor_ =
        FileDescriptor(open(file->hidden_path_.c_str(), O_CREAT | O_EXCL | access, mode));
    file->has_hidden_name_ = bool(file->descriptor_);
  }
  if (!file->descriptor_) {
    return fail_with_errno(Code::io, "cannot create {}", path.string());
  }
  mark_as_chore(file->descriptor());
  return file;
}

StagedFile::~StagedFile() {
  if (has_hidden_name_) unlink(hidden_path_.c_str());
}

bool StagedFile::link_as(const fs::path& name) const {
  std::string self = fmt::format("/proc/self/fd/{}", descriptor());
  return linkat(AT_FDCWD, self.c_str(), AT_FDCWD, name.c_str(), AT_SYMLINK_FOLLOW) == 0;
}

bool StagedFile::take_name(bool replace) {
  if (!has_hidden_name_) {
    if (!replace) return link_as(path_);
    has_hidden_name_ = link_as(hidden_path_);  // a link cannot replace a name, but a rename can
    if (!has_hidden_name_) return false;
  }
  if (!exchange_through_.empty()) {
    return rename(hidden_path_.c_str(), exchange_through_.c_str()) == 0 &&
           exchange(exchange_through_, path_);
  }
  auto move = [&](unsigned flags) {
    return renameat2(AT_FDCWD, hidden_path_.c_str(), AT_FDCWD, path_.c_str(), flags) == 0;
  };
  // NFS has no RENAME_NOREPLACE.
  return move(replace ? 0 : RENAME_NOREPLACE) ||
         (errno == EINVAL && link(hidden_path_.c_str(), path_.c_str()) == 0);
}

bool StagedFile::can_keep_what_it_replaces() const {
  if (!has_hidden_name_) return true;  // O_TMPFILE comes with links
  const fs::path one = hidden_path_.native() + "-1", other = hidden_path_.native() + "-2";
  auto make = [](const fs::path& name) {
    return bool(FileDescriptor(open(name.c_str(), O_CREAT | O_EXCL | O_WRONLY, 0600)));
  };
  const bool can =
      make(one) && (link(one.c_str(), other.c_str()) == 0 || (make(other) && exchange(one, other)));
  unlink(one.c_str());
  unlink(other.c_str());
  return can;
}

void StagedFile::keep_replaced_as(const fs::path& spare) {
  if (link(path_.c_str(), spare.c_str()) != 0) exchange_through_ = spare;
}

Status StagedFile::commit(bool replace, const std::function<Status()>& last_look) {
  if (fsync(descriptor()) == 0) {
    TRY(last_look());
    if (take_name(replace) && sync_directory(path_.parent_path())) return ok();
  }
  return fail_with_errno(Code::io, "cannot finish {}", path_.native());
}

}  // namespace atsfs::cli
