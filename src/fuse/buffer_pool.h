// Memory for what is read. A read is answered from the very buffer that the device filled. One
// thread uses it.
//
// Each size has buffers of its own. Otherwise small requests would push out the large buffers whose
// pages are present, and faults treble the cost of a copy. See journal/floods.md.
//
// Invariant: the buffers, idle ones included and forsaken ones not, take no more than the pool's
// size.
#pragma once

#include <array>
#include <bit>
#include <vector>

#include "base/fair_room.h"
#include "base/units.h"
#include "image/late_buffer.h"

namespace atsfs::fuse {

inline constexpr uint64_t max_request_bytes = MiB;

class BufferPool {
 public:
  // Page-aligned. It waits for its memory in the line of `party`.
  class Buffer final : public LateBuffer {
   public:
    Buffer(BufferPool& pool, uint64_t party, uint64_t bytes);
    Buffer(const Buffer&) = delete;
    ~Buffer() { drop(); }

    Task<iovec> take() override;
    void drop() override;
    // Like drop(), for memory that somebody may yet read. It is never used again.
    void forsake();
    uint8_t* data() const { return data_; }

   private:
    BufferPool& pool_;
    const uint64_t party_, mapped_bytes_;
    FairRoom::Place place_;
    uint8_t* data_ = nullptr;
  };

  BufferPool(Runtime& runtime, uint64_t bytes);
  ~BufferPool();

  void drop_idle() { unmap_idle_until(0); }

 private:
  static constexpr uint64_t smallest_bytes = 4 * KiB;

  std::vector<uint8_t*>& idle(uint64_t bytes) { return idle_[std::countr_zero(bytes)]; }
  uint8_t* find_or_map(uint64_t bytes);
  void unmap_idle_until(uint64_t mapped_bytes);

  const uint64_t size_;
  FairRoom room_;
  uint64_t mapped_bytes_ = 0;
  std::array<std::vector<uint8_t*>, std::bit_width(max_request_bytes)> idle_;
};

}  // namespace atsfs::fuse
