#include "machine/file_mount.h"

#include <fcntl.h>
#include <linux/openat2.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/syscall.h>

#include <charconv>
#include <cstring>

#include "machine/child_call.h"
#include "machine/mount_table.h"

namespace atsfs {
namespace {

constexpr Duration patience = 10s;
constexpr int most_dead_mounts = 8;  // on top of each other

// What lets the child go on if its directory is renamed, or replaced by a symbolic link.
struct Place {
  explicit Place(const std::filesystem::path& path)
      : directory(path.parent_path()), name(path.filename()) {}

  // The child has a working directory of its own. This thread must not change the daemon's.
  bool enter() const {
    open_how how{.flags = O_PATH | O_DIRECTORY, .resolve = RESOLVE_NO_SYMLINKS};
    const FileDescriptor found(
        int(syscall(SYS_openat2, AT_FDCWD, directory.c_str(), &how, sizeof how)));
    return found && unshare(CLONE_FS) == 0 && fchdir(found.number()) == 0;
  }

  std::string directory, name;
};

bool is_empty_file(const struct stat& status) {
  return S_ISREG(status.st_mode) && status.st_size == 0;
}

// These run in the child, and return an errno or 0.

int detach_if_dead(const Place& place) {
  struct statfs unused;
  if (!place.enter()) return errno;
  if (statfs(place.name.c_str(), &unused) == 0 || (errno != ENOTCONN && errno != ECONNABORTED))
    return EBUSY;
  return umount2(place.name.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW) == 0 ? 0 : errno;
}

int mount_on_file(const FileDescriptor& file, const FileDescriptor& device, const char* source,
                  const char* subtype, bool is_read_only) {
  char number[16] = {};
  std::to_chars(number, std::end(number), device.number());
  const FileDescriptor context(fsopen("fuse", FSOPEN_CLOEXEC));
  if (!context) return errno;
  const std::pair<const char*, const char*> options[] = {
      {"source", source},       {"subtype", subtype},
      {"fd", number},           {"rootmode", "100000"},
      {"user_id", "0"},         {"group_id", "0"},
      {"allow_other", nullptr}, {"default_permissions", nullptr},
      {"max_read", "1048576"}};  // fuse::max_request_bytes
  for (const auto& [key, value] : options) {
    const unsigned kind = value ? FSCONFIG_SET_STRING : FSCONFIG_SET_FLAG;
    if (fsconfig(context.number(), kind, key, value, 0) != 0) return errno;
  }
  if (fsconfig(context.number(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0) return errno;
  constexpr unsigned always =
      MOUNT_ATTR_NOSUID | MOUNT_ATTR_NODEV | MOUNT_ATTR_NOEXEC | MOUNT_ATTR_NOATIME;
  const FileDescriptor mount(
      fsmount(context.number(), FSMOUNT_CLOEXEC, always | (is_read_only ? MOUNT_ATTR_RDONLY : 0)));
  constexpr unsigned by_descriptors = MOVE_MOUNT_F_EMPTY_PATH | MOVE_MOUNT_T_EMPTY_PATH;
  if (!mount || move_mount(mount.number(), "", file.number(), "", by_descriptors) != 0)
    return errno;
  return 0;
}

int mount_at(const Place& place, int daemons_device, const char* source, const char* subtype,
             bool is_read_only) {
  // First, for the daemon may give up on us, and use that number again.
  const FileDescriptor device = borrow_descriptor(daemons_device);
  if (!device || !place.enter()) return errno;
  if (mknod(place.name.c_str(), S_IFREG, 0) != 0 && errno != EEXIST) return errno;
  const FileDescriptor file(open(place.name.c_str(), O_PATH | O_NOFOLLOW));
  struct stat status;
  if (!file || fstat(file.number(), &status) != 0) return errno;
  if (!is_empty_file(status)) {
    return S_ISLNK(status.st_mode) ? ELOOP : S_ISDIR(status.st_mode) ? EISDIR : EEXIST;
  }
  const int error = mount_on_file(file, device, source, subtype, is_read_only);
  if (error != 0) unlink(place.name.c_str());
  return error;
}

// A file that stayed would pass for an empty disk.
int unmount_at(const Place& place, bool is_mounted) {
  if (!place.enter()) return errno == ENOENT ? 0 : errno;
  const char* name = place.name.c_str();
  if (is_mounted && umount2(name, MNT_FORCE | MNT_DETACH | UMOUNT_NOFOLLOW) != 0) return errno;
  struct stat status;
  if (lstat(name, &status) != 0 || !is_empty_file(status)) return 0;
  return unlink(name) == 0 ? 0 : errno;
}

std::string source_of(const std::string& image) {
  constexpr size_t longest_option = 255;
  return (std::string(file_mount_prefix) + image).substr(0, longest_option);
}

std::string explain(int error) {
  switch (error) {
    case ELOOP:
      return "it is a symbolic link, or has one in it. Give the real path";
    case EISDIR:
      return "it is a directory. Give the name of a file to be made";
    case EEXIST:
      return "something other than an empty file is there. Remove that, or choose another path";
    case ETIMEDOUT:
      return "its filesystem does not answer. Choose a path under /run";
    default:
      return std::strerror(error);
  }
}

}  // namespace

std::filesystem::path place_of_file(const std::filesystem::path& path) {
  std::filesystem::path whole = std::filesystem::absolute(path).lexically_normal();
  if (!whole.has_filename()) whole = whole.parent_path();
  std::error_code error;
  const auto directory = std::filesystem::canonical(whole.parent_path(), error);
  return error ? whole : directory / whole.filename();
}

Task<Result<FileDescriptor>> FileMount::make(Runtime& runtime) const {
  auto refuse = [&](Code code, std::string_view why) {
    return fail(code, "cannot export on {}: {}", path.string(), why);
  };
  if (geteuid() != 0) co_return refuse(Code::denied, "only a daemon that runs as root can");
  const Place place(path);
  for (int dead = 0;; ++dead) {
    const MountRow row = mount_holding(path);
    if (row.kind == MountRow::Kind::volume)
      co_return refuse(Code::invalid, "that is on an atsfs volume. Choose a path under /run");
    if (row.entry.mountpoint != path) break;
    const bool may_be_stale = row.kind == MountRow::Kind::file && dead < most_dead_mounts;
    const std::function<int()> detach = [place] { return detach_if_dead(place); };
    const int error = may_be_stale ? co_await ask_a_child(runtime, patience, detach) : EBUSY;
    if (error != 0) {
      co_return refuse(Code::busy,
                       fmt::format("{} is mounted there. Choose another path", row.entry.source));
    }
  }
  FileDescriptor device(open("/dev/fuse", O_RDWR | O_CLOEXEC));
  if (!device) co_return fail_with_errno(Code::io, "cannot open /dev/fuse");
  const std::function<int()> mount = [place, number = device.number(), source = source_of(image),
                                      *this] {
    return mount_at(place, number, source.c_str(), subtype.c_str(), is_read_only);
  };
  const int error = co_await ask_a_child(runtime, patience, mount);
  if (error != 0) co_return refuse(Code::invalid, explain(error));
  co_return device;
}

Task<Status> FileMount::remove(Runtime& runtime) const {
  const MountRow row = mount_holding(path);
  const bool is_mounted = row.entry.mountpoint == path;
  const bool is_ours = row.kind == MountRow::Kind::file && row.entry.source == source_of(image);
  if (is_mounted && !is_ours) co_return ok();
  const std::function<int()> unmount = [place = Place(path), is_mounted] {
    return unmount_at(place, is_mounted);
  };
  const int error = co_await ask_a_child(runtime, patience, unmount);
  if (error == 0) co_return ok();
  co_return fail(Code::io, "cannot remove {}: {}", path.string(), std::strerror(error));
}

}  // namespace atsfs
