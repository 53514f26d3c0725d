// Where a file keeps further versions of a MiB. The map of pages.h is
// plane 0. Each *wide* plane is a map of the same kind, whose entries also have an epoch and a mask
// of pages, and whose stretches are named by a header in the file's index blocks.
//
// - A plane's number means nothing. Only epochs put versions in order: see versions.h.
// - All counters, and the only mark of the journal, are in the root. A replay applies every record
//   to a header, as it does to a leaf.
// - The root counts a plane only once its header is durable in both copies.
// - An entry of epoch 0 is no version. It owns a *pack*, a block in which versions of any MiB of
//   the file have their pages: see packing.h.
#pragma once

#include "layout/page_mask.h"
#include "layout/pages.h"

namespace atsfs {

inline constexpr uint32_t packed_epoch_bits = 24;
inline constexpr Epoch last_packed_epoch{(1 << packed_epoch_bits) - 1};

// A packed version's pages lie side by side, in their order, from page `first` of `pack`.
struct PackPlace {
  Block pack;
  uint32_t first = 0;

  bool operator==(const PackPlace&) const = default;
  bool has_room_for(const PageMask& pages) const {
    return first + pages.count() <= pages_per_block && pages != PageMask::whole();
  }
};

// The pages in `mask` come from the live block or the pack, or are zeros if there is neither. Other
// pages come from older versions, and what the block holds there may be a stranger's.
struct WideEntry {
  MapEntry entry;  // the block that it owns, so a packed version has a hole
  Epoch epoch;
  PageMask mask;
  PackPlace packed{};

  bool operator==(const WideEntry&) const = default;
  bool is_empty() const { return *this == WideEntry{}; }
  bool is_packed() const { return packed.pack != Block{}; }
  // For an entry of a wide plane.
  bool owns_a_pack() const { return epoch == Epoch{} && entry.is_live(); }
  bool has_data() const { return entry.is_live() || is_packed(); }
  // The order of a MiB's versions. A packed one lies just under any other of its epoch.
  uint64_t rank() const { return uint64_t(2) * epoch.value + !is_packed(); }
  // Where its data is. None for zeros.
  Block data_block() const { return entry.is_live() ? entry.block() : packed.pack; }
  uint32_t page_in_block(uint32_t page) const {
    return is_packed() ? packed.first + (mask & PageMask::of({0, page})).count() : page;
  }
};

// A discarded version has every page. So that flag with a smaller mask stands for a packed one.
struct StoredWideEntry {
  MapEntry entry;
  Epoch epoch;
  PageMask mask;

  static StoredWideEntry of(const WideEntry& wide) {
    if (!wide.is_packed()) return {wide.entry, wide.epoch, wide.mask};
    return {MapEntry::discarded(wide.packed.pack),
            {wide.epoch.value | wide.packed.first << packed_epoch_bits},
            wide.mask};
  }
  WideEntry loaded() const {
    if (!entry.is_discarded() || mask == PageMask::whole() || entry.block() == Block{})
      return {entry, epoch, mask};
    return {.epoch = {epoch.value & last_packed_epoch.value},
            .mask = mask,
            .packed = {entry.block(), epoch.value >> packed_epoch_bits}};
  }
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

  static void fields(auto& codec, auto& self) {
    std::array<StoredWideEntry, wide_leaf_entries> stored;
    std::ranges::transform(self.entries, stored.begin(), StoredWideEntry::of);
    codec(self.file, stored);
    if constexpr (requires { self.file = {}; })
      std::ranges::transform(stored, self.entries.begin(), &StoredWideEntry::loaded);
  }
  bool is_valid(const Geometry& geometry) const {
    return std::ranges::all_of(entries, [&](const WideEntry& wide) {
      if (wide.is_packed()) {
        return wide.epoch != Epoch{} && geometry.is_data_block(wide.packed.pack) &&
               wide.packed.has_room_for(wide.mask);
      }
      // A pack's own entry has no pages, until its file is deleted.
      const bool may_lack_an_epoch = wide.mask.is_empty() || wide.entry.is_discarded();
      return (wide.epoch != Epoch{} || may_lack_an_epoch) && wide.entry.is_valid(geometry);
    });
  }
};

}  // namespace atsfs
