// Finds a daemon from its mountpoint through the kernel's table of mounts, which works even while
// the daemon is stalled or dead.
#pragma once

#include <fcntl.h>
#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "base/result.h"

namespace atsfs {

struct MountEntry {
  std::filesystem::path mountpoint;
  std::string device_number;  // like 0:53; no other mounted filesystem has the same
  std::string source;
  uid_t owner = 0;

  std::filesystem::path control_socket() const;
  std::filesystem::path keeper_socket() const;
  // Whether it is still what is mounted there.
  bool is_in_place() const;
  // For a mount that nobody will serve again, and for its file exports. Closing /dev/fuse does that
  // too, unless a process that cannot die has it open.
  void fail_every_request() const;
  // fusectl's file for each of its file exports.
  std::vector<FileDescriptor> open_aborts_of_exports() const;
};

// A file export has the type of its volume's mount, and a source that begins so.
inline constexpr std::string_view file_mount_prefix = "export:";

struct MountRow {
  enum class Kind { other, volume, file };

  MountEntry entry;
  Kind kind = Kind::other;
};

// Unlike std::filesystem::canonical, this does not stat the last directory, so it asks no daemon
// anything about a mountpoint.
Result<std::filesystem::path> resolve(const std::filesystem::path& path);
// The innermost and, among equals, the latest. It does not touch `path`, so follows no link.
MountRow mount_holding(const std::filesystem::path& path);
// The atsfs mount that holds `path`.
Result<MountEntry> find_mount(const std::filesystem::path& path);
// The one that is mounted on `mountpoint` itself.
std::optional<MountEntry> mount_on(const std::filesystem::path& mountpoint);
std::vector<MountEntry> mounted_volumes();
// Unmounts, even if files are open.
bool detach(const std::filesystem::path& mountpoint);

// One of the files that fusectl has for a mount.
Result<FileDescriptor> open_fuse_control(const std::string& device_number, std::string_view name,
                                         int access = O_WRONLY);

// Checks that `mountpoint` is a free directory, after detaching what a dead daemon left there.
// Returns its canonical path. Neither a daemon nor a keeper may be listening for that mount.
Result<std::filesystem::path> prepare_mountpoint(const std::filesystem::path& mountpoint);

// Where a user's daemons keep their sockets and locks.
std::filesystem::path runtime_root(uid_t user);

// Creates it and its parents if need be, and checks that it is ours and closed to other writers.
Status make_own_directory(const std::filesystem::path& directory);

}  // namespace atsfs
