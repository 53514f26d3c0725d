#include "cli/source_watch.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>
#include <sys/xattr.h>

#include <algorithm>
#include <csignal>
#include <filesystem>
#include <thread>

#include "base/units.h"
#include "machine/mount_table.h"

namespace atsfs::cli {
namespace {

namespace fs = std::filesystem;

constexpr Duration last_wait_for_close = 512ms;

bool is_on_local_filesystem(int file) {
  constexpr uint32_t local[] = {EXT4_SUPER_MAGIC, XFS_SUPER_MAGIC, BTRFS_SUPER_MAGIC, TMPFS_MAGIC};
  struct statfs filesystem;
  return fstatfs(file, &filesystem) == 0 && std::ranges::count(local, uint32_t(filesystem.f_type));
}

// Only a regular file can have one. The default signal for a lease that breaks would end the
// process. This one is ignored.
bool take_lease(int file) {
  return fcntl(file, F_SETSIG, SIGURG) == 0 && fcntl(file, F_SETLEASE, F_RDLCK) == 0;
}

std::vector<fs::path> entries_of(const fs::path& directory) {
  std::vector<fs::path> entries;
  std::error_code error;
  for (fs::directory_iterator next(directory, error), end; !error && next != end;
       next.increment(error)) {
    entries.push_back(next->path());
  }
  return entries;
}

// The name is compared first, since a look at some other file could hang.
bool has_writer_in_proc(int file) {
  std::error_code gone;
  const fs::path own = fmt::format("/proc/self/fd/{}", file);
  const fs::path name = fs::read_symlink(own, gone).filename();
  for (const fs::path& process : entries_of("/proc")) {
    for (const fs::path& link : entries_of(process / "fd")) {
      struct stat access;
      if (lstat(link.c_str(), &access) == 0 && access.st_mode & S_IWUSR &&
          fs::read_symlink(link, gone).filename() == name && fs::equivalent(link, own, gone)) {
        return true;
      }
    }
  }
  return false;
}

}  // namespace

// The lease is not kept: an open would wait for it, and then get the file whatever became of that.
bool is_open_for_writing(int file) {
  if (take_lease(file)) {
    const bool is_broken = fcntl(file, F_GETLEASE) != F_RDLCK;
    fcntl(file, F_SETLEASE, F_UNLCK);
    return is_broken;
  }
  return (errno == EAGAIN && is_on_local_filesystem(file)) || has_writer_in_proc(file);
}

// By its device, since a peer's resize can take the name from an open file's kernel inode.
bool is_on_atsfs(int file) {
  struct statx status;
  if (statx(file, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, 0, &status) != 0) return false;
  const std::string device = fmt::format("{}:{}", status.stx_dev_major, status.stx_dev_minor);
  return std::ranges::count(mounted_volumes(), device, &MountEntry::device_number) > 0;
}

std::optional<LocalWriters> find_local_writers(int file) {
  for (Duration rest = 1ms;; rest *= 2) {
    LocalWriters writers;
    if (fgetxattr(file, local_writers_xattr, &writers, 1) != 1) return std::nullopt;
    if (writers == LocalWriters::nobody || rest > last_wait_for_close) return writers;
    std::this_thread::sleep_for(rest);
  }
}

Result<SourceWatch> SourceWatch::begin(int file, std::optional<LocalWriters> writers) {
  SourceWatch watch(file);
  const bool sees_every_writer = is_on_local_filesystem(file) || writers == LocalWriters::nobody;
  watch.has_lease_ = sees_every_writer && take_lease(file);
  if (fstat(file, &watch.at_first_) != 0)
    return fail_with_errno(Code::io, "cannot stat the source");
  return watch;
}

Result<bool> SourceWatch::look() {
  if (is_certain()) return true;
  drop_lease();
  struct stat now;
  if (fstat(file_, &now) != 0) return fail_with_errno(Code::io, "cannot stat the source");
  return now.st_size == at_first_.st_size && now.st_mtim.tv_sec == at_first_.st_mtim.tv_sec &&
         now.st_mtim.tv_nsec == at_first_.st_mtim.tv_nsec;
}

bool SourceWatch::is_certain() const { return has_lease_ && fcntl(file_, F_GETLEASE) == F_RDLCK; }

bool SourceWatch::end() {
  // open(O_RDONLY | O_TRUNC) breaks no lease. To grow the file again would.
  struct stat now;
  const bool was_certain =
      has_lease_ && fstat(file_, &now) == 0 && now.st_size == at_first_.st_size && is_certain();
  drop_lease();
  return was_certain;
}

void SourceWatch::drop_lease() {
  if (std::exchange(has_lease_, false)) fcntl(file_, F_SETLEASE, F_UNLCK);
}

}  // namespace atsfs::cli
