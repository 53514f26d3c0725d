// One bit for each data block of a volume: 25 MiB for 200 TiB.
#pragma once

#include <algorithm>
#include <bit>
#include <vector>

#include "layout/geometry.h"
#include "layout/region.h"

namespace atsfs::check {

class BlockSet {
 public:
  BlockSet() = default;
  explicit BlockSet(const Geometry& geometry)
      : first_(geometry.first_data_block), size_(geometry.data_blocks()), words_(size_ / 64 + 2) {}

  bool covers(Block block) const { return block >= first_ && block - first_ < size_; }
  bool contains(Block block) const { return covers(block) && (word_of(block) & bit_of(block)); }

  // Blocks that it does not cover are ignored. True if the block was there already.
  bool insert(Block block) {
    if (!covers(block)) return false;
    uint64_t& word = words_[(block - first_) / 64];
    return std::exchange(word, word | bit_of(block)) & bit_of(block);
  }
  // `bitmap` starts at `first`, and has no bit past the end of the volume.
  void insert(Block first, const BlockBitmap& bitmap) {
    const uint64_t start = (first - first_) / 64, shift = (first - first_) % 64;
    for (size_t index = 0; index < bitmap.words.size(); ++index) {
      if (bitmap.words[index] == 0) continue;
      words_[start + index] |= bitmap.words[index] << shift;
      if (shift != 0) words_[start + index + 1] |= bitmap.words[index] >> (64 - shift);
    }
  }

  BlockBitmap bitmap_of(const Geometry& geometry, RegionIndex region) const {
    BlockBitmap bitmap;
    const Block first = geometry.first_block(region);
    for (uint32_t offset = 0; offset < geometry.region_blocks; ++offset) {
      bitmap.words[offset / 64] |= uint64_t(contains(first + offset)) << offset % 64;
    }
    return bitmap;
  }

  // `other` may be of the same volume before it grew.
  void unite(const BlockSet& other) {
    for (size_t index = 0; index < shared_words(other); ++index) {
      words_[index] |= other.words_[index];
    }
  }
  void subtract(const BlockSet& other) {
    for (size_t index = 0; index < shared_words(other); ++index) {
      words_[index] &= ~other.words_[index];
    }
  }

  uint64_t count() const {
    uint64_t total = 0;
    for (uint64_t word : words_) total += std::popcount(word);
    return total;
  }
  // In rising order.
  void for_each(auto visit) const {
    for (size_t index = 0; index < words_.size(); ++index) {
      for (uint64_t word = words_[index]; word != 0; word &= word - 1) {
        visit(first_ + (index * 64 + std::countr_zero(word)));
      }
    }
  }

 private:
  uint64_t word_of(Block block) const { return words_[(block - first_) / 64]; }
  uint64_t bit_of(Block block) const { return uint64_t(1) << (block - first_) % 64; }
  size_t shared_words(const BlockSet& other) const {
    return std::min(words_.size(), other.words_.size());
  }

  Block first_;
  uint64_t size_ = 0;
  std::vector<uint64_t> words_;
};

}  // namespace atsfs::check
