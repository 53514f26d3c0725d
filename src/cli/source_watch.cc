#include "cli/source_watch.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/sysmacros.h>
#include <sys/vfs.h>
#include <sys/xattr.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "base/units.h"
#include "machine/mount_table.h"

namespace atsfs::cli {
namespace {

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

}  // namespace

bool is_on_atsfs(int file) {
  struct stat status;
  const Result<MountEntry> mount = find_mount(fmt::format("/proc/self/fd/{}", file));
  return mount && fstat(file, &status) == 0 &&
         mount->device_number == fmt::format("{}:{}", major(status.st_dev), minor(status.st_dev));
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
  const bool was_certain = is_certain();
  drop_lease();
  return was_certain;
}

void SourceWatch::drop_lease() {
  if (std::exchange(has_lease_, false)) fcntl(file_, F_SETLEASE, F_UNLCK);
}

}  // namespace atsfs::cli
