#include "cli/file_holds.h"

#include <sys/file.h>
#include <sys/stat.h>

#include <random>
#include <thread>

#include "base/units.h"
#include "cli/source_watch.h"
#include "locks/byte_locks.h"

namespace atsfs::cli {

namespace fs = std::filesystem;
namespace {

constexpr ByteRange resizing_byte{replacement_byte.first + 2, replacement_byte.first + 2};
constexpr Duration wait_for_a_resize = 30s;
constexpr std::array<ByteRange, 2> programs_bytes{
    {{0, qemus_bytes.first - 1}, {qemus_bytes.last + 1, replacement_byte.first - 1}}};

struct flock exclusive_lock_of(ByteRange range) {
  return {.l_type = F_WRLCK,
          .l_start = off_t(range.first),
          .l_len = off_t(range.last - range.first + 1)};
}

Error being_locked(const std::string& path) {
  return {Code::busy, path + " is in use: a program has locked it"};
}

// Of QEMU's bytes on atsfs, this sees only the guests of this host. The lease stands for the
// others.
bool has_another_locked(int file, ByteRange range) {
  struct flock other = exclusive_lock_of(range);
  return fcntl(file, F_OFD_GETLK, &other) == 0 && other.l_type != F_UNLCK;
}

// False if another stands in the way. A filesystem that has no locks grants it.
Result<bool> lock_as_qemu(int file, ByteRange byte, const std::string& path) {
  struct flock wanted{.l_type = F_RDLCK, .l_start = off_t(byte.first), .l_len = 1};
  if (fcntl(file, F_OFD_SETLK, &wanted) == 0) return true;
  if (errno == EAGAIN || errno == EACCES) return false;
  const bool has_no_locks = errno == ENOLCK || errno == EINVAL || errno == EOPNOTSUPP;
  const auto refusal = fail_with_errno(Code::io, "cannot lock {}", path);
  if (!has_no_locks || is_on_atsfs(file)) return refusal;
  return true;
}

Status admit_no_new_writer(int file, const std::string& path) {
  struct flock replacing{.l_type = F_RDLCK, .l_start = replacement_byte.first, .l_len = 1};
  if (fcntl(file, F_OFD_SETLK, &replacing) == 0) return ok();
  return fail_with_errno(Code::busy, "cannot lock {}", path);
}

Status keep_lockers_out(int file, const std::string& path) {
  auto lock = [file](ByteRange range) {
    struct flock wanted = exclusive_lock_of(range);
    return fcntl(file, F_OFD_SETLK, &wanted) == 0;
  };
  if (flock(file, LOCK_EX | LOCK_NB) == 0 && std::ranges::all_of(programs_bytes, lock)) return ok();
  if (errno == EAGAIN || errno == EACCES) return fail(being_locked(path));
  return fail_with_errno(Code::io, "cannot lock {}", path);
}

}  // namespace

LockedFile::~LockedFile() {
  if (!*this) return;
  struct flock all{.l_type = F_UNLCK};
  flock(number(), LOCK_UN);
  fcntl(number(), F_OFD_SETLK, &all);
}

// It keeps no flock, which on SMB would refuse our own writes through another descriptor.
Status check_is_unlocked(int file, const std::string& path) {
  if (flock(file, LOCK_EX | LOCK_NB) != 0 && errno == EAGAIN) return fail(being_locked(path));
  flock(file, LOCK_UN);
  const bool is_locked =
      std::ranges::any_of(programs_bytes, std::bind_front(has_another_locked, file));
  return is_locked ? fail(being_locked(path)) : ok();
}

Error being_written(const std::string& path) {
  return {Code::busy,
          path +
              " is being written. Stop its guest first; `atsfs ls` names the holder. If that "
              "host is dead, run `atsfs evict`"};
}

Status keep_writers_out(int file, const std::string& path) {
  ASSIGN(const bool is_locked, lock_as_qemu(file, qemu_forbids_writers, path));
  return !is_locked || has_another_locked(file, qemu_writes) ? fail(being_written(path)) : ok();
}

Result<LockedFile> hold_for_replacement(const fs::path& path) {
  LockedFile file(open(path.c_str(), O_RDONLY));
  if (!file && errno == ENOENT) return file;
  if (!file) return fail_with_errno(Code::io, "cannot tell whether {} is in use", path.string());
  TRY(keep_writers_out(file.number(), path));
  if (!is_on_atsfs(file.number())) {
    if (is_open_for_writing(file.number())) return fail(being_written(path));
    return file;
  }
  TRY(admit_no_new_writer(file.number(), path));
  const std::optional<LocalWriters> writers = find_local_writers(file.number());
  if (writers == LocalWriters::program || writers == LocalWriters::guest)
    return fail(being_written(path));
  return file;
}

Result<LockedFile> hold_alone(const fs::path& path) {
  TRY(hold_for_replacement(path));  // only that can tell a writer with no lock from ourselves
  LockedFile file(open(path.c_str(), O_RDWR));
  if (!file) return fail_with_errno(Code::io, "cannot write {}", path.string());
  if (is_on_atsfs(file.number())) {
    TRY(admit_no_new_writer(file.number(), path));
  } else {
    file = LockedFile(open(path.c_str(), O_RDONLY));
    if (!file) return fail_with_errno(Code::io, "cannot read {}", path.string());
  }
  ASSIGN(const bool is_locked, lock_as_qemu(file.number(), qemu_writes, path));
  if (!is_locked || has_another_locked(file.number(), qemu_forbids_writers))
    return fail(Code::busy, "{} is in use; stop what has it open", path.string());
  TRY(keep_writers_out(file.number(), path));
  TRY(is_on_atsfs(file.number()) ? keep_lockers_out(file.number(), path)
                                 : check_is_unlocked(file.number(), path));
  return file;
}

// A descriptor that only reads can only share a lock. Of two who lock and then look, at least one
// sees the other.
Result<LockedFile> hold_for_resizing(const fs::path& path) {
  std::random_device random;
  const auto deadline = std::chrono::steady_clock::now() + wait_for_a_resize;
  for (; std::chrono::steady_clock::now() < deadline;
       std::this_thread::sleep_for(random() % 200 * 1ms)) {
    LockedFile file(open(path.c_str(), O_RDONLY));
    if (!file) return fail_with_errno(Code::io, "cannot open {}", path.string());
    ASSIGN(const bool is_locked, lock_as_qemu(file.number(), resizing_byte, path));
    struct flock other{.l_type = F_WRLCK, .l_start = resizing_byte.first, .l_len = 1};
    if (fcntl(file.number(), F_OFD_GETLK, &other) != 0)
      return fail_with_errno(Code::io, "cannot lock {}", path.string());
    if (is_locked && other.l_type == F_UNLCK) return file;
  }
  return fail(Code::busy, "{} is locked whole, or another resize has not ended; try later",
              path.string());
}

Status check_still_named(int file, const fs::path& path) {
  struct stat held, named;
  if (fstat(file, &held) == 0 && stat(path.c_str(), &named) == 0 && held.st_ino == named.st_ino)
    return ok();
  return fail(Code::busy, "{} was moved or replaced meanwhile; look at it, and retry",
              path.string());
}

}  // namespace atsfs::cli
