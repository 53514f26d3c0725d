// Memory that begins at a page, and is not cleared. The kernel passes FUSE 256 pages at a time, so
// any other MiB becomes two requests in a row, which meet in the middle of a sector.
#pragma once

#include <cstdint>
#include <memory>
#include <span>

namespace atsfs::cli {

class AlignedBytes {
 public:
  // The allocator's own aligned memory would be mapped afresh, and faulted in, each time.
  explicit AlignedBytes(size_t size)
      : memory_(std::make_unique_for_overwrite<uint8_t[]>(size + alignment)), size_(size) {}

  std::span<uint8_t> span() const {
    return {memory_.get() + -reinterpret_cast<uintptr_t>(memory_.get()) % alignment, size_};
  }

 private:
  static constexpr size_t alignment = 4096;

  std::unique_ptr<uint8_t[]> memory_;
  size_t size_;
};

}  // namespace atsfs::cli
