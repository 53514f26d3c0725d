// Memory of our own that outlives the daemon, once the keeper has a copy of its descriptor.
#pragma once

#include <memory>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "restart/shared_memory.h"

namespace atsfs {

class MemoryFile {
 public:
  // All zeros. `name` is for /proc.
  static Result<std::unique_ptr<MemoryFile>> create(const char* name, uint64_t bytes);
  // One that an earlier daemon created with as many bytes.
  static Result<std::unique_ptr<MemoryFile>> inherit(FileDescriptor file, uint64_t bytes);
  MemoryFile(const MemoryFile&) = delete;
  ~MemoryFile();

  SharedMemory memory() const { return {file_.number(), 0, bytes_}; }
  Result<FileDescriptor> copy_of_descriptor() const;

 private:
  MemoryFile(FileDescriptor file, std::span<uint8_t> bytes)
      : file_(std::move(file)), bytes_(bytes) {}

  FileDescriptor file_;
  std::span<uint8_t> bytes_;
};

}  // namespace atsfs
