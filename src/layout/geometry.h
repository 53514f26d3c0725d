// Where everything is on the LUN. All of it follows from a few numbers in the superblock.
//
//   superblock | reset board | slots | events | the superblock's copy | journals | regions | files
//   | roots | directories | name buckets | xattrs | data blocks ...
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/files.h"
#include "base/units.h"

namespace atsfs {

using Block = Number<struct BlockTag, uint32_t>;  // MiB from the start of the LUN; 0 means none
using LogicalBlock = Number<struct LogicalBlockTag, uint32_t>;  // MiB from the start of a file
using RegionIndex = Number<struct RegionIndexTag, uint32_t>;
using Sequence = Number<struct SequenceTag, uint64_t>;  // counts one incarnation's journal pages
using Tenure = Number<struct TenureTag, uint32_t>;      // counts the owners of a region or a lease

inline constexpr uint64_t block_sectors = block_bytes / sector_bytes;
inline constexpr uint64_t page_bytes = 4 * KiB;
inline constexpr uint64_t page_sectors = page_bytes / sector_bytes;
inline constexpr uint64_t max_blocks = uint64_t(1) << 31;  // a map entry's top bit is a flag
inline constexpr uint32_t max_region_blocks = 2048;
inline constexpr uint32_t max_host_slots = 256;
inline constexpr uint32_t max_file_count = 65536;
inline constexpr uint32_t min_journal_capacity = 2;
inline constexpr uint32_t max_journal_capacity = 65536;
inline constexpr uint64_t journal_bytes_per_page = 2 * page_bytes;  // it is stored twice
// Slots after the hosts' own, from which a joiner recovers others when it finds none free.
inline constexpr uint32_t rescue_slots = 4;
inline constexpr uint32_t events_per_slot = 4;
inline constexpr uint32_t xattr_sectors_per_file = 4;
inline constexpr Sector superblock_address{0};
inline constexpr Sector reset_board_address{page_sectors};       // the Device's, and no record
inline constexpr Sector superblock_copy_address{block_sectors};  // not in the first MiB

// The numbers chosen at format time. Only `regions` ever changes, and only upwards.
struct Shape {
  uint32_t host_slots = 0;
  uint32_t journal_capacity = 0;  // pages for each host
  // All first copies are at the start of these, and all second copies at the end.
  uint32_t journal_sectors = 0;
  uint32_t files = 0;
  uint32_t region_blocks = 0;
  uint32_t max_regions = 0;
  uint32_t regions = 0;

  bool operator==(const Shape&) const = default;
  bool is_valid() const;
  uint64_t sectors_of_one_journal_copy() const {
    return uint64_t(host_slots) * journal_capacity * page_sectors;
  }
  // Sets journal_sectors to the least that keeps the two copies a MiB apart.
  Shape& make_room_for_journals();
};

constexpr Sector first_sector(Block block) { return {block.value * block_sectors}; }

struct Geometry : Shape {
  Geometry() = default;
  Geometry(uint64_t id, Shape shape);

  uint64_t volume_id = 0;
  Sector slot_table, event_table, journal_area, region_table, file_table, root_table,
      directory_table, name_table, xattr_table;
  Block first_data_block;

  uint32_t slot_count() const { return host_slots + rescue_slots; }
  uint32_t name_buckets() const { return files / 4 + 16; }
  uint64_t data_blocks() const { return uint64_t(regions) * region_blocks; }
  Sector end() const { return first_sector(first_data_block + data_blocks()); }

  Sector slot(SlotIndex index) const { return slot_table + index.value; }
  Sector event(Incarnation victim) const {
    return event_table + (victim.slot.value * events_per_slot + victim.number % events_per_slot);
  }
  // Both copies carry the address of the first.
  Sector journal(SlotIndex index, Sequence sequence, int copy = 0) const {
    const uint64_t page =
        uint64_t(index.value) * journal_capacity + sequence.value % journal_capacity;
    return journal_area + (page * page_sectors + copy * between_journal_copies());
  }
  uint64_t between_journal_copies() const {
    return round_down(journal_sectors, page_sectors) - sectors_of_one_journal_copy();
  }
  // How many pages from `first` lie in a row, before the ring wraps.
  uint32_t journal_run(Sequence first, uint64_t most) const {
    return uint32_t(std::min(most, journal_capacity - first.value % journal_capacity));
  }
  Sector region(RegionIndex index) const { return region_table + index.value; }
  Sector lease(FileIndex file) const { return file_table + 2 * file.value; }
  Sector inode(FileIndex file) const { return lease(file) + 1; }
  Sector directory(FileIndex file) const { return directory_table + file.value; }
  Sector xattrs(FileIndex file) const { return xattr_table + file.value * xattr_sectors_per_file; }
  // Where the root directory's root page would be, which has none.
  Sector settings_note() const { return root_table; }

  // Up to max_regions, because another host may have grown the volume since we looked.
  bool is_data_block(Block block) const {
    return block >= first_data_block &&
           block - first_data_block < uint64_t(max_regions) * region_blocks;
  }
  RegionIndex region_of(Block block) const { return {(block - first_data_block) / region_blocks}; }
  uint32_t offset_in_region(Block block) const {
    return (block - first_data_block) % region_blocks;
  }
  Block first_block(RegionIndex index) const {
    return first_data_block + uint64_t(index.value) * region_blocks;
  }
  bool has_slot(Incarnation incarnation) const { return incarnation.slot.value < slot_count(); }
};

// Tables of any shape end before this, and have a record at three multiples of 64 KiB in a row: the
// first of the directories, the name buckets and the xattrs, or more of one of those.
Sector end_of_any_tables();
inline constexpr uint64_t step_to_any_tables = 3 * 64 * KiB / sector_bytes;

}  // namespace atsfs
