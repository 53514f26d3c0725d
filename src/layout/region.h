// A run of blocks with at most one owner. The bitmap is in the claim itself, so a checkpoint is
// one compare-and-write and cannot tear. While it has an owner, that host's journal may be ahead.
#pragma once

#include <array>
#include <bit>

#include "layout/envelope.h"

namespace atsfs {

struct BlockBitmap {
  std::array<uint64_t, max_region_blocks / 64> words{};

  bool operator==(const BlockBitmap&) const = default;
  bool test(uint32_t index) const { return words[index / 64] >> index % 64 & 1; }
  void set(uint32_t index, bool value) {
    uint64_t bit = uint64_t(1) << index % 64;
    words[index / 64] = value ? words[index / 64] | bit : words[index / 64] & ~bit;
  }
  uint32_t count() const {
    uint32_t total = 0;
    for (uint64_t word : words) total += std::popcount(word);
    return total;
  }
  bool is_clear_from(uint32_t index) const {
    for (uint32_t word = index / 64; word < words.size(); ++word) {
      if (words[word] >> (word == index / 64 ? index % 64 : 0) != 0) return false;
    }
    return true;
  }
};

struct RegionRecord {
  static constexpr Magic magic{'R', 'E', 'G', 'N'};
  static constexpr const char* title = "region record";
  static constexpr bool may_be_blank = false;  // a wiped sector must not look like free space

  Incarnation owner;
  Tenure tenure;
  bool zeroed = false;  // every free block reads as zeros; only an orderly release sets it
  BlockBitmap used;

  static void fields(auto& codec, auto& self) {
    codec(self.owner, self.tenure, self.zeroed, self.used);
  }
  bool is_valid(const Geometry& geometry) const {
    return geometry.has_slot(owner) && !(owner && zeroed) &&
           used.is_clear_from(geometry.region_blocks);
  }
};

}  // namespace atsfs
