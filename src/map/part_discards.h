// Which pages have been discarded, of blocks that a guest discards in pieces.
//
// It is only a hint, which writes do not take back and a restart forgets. So a block of which every
// page is noted must still be read, and found to be zeros, before it is discarded.
#pragma once

#include <bitset>
#include <map>

#include "layout/geometry.h"

namespace atsfs {

class PartDiscards {
 public:
  // The range lies within one block. Returns true, and forgets that block, if each of its pages
  // within `file_size` has now been met.
  bool note(uint64_t begin, uint64_t end, uint64_t file_size) {
    const LogicalBlock logical{uint32_t(begin / block_bytes)};
    if (blocks_.size() == max_blocks_noted && !blocks_.contains(logical)) forget_one(logical);
    Pages& pages = blocks_[logical];
    const uint64_t start = round_down(begin, block_bytes);
    for (size_t page = 0; page < pages.size(); ++page) {
      const uint64_t offset = start + page * page_bytes;
      if ((begin < offset + page_bytes && offset < end) || offset >= file_size) pages.set(page);
    }
    return pages.all() && blocks_.erase(logical) == 1;
  }

  void forget(LogicalBlock first, LogicalBlock end) {
    blocks_.erase(blocks_.lower_bound(first), blocks_.lower_bound(end));
  }

 private:
  using Pages = std::bitset<block_bytes / page_bytes>;
  static constexpr size_t max_blocks_noted = 1024;  // 80 KiB

  // Discards mostly move through a file, so the farthest block is the least likely to be finished.
  void forget_one(LogicalBlock latest) {
    const auto first = blocks_.begin(), last = std::prev(blocks_.end());
    const bool is_in_upper_half = 2 * latest.value > first->first.value + last->first.value;
    blocks_.erase(is_in_upper_half ? first : last);
  }

  std::map<LogicalBlock, Pages> blocks_;
};

}  // namespace atsfs
