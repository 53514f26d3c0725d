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
  if (is_ours && marks_ == &unshared_) TRY(inherit_marks());
  return is_ours;
}

Result<PathLock::Marks*> PathLock::map_marks(const FileDescriptor& file,
                                             const std::filesystem::path& name) {
  errno = posix_fallocate(file.number(), 0, sizeof(Marks));
  if (errno != 0) return fail_with_errno(Code::io, "cannot write {}", name.native());
  void* const place =
      mmap(nullptr, sizeof(Marks), PROT_READ | PROT_WRITE, MAP_SHARED, file.number(), 0);
  if (place == MAP_FAILED) return fail_with_errno(Code::io, "cannot map {}", name.native());
  mappings_.emplace_back(place, [](void* mapped) { munmap(mapped, sizeof(Marks)); });
  Marks* const marks = static_cast<Marks*>(place);
  if (marks->changes_in_kernel != 0) marks->is_reset_owed = true;
  marks->changes_in_kernel = 0;
  return marks;
}

Status PathLock::inherit_marks() {
  mappings_.clear();
  ASSIGN(Marks* const ours, map_marks(descriptor_, file_));
  if (address_) {
    ASSIGN(Marks* const shared, map_marks(address_, address_file_));
    if (shared->is_reset_owed) ours->is_reset_owed = true;
    address_marks_ = shared;
  }
  marks_ = ours;
  return ok();
}

Result<bool> PathLock::try_to_take_node(FileDescriptor& bsg) {
  if (!is_same_file(node_, bsg)) node_ = std::move(bsg);
  bsg = FileDescriptor(fcntl(node_.number(), F_DUPFD_CLOEXEC, 0));
  return try_to_lock(bsg, "the disk's bsg node");
}

void PathLock::note_change_sent() {
  for (Marks* marks : {marks_.load(), address_marks_.load()}) ++marks->changes_in_kernel;
}

void PathLock::note_change_back() {
  for (Marks* marks : {marks_.load(), address_marks_.load()}) --marks->changes_in_kernel;
}

void PathLock::note_reset_owed() {
  for (Marks* marks : {marks_.load(), address_marks_.load()}) marks->is_reset_owed = true;
}

void PathLock::note_reset_done() {
  for (Marks* marks : {marks_.load(), address_marks_.load()}) marks->is_reset_owed = false;
}

bool PathLock::is_reset_owed() const { return marks_.load()->is_reset_owed; }

}  // namespace atsfs
