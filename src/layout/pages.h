// A file's block map: a root page at a fixed address, and leaves in map blocks that the root names.
// A *stretch* of 256 leaves has two map blocks, one for each copy, so a leaf needs no allocation of
// its own and no one block holds both of its copies.
//
// Leaves come to exist a *group* at a time, and the root says which groups do. It says so only once
// all their leaves are durable in both copies. So zeros are never a leaf, and the place of one that
// does not exist is never read.
//
// Every page has two copies with the same bytes, written one after the other with a flush between.
// A crash can tear only one, and at rest either can stand in for the other.
#pragma once

#include <algorithm>
#include <array>

#include "layout/file.h"

namespace atsfs {

// A hole, a live block, or a discarded block: one that reads as a hole, but that the file keeps
// until it has been given back to its region.
struct MapEntry {
  static constexpr uint32_t discarded_flag = max_blocks;
  uint32_t bits = 0;

  static MapEntry live(Block block) { return {block.value}; }
  static MapEntry discarded(Block block) { return {block.value | discarded_flag}; }

  bool operator==(const MapEntry&) const = default;
  bool is_hole() const { return bits == 0; }
  bool is_discarded() const { return bits & discarded_flag; }
  bool is_live() const { return !is_hole() && !is_discarded(); }
  Block block() const { return {bits & ~discarded_flag}; }
  bool is_valid(const Geometry& geometry) const {
    return is_hole() || geometry.is_data_block(block());
  }
};

using LeafIndex = Number<struct LeafIndexTag, uint32_t>;
using LeafGroups = uint16_t;                     // a bit for each group of a stretch
using Plane = Number<struct PlaneTag, uint8_t>;  // 0 is this map, and planes.h has the others

inline constexpr uint8_t max_planes = 250;
inline constexpr uint8_t max_use_pages = 3;  // see leaf_use.h

inline constexpr uint32_t direct_entries = 256;
inline constexpr uint32_t leaf_entries = 1000;
inline constexpr uint32_t leaves_per_stretch = block_bytes / page_bytes;
inline constexpr uint32_t leaves_per_group = leaves_per_stretch / (8 * sizeof(LeafGroups));
inline constexpr LogicalBlock logical_end{max_file_bytes / block_bytes};
inline constexpr uint32_t max_stretches =
    divide_up(logical_end.value - direct_entries, leaf_entries* leaves_per_stretch);
inline constexpr uint32_t max_map_blocks = 2 * max_stretches;

constexpr bool is_direct(LogicalBlock logical) { return logical.value < direct_entries; }
constexpr LeafIndex leaf_of(LogicalBlock logical) {
  return {(logical.value - direct_entries) / leaf_entries};
}
constexpr LogicalBlock first_logical(LeafIndex leaf) {
  return {direct_entries + leaf.value * leaf_entries};
}
constexpr uint32_t stretch_of(LeafIndex leaf) { return leaf.value / leaves_per_stretch; }
constexpr LeafIndex first_leaf(uint32_t stretch) { return {stretch * leaves_per_stretch}; }
constexpr LeafIndex first_of_group(LeafIndex leaf) {
  return {leaf.value / leaves_per_group * leaves_per_group};
}
constexpr LeafGroups group_bit(LeafIndex leaf) {
  return 1 << leaf.value % leaves_per_stretch / leaves_per_group;
}
// Its place in Stretches::map_blocks.
constexpr uint32_t map_block_of(LeafIndex leaf, uint32_t copy) {
  return 2 * stretch_of(leaf) + copy;
}
// Just past the last entry that shares a page with `logical`.
constexpr LogicalBlock page_end(LogicalBlock logical) {
  return first_logical(is_direct(logical) ? LeafIndex{0} : leaf_of(logical) + 1);
}

// Both copies carry the address of copies[0].
struct PageAddress {
  std::array<Sector, 2> copies;

  static PageAddress within(std::array<Block, 2> blocks, uint32_t page) {
    ATSFS_ASSERT(blocks[0] != Block{} && blocks[1] != Block{});
    const uint64_t offset = page * page_sectors;
    return {{first_sector(blocks[0]) + offset, first_sector(blocks[1]) + offset}};
  }
};

// Where the leaves of one plane are, and which of them exist.
template <uint32_t count>
struct Stretches {
  std::array<Block, size_t(2) * count> map_blocks{};
  std::array<LeafGroups, count> leaf_groups{};  // those that exist

  bool operator==(const Stretches&) const = default;
  std::array<Block, 2> blocks_of(uint32_t stretch) const {
    return {map_blocks[map_block_of(first_leaf(stretch), 0)],
            map_blocks[map_block_of(first_leaf(stretch), 1)]};
  }
  // A crash, or a full volume, can leave a stretch with one block. It then has no leaves.
  bool has_blocks_for(LeafIndex leaf) const {
    return map_blocks[map_block_of(leaf, 0)] != Block{} &&
           map_blocks[map_block_of(leaf, 1)] != Block{};
  }
  bool has_leaf(LeafIndex leaf) const { return leaf_groups[stretch_of(leaf)] & group_bit(leaf); }
  void add_group_of(LeafIndex leaf) { leaf_groups[stretch_of(leaf)] |= group_bit(leaf); }
  PageAddress leaf_address(LeafIndex leaf) const {
    return PageAddress::within(blocks_of(stretch_of(leaf)), leaf.value % leaves_per_stretch);
  }
  // With it go the leaves of its stretch.
  void drop_map_block(uint32_t index) {
    map_blocks[index] = {};
    leaf_groups[index / 2] = 0;
  }
  uint32_t map_block_count() const {
    return 2 * count - uint32_t(std::ranges::count(map_blocks, Block{}));
  }
  bool is_valid(const Geometry& geometry) const {
    for (uint32_t stretch = 0; stretch < count; ++stretch) {
      if (leaf_groups[stretch] != 0 && !has_blocks_for(first_leaf(stretch))) return false;
    }
    return std::ranges::all_of(
        map_blocks, [&](Block block) { return block == Block{} || geometry.is_data_block(block); });
  }
};

struct RootPage : Stretches<max_stretches> {
  static constexpr Magic magic{'R', 'M', 'A', 'P'};
  static constexpr const char* title = "root page";
  static constexpr bool may_be_blank = true;

