#include "restart/memory_file.h"

#include <unistd.h>

namespace atsfs {

Result<std::unique_ptr<MemoryFile>> MemoryFile::create(const char* name, uint64_t bytes) {
  FileDescriptor file(memfd_create(name, MFD_CLOEXEC));
  if (!file || ftruncate(file.number(), off_t(bytes)) != 0) {
    return fail_with_errno(Code::io, "cannot make a memory file");
  }
  return inherit(std::move(file), bytes);
}

Result<std::unique_ptr<MemoryFile>> MemoryFile::inherit(FileDescriptor file, uint64_t bytes) {
  if (lseek(file.number(), 0, SEEK_END) != off_t(bytes)) {
    return fail(Code::damaged, "a memory file is missing, or has another size than {}", bytes);
  }
  void* start = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.number(), 0);
  if (start == MAP_FAILED) return fail_with_errno(Code::io, "cannot map a memory file");
  // Nothing can take over from a daemon that is still dumping core.
  madvise(start, bytes, MADV_DONTDUMP);
  madvise(start, bytes, MADV_NOHUGEPAGE);
  return std::unique_ptr<MemoryFile>(
      new MemoryFile(std::move(file), {static_cast<uint8_t*>(start), bytes}));
}

MemoryFile::~MemoryFile() { munmap(bytes_.data(), bytes_.size()); }

Result<FileDescriptor> MemoryFile::copy_of_descriptor() const {
  FileDescriptor copy(fcntl(file_.number(), F_DUPFD_CLOEXEC, 0));
  if (!copy) return fail_with_errno(Code::io, "cannot keep a memory file");
  return copy;
}

}  // namespace atsfs
