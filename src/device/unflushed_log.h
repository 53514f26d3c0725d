// A copy of each write that the array has acknowledged and no flush has covered yet, for sending
// again if the array may have lost its cache.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "device/device.h"

namespace atsfs {

class UnflushedLog {
 public:
  using Mark = Number<struct UnflushedMarkTag, uint64_t>;

  struct Piece {
    Extent extent;
    const uint8_t* data = nullptr;  // none for zeros; valid until the log next changes
  };

  void add_write(Sector first, Buffers from);
  void add_zeros(Extent extent);

  Mark end() const { return first_ + entries_.size(); }
  void forget_before(Mark mark);

  bool empty() const { return entries_.empty(); }
  uint64_t memory_bytes() const { return memory_bytes_; }
  bool touches(Extent extent) const;

  // The newest content of every sector in the log. The pieces do not overlap, so they can be sent
  // in any order, and no reader or crash in the middle meets an older write over a newer one.
  std::vector<Piece> newest_content() const;

 private:
  struct Entry {
    Extent extent;
    std::unique_ptr<uint8_t[]> data;
  };
  static uint64_t cost(const Entry& entry);

  std::deque<Entry> entries_;
  Mark first_;
  uint64_t memory_bytes_ = 0;
};

}  // namespace atsfs
