#include "machine/mount_table.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/mount.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <cstring>
#include <fstream>
#include <future>
#include <iterator>
#include <optional>
#include <sstream>
#include <thread>
#include <vector>

#include "base/units.h"
#include "device/open.h"

namespace atsfs {
namespace fs = std::filesystem;
namespace {

using enum MountRow::Kind;

constexpr Duration longest_answer = 3s;

// The kernel writes a space as \040.
std::string unescape(std::string_view text) {
  std::string plain;
  for (size_t at = 0; at < text.size(); ++at) {
    bool escaped = text[at] == '\\' && at + 3 < text.size();
    plain += escaped ? char(std::stoi(std::string(text.substr(at + 1, 3)), nullptr, 8)) : text[at];
    if (escaped) at += 3;
  }
  return plain;
}

// See proc_pid_mountinfo(5).
std::optional<MountRow> parse_row(const std::string& line) {
  std::istringstream stream(line);
  std::vector<std::string> words(std::istream_iterator<std::string>(stream), {});
  auto dash = std::ranges::find(words, "-");
  if (dash - words.begin() < 6 || words.end() - dash < 3) return std::nullopt;
  MountRow row{{unescape(words[4]), words[2], unescape(dash[2])}};
  if (dash[1] == "fuse.atsfs" || dash[1] == "fuse.glusterfs") {
    if (row.entry.source.starts_with(file_mount_prefix)) {
      row.kind = file;
    } else if (dash[1] == "fuse.atsfs" || is_device_url(row.entry.source)) {
      row.kind = volume;  // and not the real GlusterFS, whose source is server:/volume
    }
  }
  std::string_view key = "user_id=";
  if (size_t at = words.back().find(key); at != std::string::npos) {
    row.entry.owner = std::stoul(words.back().substr(at + key.size()));
  }
  return row;
}

std::vector<MountRow> read_table() {
  std::vector<MountRow> rows;
  std::ifstream table("/proc/self/mountinfo");
  for (std::string line; std::getline(table, line);) {
    if (std::optional<MountRow> row = parse_row(line)) rows.push_back(std::move(*row));
  }
  return rows;
}

MountRow row_holding(const std::vector<MountRow>& rows, const fs::path& path) {
  MountRow best;
  for (const MountRow& row : rows) {
    const fs::path& mountpoint = row.entry.mountpoint;
    bool holds = std::ranges::mismatch(mountpoint, path).in1 == mountpoint.end();
    if (holds && mountpoint.native().size() >= best.entry.mountpoint.native().size()) best = row;
  }
  return best;
}

bool refuses_callers(const fs::path& path) {
  const FileDescriptor caller(socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  path.native().copy(address.sun_path, sizeof address.sun_path - 1);
  return connect(caller.number(), reinterpret_cast<sockaddr*>(&address), sizeof address) != 0 &&
         errno == ECONNREFUSED;
}

// Silence means death only if neither a daemon nor a keeper listens for the mount after it.
bool is_served(const MountEntry& mount) {
  std::packaged_task<bool()> ask([path = mount.mountpoint] {
    struct statvfs unused;
    return statvfs(path.c_str(), &unused) == 0 || (errno != ENOTCONN && errno != ECONNABORTED);
  });
  std::future<bool> answer = ask.get_future();
  std::thread(std::move(ask)).detach();
  if (answer.wait_for(longest_answer) == std::future_status::ready) return answer.get();
  return !refuses_callers(mount.keeper_socket());
}

}  // namespace

Result<fs::path> resolve(const fs::path& path) {
  std::string text = path;
  while (text.size() > 1 && text.ends_with('/')) text.pop_back();
  char resolved[PATH_MAX];
  if (!realpath(text.c_str(), resolved)) {
    return fail_with_errno(Code::not_found, "{}", text);
  }
  return resolved;
}

MountRow mount_holding(const fs::path& path) { return row_holding(read_table(), path); }

// The usual /sys/fs/fuse/connections may be missing or read-only, so we make a mount of our own.
Result<FileDescriptor> open_fuse_control(const std::string& device_number, std::string_view name,
                                         int access) {
  const FileDescriptor context(fsopen("fusectl", FSOPEN_CLOEXEC));
  if (!context || fsconfig(context.number(), FSCONFIG_CMD_CREATE, nullptr, nullptr, 0) != 0) {
    return fail_with_errno(Code::denied, "cannot use fusectl");
  }
  const FileDescriptor connections(fsmount(context.number(), FSMOUNT_CLOEXEC, 0));
  // A filesystem with no disk has the major number 0.
  const std::string path =
      fmt::format("{}/{}", device_number.substr(device_number.find(':') + 1), name);
  FileDescriptor control(openat(connections.number(), path.c_str(), access | O_CLOEXEC));
  if (!control) return fail_with_errno(Code::denied, "cannot open {} in fusectl", path);
  return control;
}

std::vector<MountEntry> mounted_volumes() {
  std::vector<MountEntry> mounts;
  for (const MountRow& row : read_table()) {
    if (row.kind == volume) mounts.push_back(row.entry);
  }
  return mounts;
}

bool detach(const fs::path& mountpoint) {
  if (geteuid() == 0) return umount2(mountpoint.c_str(), MNT_DETACH) == 0;
  const char* words[] = {"fusermount3", "-uz", "--", mountpoint.c_str(), nullptr};
  pid_t child = 0;
  int status = -1;
  return posix_spawnp(&child, words[0], nullptr, nullptr, const_cast<char**>(words), environ) ==
             0 &&
         waitpid(child, &status, 0) == child && status == 0;
}

fs::path MountEntry::keeper_socket() const {
  return runtime_root(owner) / "keeper" / device_number;
}

bool MountEntry::is_in_place() const {
  const MountRow row = mount_holding(mountpoint);
  return row.kind == volume && row.entry.mountpoint == mountpoint &&
         row.entry.device_number == device_number;
}

std::vector<FileDescriptor> MountEntry::open_aborts_of_exports() const {
  std::vector<FileDescriptor> aborts;
  const std::vector<MountRow> rows = read_table();
  for (const auto& [entry, kind] : rows) {
    if (kind != file) continue;
    const fs::path image = entry.source.substr(file_mount_prefix.size());
    if (row_holding(rows, image).entry.device_number != device_number) continue;
    // Not by its path, which a user may own.
    if (auto abort = open_fuse_control(entry.device_number, "abort"))
      aborts.push_back(std::move(*abort));
  }
  return aborts;
}

void MountEntry::fail_every_request() const {
  if (!is_in_place()) return;
  for (const FileDescriptor& abort : open_aborts_of_exports())
    std::ignore = write(abort.number(), "1", 1);
  // The dead mount is kept busy so that it stays, or files would land on the local disk.
  const FileDescriptor busy(open(mountpoint.c_str(), O_PATH | O_CLOEXEC));
  if (busy) umount2(mountpoint.c_str(), MNT_FORCE);
}

fs::path MountEntry::control_socket() const {
  return runtime_root(owner) / "control" / device_number;
}

Result<MountEntry> find_mount(const fs::path& path) {
  ASSIGN(fs::path resolved, resolve(path));
  MountRow row = mount_holding(resolved);
  if (row.kind != volume) {
    return fail(Code::invalid, "{} is not on a mounted atsfs volume", path.string());
  }
  return row.entry;
}

std::optional<MountEntry> mount_on(const fs::path& mountpoint) {
  const Result<fs::path> path = resolve(mountpoint);
  if (!path) return std::nullopt;
  const MountRow row = mount_holding(*path);
  return row.kind == volume && row.entry.mountpoint == *path ? std::optional(row.entry)
                                                             : std::nullopt;
}

Result<fs::path> prepare_mountpoint(const fs::path& mountpoint) {
  ASSIGN(fs::path path, resolve(mountpoint));
  if (std::optional<MountEntry> mount = mount_on(path)) {
    if (is_served(*mount)) {
      return fail(Code::busy, "{} is already mounted on {}", mount->source, path.string());
    }
    mount->fail_every_request();
    if (!detach(path)) {
      return fail(Code::denied, "cannot detach the dead mount on {0}. Run `umount -l {0}` as root",
                  path.string());
    }
  }
  std::error_code ignored;
  if (!fs::is_directory(path, ignored)) {
    return fail(Code::not_directory, "{} is not a directory", path.string());
  }
  return path;
}

fs::path runtime_root(uid_t user) {
  return user == 0 ? "/run/atsfs" : fmt::format("/tmp/atsfs-{}", user);
}

Status make_own_directory(const fs::path& directory) {
  std::error_code error;
  fs::create_directories(directory.parent_path(), error);
  // Others may pass through, to a socket that has been opened to them.
  if (!error && mkdir(directory.c_str(), 0711) != 0 && errno != EEXIST) {
    error.assign(errno, std::generic_category());
  }
  if (error) return fail(Code::denied, "cannot create {}: {}", directory.string(), error.message());
  struct stat status;
  if (lstat(directory.c_str(), &status) != 0 || !S_ISDIR(status.st_mode) ||
      status.st_uid != geteuid() || (status.st_mode & (S_IWGRP | S_IWOTH))) {
    return fail(Code::denied, "{} must be a directory that only this user can write to",
                directory.string());
  }
  return ok();
}

}  // namespace atsfs
