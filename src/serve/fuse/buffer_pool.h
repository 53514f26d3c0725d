// Memory for what is read. A read is answered from the very buffer that the device filled.
//
// Small requests have buffers of their own. Otherwise they would push out the large ones whose
// pages are present, and faults treble the cost of a copy from the kernel. See journal/floods.md.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "base/units.h"

namespace atsfs::fuse {

inline constexpr uint64_t max_request_bytes = MiB;
inline constexpr uint64_t max_small_request_bytes = 32 * KiB;

class BufferPool {
  struct Shelf {
    size_t mapped_bytes, max_idle;
    std::vector<uint8_t*> idle;
  };
  struct Return {
    Shelf* shelf;
    void operator()(uint8_t* data) const;
  };

 public:
  // Points at page-aligned memory.
  using Buffer = std::unique_ptr<uint8_t, Return>;

  BufferPool() = default;
  BufferPool(const BufferPool&) = delete;
  ~BufferPool();

  Buffer take(uint64_t bytes = max_request_bytes);

 private:
  Shelf small_{.mapped_bytes = max_small_request_bytes, .max_idle = 512};
  Shelf large_{.mapped_bytes = max_request_bytes, .max_idle = 128};
};

}  // namespace atsfs::fuse
