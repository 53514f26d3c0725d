#include "restart/mapped_memory.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>

#include "base/units.h"

namespace atsfs {

Result<std::unique_ptr<MappedMemory>> MappedMemory::open(const std::filesystem::path& path,
                                                         uint64_t bytes) {
  FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
  // An earlier version's may be larger, and what it has left there is laid out by that size.
  bytes = std::max<off_t>(off_t(bytes), lseek(file.number(), 0, SEEK_END));
  void* start = MAP_FAILED;
  if (file && ftruncate(file.number(), off_t(bytes)) == 0 &&
      fallocate(file.number(), 0, 0, always_backed_bytes) == 0) {
    start = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.number(), 0);
  }
  if (start == MAP_FAILED) return fail_with_errno(Code::io, "cannot use {}", path.native());
  return std::unique_ptr<MappedMemory>(
      new MappedMemory(std::move(file), {static_cast<uint8_t*>(start), bytes}));
}

MappedMemory::~MappedMemory() { munmap(bytes_.data(), bytes_.size()); }

// On a full filesystem, touching a hole would be a SIGBUS.
bool MappedMemory::back(uint64_t end) {
  if (end <= backed_) return true;
  end = std::min(round_up(end, 256 * KiB), bytes_.size());
  if (fallocate(file_.number(), 0, off_t(backed_), off_t(end - backed_)) != 0) return false;
  backed_ = end;
  return true;
}

void MappedMemory::shrink() {
  backed_ = always_backed_bytes;
  std::ignore = fallocate(file_.number(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
                          off_t(backed_), off_t(bytes_.size() - backed_));
}

}  // namespace atsfs
