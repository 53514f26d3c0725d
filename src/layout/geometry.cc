#include "layout/geometry.h"

namespace atsfs {

bool Shape::is_valid() const {
  bool in_range = host_slots >= 1 && host_slots <= max_host_slots &&
                  journal_capacity >= min_journal_capacity &&
                  journal_capacity <= max_journal_capacity && files >= 2 &&
                  files <= max_file_count && region_blocks >= 1 &&
                  region_blocks <= max_region_blocks && regions >= 1 && regions <= max_regions;
  return in_range && journal_sectors >= Shape(*this).make_room_for_journals().journal_sectors &&
         Geometry(0, *this).first_data_block.value + uint64_t(max_regions) * region_blocks <=
             max_blocks;
}

Shape& Shape::make_room_for_journals() {
  const uint64_t one = sectors_of_one_journal_copy();
  journal_sectors = uint32_t(one + std::max(one, block_sectors));
  return *this;
}

Geometry::Geometry(uint64_t id, Shape shape) : Shape(shape), volume_id(id) {
  constexpr uint64_t table_alignment = 64 * KiB / sector_bytes;
  uint64_t next = table_alignment;
  auto place = [&](uint64_t sectors) {
    return Sector{std::exchange(next, round_up(next + sectors, table_alignment))};
  };
  slot_table = place(slot_count());
  event_table = place(slot_count() * events_per_slot);
  next = superblock_copy_address.value + page_sectors;
  journal_area = place(journal_sectors);
  region_table = place(max_regions);
  file_table = place(2 * uint64_t(files));
  root_table = place(2 * page_sectors * files);
  directory_table = place(files);
  name_table = place(name_buckets());
  xattr_table = place(uint64_t(files) * xattr_sectors_per_file);
  first_data_block = {uint32_t(divide_up(next, block_sectors))};
}

Sector end_of_any_tables() {
  Shape largest{.host_slots = max_host_slots,
                .journal_capacity = max_journal_capacity,
                .files = max_file_count,
                .max_regions = 1 << 24};
  return first_sector(Geometry(0, largest.make_room_for_journals()).first_data_block);
}

}  // namespace atsfs