  FileId file;  // a root of another generation counts as blank
  uint64_t size = 0;
  // These three count for all planes.
  uint32_t live_blocks = 0;
  uint32_t discarded_blocks = 0;
  LogicalBlock mapped_end;  // no entry from here on is live
  WallTime written_at;
  uint32_t write_count = 0;  // tenures that have changed the file
  Incarnation last_writer;
  // Set from a tenure's first change to its orderly end. After a crash, what lies past the end of
  // the file may not be zeros, and the next writer scrubs it.
  bool unclean = false;
  // The fields above reflect this tenure's journal records before this sequence.
  Tenure applied_tenure;
  Sequence applied_sequence;
  std::array<MapEntry, direct_entries> entries{};
  Tenure last_writers_tenure;

  // For snapshots.
  std::array<Block, 2> index_blocks{};  // one for each copy of the table and the planes' headers
  uint8_t planes = 0;                   // the wide planes from 1 to this exist
  bool has_table = false;
  Epoch newest_epoch;  // no version has a later one
  CloneOrigin origin;
  bool collection_due = false;  // some versions may be garbage
  bool is_flattening = false;

  // With Feature::dated_sizes. The counts wrap, and tell a repeated command what it has missed.
  LogicalBlock reserved_end;   // blocks between the end of the file and this one are meant to stay
  uint32_t shrinks = 0;        // how often the size has fallen
  uint32_t past_requests = 0;  // no fewer than the table's `past` has ever been given

  uint8_t use_pages = 0;  // with Feature::leaf_use: how many of those pages exist
  // With Feature::packs. It is raised durably before versions move into packs or out of them.
  uint32_t packings = 0;

  // A crash, or a full volume, can leave a file with only one. It then has no planes and no table.
  bool has_index() const { return index_block_count() == 2; }
  uint32_t index_block_count() const {
    return 2 - uint32_t(std::ranges::count(index_blocks, Block{}));
  }
  // With it go the table and the planes.
  void drop_index_block(uint32_t copy) {
    index_blocks[copy] = {};
    planes = use_pages = 0;
    has_table = false;
  }
  PageAddress table_address() const { return PageAddress::within(index_blocks, 0); }
  PageAddress header_address(Plane plane) const {
    return PageAddress::within(index_blocks, plane.value);
  }
  PageAddress use_address(uint32_t page) const {
    return PageAddress::within(index_blocks, max_planes + 1 + page);
  }
  bool has_origin() const { return origin != CloneOrigin{}; }

  static void fields(auto& codec, auto& self) {
    codec(self.file, self.size, self.live_blocks, self.discarded_blocks, self.mapped_end,
          self.written_at, self.write_count, self.last_writer, self.unclean, self.applied_tenure,
          self.applied_sequence, self.entries, self.map_blocks, self.leaf_groups,
          self.last_writers_tenure);
    codec(self.index_blocks, self.planes, self.has_table, self.newest_epoch, self.origin,
          self.collection_due, self.is_flattening);
    codec(self.reserved_end, self.shrinks, self.past_requests, self.use_pages, self.packings);
  }
  bool is_valid(const Geometry& geometry) const;
  void resize(uint64_t next, bool counts_shrinks) {
    if (next < size) reserved_end = {};
    if (next < size && counts_shrinks) ++shrinks;
    size = next;
  }
  LogicalBlock size_in_blocks() const { return {uint32_t(divide_up(size, block_bytes))}; }
};

struct LeafPage {
  static constexpr Magic magic{'L', 'E', 'A', 'F'};
  static constexpr const char* title = "map page";
  static constexpr bool may_be_blank = false;
  static constexpr uint64_t first_version = 1;  // of the empty leaves that a group begins with
  using Head = RootPage;

  FileId file;
  std::array<MapEntry, leaf_entries> entries{};

  static void fields(auto& codec, auto& self) { codec(self.file, self.entries); }
  bool is_valid(const Geometry& geometry) const;
};

PageAddress root_address(const Geometry& geometry, FileIndex file);

template <typename Page>
struct ChosenPage {
  Page page;
  uint64_t version = 0;
  // The copy to overwrite first: never the only one that holds `version`.
  uint8_t spare_copy = 0;
};

// The newer of the intact copies. An empty span stands for a copy that could not be read.
template <typename Page>
Result<ChosenPage<Page>> choose_copy(const std::array<std::span<const uint8_t>, 2>& copies,
                                     const Geometry& geometry, PageAddress address, FileId file);

// The latest intact root page among the copies, of whichever file has had the index.
std::optional<RootPage> latest_root(const std::array<std::span<const uint8_t>, 2>& copies,
                                    const Geometry& geometry, FileIndex index);

// For copies that are blank to a file whose lease said `has_root` before they were read. That is
// damage, unless a later file's root shows that this one has been deleted since.
Status explain_blank_root(const std::array<std::span<const uint8_t>, 2>& copies,
                          const Geometry& geometry, FileId file);

}  // namespace atsfs
