#include "device/kernel/path_lock.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <cstring>

namespace atsfs {
namespace {

Result<bool> try_to_lock(const FileDescriptor& file, std::string_view name, int kind = LOCK_EX) {
  if (file && flock(file.number(), kind | LOCK_NB) == 0) return true;
  if (errno == EWOULDBLOCK) return false;
  return fail(Code::denied, "cannot lock {}: {}; a kernel device needs root", name,
              std::strerror(errno));
}

void open_once(FileDescriptor& descriptor, const std::filesystem::path& file) {
  if (descriptor) return;
  // If either fails, opening the file tells.
  mkdir(file.parent_path().parent_path().c_str(), 0711);
  mkdir(file.parent_path().c_str(), 0700);
  descriptor = FileDescriptor(open(file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
}

bool is_same_file(const FileDescriptor& one, const FileDescriptor& other) {
  struct stat first, second;
  return one && fstat(one.number(), &first) == 0 && fstat(other.number(), &second) == 0 &&
         first.st_dev == second.st_dev && first.st_ino == second.st_ino;
}

}  // namespace

PathLock::PathLock(const KernelDisk& disk, const std::filesystem::path& directory)
    : address_file_(directory / disk.address), file_(address_file_) {
  if (disk.wwid.empty()) return;
  file_ += fmt::format("-{:016x}", XXH3_64bits(disk.wwid.data(), disk.wwid.size()));
}

Result<bool> PathLock::try_to_take() {
  if (file_ != address_file_) {
    open_once(address_, address_file_);
    ASSIGN(const bool is_shared, try_to_lock(address_, address_file_.native(), LOCK_SH));
    if (!is_shared) return false;
  }
  open_once(descriptor_, file_);
  ASSIGN(const bool is_ours, try_to_lock(descriptor_, file_.native()));
  if (is_ours && !mapping_) TRY(map_marks());
  return is_ours;
}

Status PathLock::map_marks() {
  const int file = descriptor_.number();
  errno = posix_fallocate(file, 0, sizeof(Marks));
  if (errno != 0) return fail_with_errno(Code::io, "cannot write {}", file_.native());
  void* const place = mmap(nullptr, sizeof(Marks), PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  if (place == MAP_FAILED) return fail_with_errno(Code::io, "cannot map {}", file_.native());
  mapping_ = {place, [](void* mapped) { munmap(mapped, sizeof(Marks)); }};
  Marks* const marks = static_cast<Marks*>(place);
  if (marks->changes_in_kernel != 0) marks->is_reset_owed = true;
  marks->changes_in_kernel = 0;
  marks_ = marks;
  return ok();
}

Result<bool> PathLock::try_to_take_node(FileDescriptor& bsg) {
  if (!is_same_file(node_, bsg)) node_ = std::move(bsg);
  bsg = FileDescriptor(fcntl(node_.number(), F_DUPFD_CLOEXEC, 0));
  return try_to_lock(bsg, "the disk's bsg node");
}

void PathLock::note_change_sent() { ++marks_.load()->changes_in_kernel; }
void PathLock::note_change_back() { --marks_.load()->changes_in_kernel; }
void PathLock::note_reset_owed() { marks_.load()->is_reset_owed = true; }
void PathLock::note_reset_done() { marks_.load()->is_reset_owed = false; }
bool PathLock::is_reset_owed() const { return marks_.load()->is_reset_owed; }

}  // namespace atsfs
