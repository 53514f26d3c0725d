#include "machine/host_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/random.h>
#include <sys/shm.h>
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

constexpr off_t version_offset = sizeof(uint64_t);      // after the token
constexpr off_t witness_offset = 2 * sizeof(uint64_t);  // the id of its segment
// The machine id, since a copy of the file is another lock; and two strings, each with its zero.
constexpr off_t owner_offset = 64, mount_offset = owner_offset + sizeof(uint64_t);

struct Witness {
  uint64_t machine_id, word;
};

// Null unless we made the segment, and it is to stay. After a reboot its id may be anybody's.
std::shared_ptr<Witness> attach(int segment) {
  shmid_ds status;
  if (shmctl(segment, IPC_STAT, &status) != 0 || status.shm_perm.cuid != geteuid() ||
      status.shm_segsz != sizeof(Witness) || (status.shm_perm.mode & SHM_DEST)) {
    return nullptr;
  }
  void* const place = shmat(segment, nullptr, 0);
  if (intptr_t(place) == -1) return nullptr;
  return {static_cast<Witness*>(place), shmdt};
}

// Null unless it is also that lock's.
std::shared_ptr<Witness> attach_for(uint64_t machine_id, int segment) {
  std::shared_ptr<Witness> witness = attach(segment);
  return witness && witness->machine_id == machine_id ? witness : nullptr;
}

int segment_named_in(int lock) {
  int segment = -1;
  std::ignore = pread(lock, &segment, sizeof segment, witness_offset);
  return segment;
}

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
  lock->witness_key_ = key_t(XXH3_64bits(path.data(), path.size()) | 1);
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

// A stranger's segment with that key counts too, since it would have kept ours from having it.
bool HostLock::may_replace_a_lost_one() const {
  return !attach_for(machine_id_, segment_named_in(descriptor_)) && shmget(witness_key_, 0, 0) >= 0;
}

Result<std::shared_ptr<uint64_t>> HostLock::attach_witness() {
  const int named = segment_named_in(descriptor_), keyed = shmget(witness_key_, 0, 0);
  const std::shared_ptr<Witness> found = attach_for(machine_id_, named);
  if (found && named == keyed) return std::shared_ptr<uint64_t>(found, &found->word);

  if (attach(keyed)) shmctl(keyed, IPC_RMID, nullptr);
  int segment = shmget(witness_key_, sizeof(Witness), IPC_CREAT | IPC_EXCL | 0600);
  if (segment < 0 && found) return std::shared_ptr<uint64_t>(found, &found->word);
  if (segment < 0) segment = shmget(IPC_PRIVATE, sizeof(Witness), 0600);
  const std::shared_ptr<Witness> witness = attach(segment);
  if (!witness) {
    return fail_with_errno(Code::io, "cannot make System V shared memory (see 'ipcs -m')");
  }
  witness->machine_id = machine_id_;
  ATSFS_ASSERT(getrandom(&witness->word, sizeof witness->word, 0) == sizeof witness->word);
  if (found) witness->word = found->word;  // an older version gave it no key
  if (pwrite(descriptor_, &segment, sizeof segment, witness_offset) != sizeof segment) {
    const auto failure = fail_with_errno(Code::io, "cannot write to the run directory");
    shmctl(segment, IPC_RMID, nullptr);
    return failure;
  }
  if (found) shmctl(named, IPC_RMID, nullptr);
  return std::shared_ptr<uint64_t>(witness, &witness->word);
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
