// Where a file keeps further versions of a MiB. The map of pages.h is
// plane 0. Each *wide* plane is a map of the same kind, whose entries also have an epoch and a mask
// of pages, and whose stretches are named by a header in the file's index blocks.
//
// - A plane's number means nothing. Only epochs put versions in order: see versions.h.
// - All counters, and the only mark of the journal, are in the root. A replay applies every record
//   to a header, as it does to a leaf.
// - The root counts a plane only once its header is durable in both copies.
#pragma once

#include "layout/page_mask.h"
#include "layout/pages.h"

namespace atsfs {

// The pages in `mask` come from the live block, or are zeros if there is none. Other pages come
// from older versions, and what the block holds there may be a stranger's.
struct WideEntry {
  MapEntry entry;
  Epoch epoch;  // 0 only in an empty entry, which is all zeros
  PageMask mask;

  bool operator==(const WideEntry&) const = default;
  bool is_empty() const { return *this == WideEntry{}; }
};

inline constexpr uint32_t wide_leaf_entries = 100;
// Wide planes reach only so far, so that a header is one page.
inline constexpr uint64_t max_versioned_bytes = 8 * TiB;
inline constexpr LogicalBlock wide_end{max_versioned_bytes / block_bytes};
inline constexpr uint32_t max_wide_stretches =
    divide_up(wide_end.value, uint64_t(wide_leaf_entries) * leaves_per_stretch);

constexpr LeafIndex wide_leaf_of(LogicalBlock logical) {
  return {logical.value / wide_leaf_entries};
}
constexpr LogicalBlock first_wide_logical(LeafIndex leaf) {
  return {leaf.value * wide_leaf_entries};
}
constexpr LogicalBlock wide_leaf_end(LogicalBlock logical) {
  return first_wide_logical(wide_leaf_of(logical) + 1);
}

struct PlaneHeader : Stretches<max_wide_stretches> {
  static constexpr Magic magic{'P', 'L', 'A', 'N'};
  static constexpr const char* title = "plane header";
  static constexpr bool may_be_blank = false;
  static constexpr uint64_t first_version = 1;  // of the empty header that a plane begins with

  FileId file;

  bool operator==(const PlaneHeader&) const = default;
  static void fields(auto& codec, auto& self) {
    codec(self.file, self.map_blocks, self.leaf_groups);
  }
};

struct WideLeaf {
  static constexpr Magic magic{'W', 'I', 'D', 'E'};
  static constexpr const char* title = "wide map page";
  static constexpr bool may_be_blank = false;
  static constexpr uint64_t first_version = LeafPage::first_version;
  using Head = PlaneHeader;

  FileId file;
  std::array<WideEntry, wide_leaf_entries> entries{};

  static void fields(auto& codec, auto& self) { codec(self.file, self.entries); }
  bool is_valid(const Geometry& geometry) const {
    return std::ranges::all_of(entries, [&](const WideEntry& wide) {
      return wide.is_empty() || (wide.epoch != Epoch{} && wide.entry.is_valid(geometry));
    });
  }
};

}  // namespace atsfs
