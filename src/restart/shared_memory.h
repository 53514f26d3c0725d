// A part of a mapped memory file, which lasts for as long as any process holds that file. It is
// sparse: a page takes room from its first use until it is erased.
#pragma once

#include <fcntl.h>
#include <sys/mman.h>

#include <cstdint>
#include <span>

#include "base/assert.h"

namespace atsfs {

class SharedMemory {
 public:
  SharedMemory(int file, uint64_t offset, std::span<uint8_t> bytes)
      : file_(file), offset_(offset), bytes_(bytes) {}

  std::span<uint8_t> bytes() const { return bytes_; }
  template <typename T>
  T& as() const {
    return *reinterpret_cast<T*>(bytes_.data());
  }
  SharedMemory part(uint64_t offset, uint64_t bytes) const {
    ATSFS_ASSERT(offset + bytes <= bytes_.size());
    return {file_, offset_ + offset, bytes_.subspan(offset, bytes)};
  }

  // Leaves zeros.
  void erase() const {
    constexpr int punch = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;
    ATSFS_ASSERT(fallocate(file_, punch, off_t(offset_), off_t(bytes_.size())) == 0);
  }
  void fault_in() const { madvise(bytes_.data(), bytes_.size(), MADV_POPULATE_WRITE); }

 private:
  int file_;
  uint64_t offset_;
  std::span<uint8_t> bytes_;
};

}  // namespace atsfs
