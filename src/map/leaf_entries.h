// The entries of one leaf as they are kept in memory, for each width of plane.
#pragma once

#include <bitset>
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

  WideEntry at(LogicalBlock logical) const {
    const uint32_t offset = logical.value % wide_leaf_entries;
    return is_present_[offset] ? present_[count_before(offset)] : WideEntry{};
  }
  void set(LogicalBlock logical, const WideEntry& entry) {
    const uint32_t offset = logical.value % wide_leaf_entries;
    const auto place = present_.begin() + count_before(offset);
    if (entry.is_empty()) {
      if (is_present_[offset]) present_.erase(place);
    } else if (is_present_[offset]) {
      *place = entry;
    } else {
      present_.insert(place, entry);
    }
    is_present_[offset] = !entry.is_empty();
  }

 private:
  static constexpr uint32_t bookkeeping_bytes = 192;  // its nodes in a map and in the cache's line

  uint32_t count_before(uint32_t offset) const {
    return (is_present_ << (wide_leaf_entries - offset)).count();
  }

  std::bitset<wide_leaf_entries> is_present_;
  std::vector<WideEntry> present_;
};

}  // namespace atsfs
