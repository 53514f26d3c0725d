// Memory for requests. A write is served from the very buffer that the kernel filled, and a read is
// answered from the one that the device filled, so the daemon itself copies no data.
//
// Every buffer is big enough for the largest request, but only the pages in use are ever touched.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/units.h"

namespace atsfs::fuse {

inline constexpr uint64_t max_request_bytes = MiB;

class BufferPool {
  struct Return {
    BufferPool* pool;
    void operator()(uint8_t* data) const { pool->give_back(data); }
  };

 public:
  // Points at max_request_bytes of page-aligned memory, with `headroom` more on either side.
  using Buffer = std::unique_ptr<uint8_t, Return>;
  static constexpr size_t headroom = 4 * KiB;

  BufferPool() = default;
  BufferPool(const BufferPool&) = delete;
  ~BufferPool();

  Buffer take();

 private:
  void give_back(uint8_t* data);

  std::vector<uint8_t*> idle_;
};

}  // namespace atsfs::fuse
