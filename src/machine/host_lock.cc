#include "machine/host_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/random.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <fstream>
#include <optional>
#include <thread>

#include "base/assert.h"
#include "base/units.h"
#include "machine/mount_table.h"

namespace atsfs {
namespace {

constexpr off_t version_offset = sizeof(uint64_t);  // after the token
// The machine id, since a copy of the file is another lock; and two strings, each with its zero.
constexpr off_t owner_offset = 64, mount_offset = owner_offset + sizeof(uint64_t);

bool lock_patiently(int descriptor) {
  for (int attempt = 0; attempt < 300; ++attempt) {
    if (flock(descriptor, LOCK_EX | LOCK_NB) == 0) return true;
    std::this_thread::sleep_for(10ms);
  }
  return false;
}

std::optional<uint64_t> read_or_make_token(int descriptor) {
  uint64_t token = 0;
  if (pread(descriptor, &token, sizeof token, 0) == sizeof token) return token;
  if (getrandom(&token, sizeof token, 0) != sizeof token) return std::nullopt;
  if (pwrite(descriptor, &token, sizeof token, 0) != sizeof token) return std::nullopt;
  return token;
}

}  // namespace

Result<std::unique_ptr<HostLock>> HostLock::acquire(const std::filesystem::path& run_directory) {
  TRY(make_own_directory(run_directory));
  std::string path = run_directory / "lock";
  int descriptor = open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600);
  if (descriptor < 0) return fail_with_errno(Code::denied, "cannot open {}", path);
  std::unique_ptr<HostLock> lock(new HostLock(descriptor));
  if (!lock_patiently(descriptor)) {
    return fail(Code::busy,
                "another daemon on this machine has the volume mounted under this host name (it "
                "holds {}). Stop it, or choose another name with --host",
                path);
  }

  std::optional<uint64_t> token = read_or_make_token(descriptor);
  struct stat status;
  if (!token || fstat(descriptor, &status) != 0) {
    return fail_with_errno(Code::io, "cannot write {}", path);
  }
  // A copy of the file, here or on a cloned machine, is not the same lock.
  std::string boot;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> boot;
  std::string identity = fmt::format("{} {} {} {}", *token, boot, status.st_dev, status.st_ino);
  lock->machine_id_ = XXH3_64bits(identity.data(), identity.size()) | 1;
  lock->name_ = fmt::format("{}-{}", status.st_dev, status.st_ino);
  return lock;
}

uint64_t HostLock::saved_version() const {
  uint64_t version = 0;
  std::ignore = pread(descriptor_, &version, sizeof version, version_offset);
  return version;
}

Status HostLock::set_saved_version(uint64_t version) {
  if (pwrite(descriptor_, &version, sizeof version, version_offset) == sizeof version) return ok();
  return fail_with_errno(Code::io, "cannot write to the run directory");
}

HostLock::Mount HostLock::last_mount() const {
  uint64_t owner = 0;
  std::ignore = pread(descriptor_, &owner, sizeof owner, owner_offset);
  if (owner != machine_id_) return {};
  std::string text(16 * KiB, 0);
  std::ignore = pread(descriptor_, text.data(), text.size() - 2, mount_offset);
  const std::string source = text.substr(0, text.find('\0'));
  return {source, &text[source.size() + 1]};
}

void HostLock::note_mount(const Mount& mount) {
  const std::string text = mount.source + '\0' + mount.mountpoint + '\0';
  std::ignore = pwrite(descriptor_, text.data(), text.size(), mount_offset);
  std::ignore = pwrite(descriptor_, &machine_id_, sizeof machine_id_, owner_offset);
}

HostLock::~HostLock() { close(descriptor_); }

}  // namespace atsfs
