// The entries of one leaf as they are kept in memory, for each width of plane.
#pragma once

#include <span>
#include <vector>

#include "layout/planes.h"

namespace atsfs {

struct NarrowEntries {
  using Page = LeafPage;
  static constexpr LeafIndex leaf_at(LogicalBlock logical) { return leaf_of(logical); }
  static constexpr LogicalBlock start_of(LeafIndex leaf) { return first_logical(leaf); }

  static NarrowEntries of(const LeafPage& page) { return {page.entries}; }
  LeafPage page(FileId file) const { return {file, all}; }
  bool is_empty() const { return std::ranges::all_of(all, &MapEntry::is_hole); }
  static uint32_t bytes() { return page_bytes; }

  std::array<MapEntry, leaf_entries> all{};
};

// It leaves out the empty entries, which are nine in ten after a typical day's writes.
class WideEntries {
 public:
  using Page = WideLeaf;
  static constexpr LeafIndex leaf_at(LogicalBlock logical) { return wide_leaf_of(logical); }
  static constexpr LogicalBlock start_of(LeafIndex leaf) { return first_wide_logical(leaf); }

  static WideEntries of(const WideLeaf& page) {
    WideEntries entries;
    for (uint32_t offset = 0; offset < wide_leaf_entries; ++offset) {
      entries.set({offset}, page.entries[offset]);
    }
    entries.present_.shrink_to_fit();
    return entries;
  }
  WideLeaf page(FileId file) const {
    WideLeaf page{file};
    for (uint32_t offset = 0; offset < wide_leaf_entries; ++offset) {
      page.entries[offset] = at({offset});
    }
    return page;
  }
  bool is_empty() const { return present_.empty(); }
  uint32_t bytes() const { return bookkeeping_bytes + present_.capacity() * sizeof(WideEntry); }

  const WideEntry* find(LogicalBlock logical) const {
    const uint32_t offset = logical.value % wide_leaf_entries;
    return has(offset) ? &present_[before_[offset]] : nullptr;
  }
  WideEntry at(LogicalBlock logical) const {
    const WideEntry* found = find(logical);
    return found ? *found : WideEntry{};
  }
  void set(LogicalBlock logical, const WideEntry& entry) {
    const uint32_t offset = logical.value % wide_leaf_entries;
    const auto place = present_.begin() + before_[offset];
    if (entry.is_empty()) {
      if (has(offset)) present_.erase(place);
    } else if (has(offset)) {
      *place = entry;
    } else {
      present_.insert(place, entry);
    }
    const int added = !entry.is_empty() - has(offset);
    for (uint8_t& count : std::span(before_).subspan(offset + 1)) count += added;
  }

 private:
  static constexpr uint32_t bookkeeping_bytes = 280;  // with its nodes in a map and in the line

  bool has(uint32_t offset) const { return before_[offset] != before_[offset + 1]; }

  std::array<uint8_t, wide_leaf_entries + 1> before_{};  // how many are present below each offset
  std::vector<WideEntry> present_;
};

}  // namespace atsfs
