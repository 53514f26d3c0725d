// LastingMemory as a file in the run directory, which should be in RAM. It holds guests' data, so
// only its owner can read it. It is sparse, and takes only as much room as has been used.
#pragma once

#include <filesystem>
#include <memory>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "device/lasting_memory.h"

namespace atsfs {

class MappedMemory final : public LastingMemory {
 public:
  // The caller holds the HostLock of the file's directory.
  static Result<std::unique_ptr<MappedMemory>> open(const std::filesystem::path& path,
                                                    uint64_t bytes);
  ~MappedMemory() override;

  std::span<uint8_t> bytes() override { return bytes_; }
  bool back(uint64_t end) override;
  void shrink() override;

 private:
  MappedMemory(FileDescriptor file, std::span<uint8_t> bytes)
      : file_(std::move(file)), bytes_(bytes) {}

  FileDescriptor file_;
  std::span<uint8_t> bytes_;
  uint64_t backed_ = always_backed_bytes;
};

}  // namespace atsfs
