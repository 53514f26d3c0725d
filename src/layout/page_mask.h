// Sets of the 4 KiB pages of one MiB.
#pragma once

#include <array>
#include <bit>
#include <vector>

#include "layout/geometry.h"

namespace atsfs {

inline constexpr uint32_t pages_per_block = block_bytes / page_bytes;

struct PageRun {
  uint32_t first = 0, end = 0;

  static constexpr PageRun whole() { return {0, pages_per_block}; }
  // The pages that these bytes of a file touch. They must lie within one MiB.
  static constexpr PageRun around(uint64_t offset, uint64_t length) {
    return {uint32_t(offset % block_bytes / page_bytes),
            uint32_t(divide_up(offset % block_bytes + length, page_bytes))};
  }

  bool operator==(const PageRun&) const = default;
  bool is_empty() const { return first == end; }
  bool is_valid() const { return first <= end && end <= pages_per_block; }
  bool overlaps(PageRun other) const { return first < other.end && other.first < end; }
};

struct PageMask {
  std::array<uint64_t, pages_per_block / 64> words{};

  static constexpr PageMask of(PageRun run) { return below(run.end) - below(run.first); }
  static constexpr PageMask whole() { return of(PageRun::whole()); }

  bool operator==(const PageMask&) const = default;
  bool is_empty() const { return *this == PageMask{}; }
  uint32_t count() const {
    uint32_t pages = 0;
    for (const uint64_t word : words) pages += std::popcount(word);
    return pages;
  }
  bool has(uint32_t page) const { return words[page / 64] >> page % 64 & 1; }
  bool has(PageRun run) const { return (of(run) - *this).is_empty(); }

  constexpr PageMask operator|(PageMask other) const {
    for (size_t word = 0; word < words.size(); ++word) other.words[word] |= words[word];
    return other;
  }
  constexpr PageMask operator-(const PageMask& other) const {
    PageMask rest = *this;
    for (size_t word = 0; word < words.size(); ++word) rest.words[word] &= ~other.words[word];
    return rest;
  }
  constexpr PageMask operator&(const PageMask& other) const { return *this - (*this - other); }

  // In order, and each as long as it can be.
  std::vector<PageRun> runs() const {
    std::vector<PageRun> found;
    for (PageMask rest = *this; !rest.is_empty(); rest = rest - of(found.back())) {
      const uint32_t first = rest.first();
      found.push_back({first, (whole() - below(first) - rest).first()});
    }
    return found;
  }

 private:
  static constexpr PageMask below(uint32_t end) {
    PageMask mask;
    std::fill_n(mask.words.begin(), end / 64, UINT64_MAX);
    if (end % 64 != 0) mask.words[end / 64] = (uint64_t(1) << end % 64) - 1;
    return mask;
  }
  // The lowest page, or pages_per_block if there is none.
  uint32_t first() const {
    for (uint32_t word = 0; word < words.size(); ++word) {
      if (words[word] != 0) return 64 * word + std::countr_zero(words[word]);
    }
    return pages_per_block;
  }
};

}  // namespace atsfs
