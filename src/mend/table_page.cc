#include "mend/table_page.h"

#include <bitset>

#include "claim/damage_watch.h"

namespace atsfs::mend {

Kind kind_at(const Geometry& geometry, Sector address) {
  auto is_in = [&](Sector table, uint64_t sectors) {
    return address >= table && address - table < sectors;
  };
  if (address == superblock_address) return Kind::superblock;
  if (address == superblock_copy_address) return Kind::copy;
  if (is_in(geometry.slot_table, geometry.slot_count())) return Kind::slots;
  if (is_in(geometry.event_table, geometry.slot_count() * events_per_slot)) return Kind::events;
  if (is_in(geometry.region_table, geometry.regions)) return Kind::regions;
  if (is_in(geometry.file_table, 2 * uint64_t(geometry.files))) return Kind::files;
  if (is_in(geometry.directory_table, geometry.files)) return Kind::directories;
  if (is_in(geometry.name_table, geometry.name_buckets())) return Kind::names;
  if (is_in(geometry.xattr_table, uint64_t(geometry.files) * xattr_sectors_per_file))
    return Kind::xattrs;
  return Kind::none;
}

std::string_view name_of(Kind kind) {
  constexpr auto names = std::to_array<std::string_view>(
      {"page", "superblock", "copy of the superblock", "host slots", "events", "region records",
       "leases and inodes", "name buckets and lock records", "name buckets", "xattr records"});
  return names[size_t(kind)];
}

bool is_damaged(std::span<const uint8_t> bytes, const Geometry& geometry, Sector address) {
  const Kind kind = kind_at(geometry, address);
  if (kind == Kind::none || (kind == Kind::events && is_all_zeros(bytes))) return false;
  return !is_record_of(bytes, geometry, address);
}

Task<Result<TablePage>> TablePage::read(HostSession& session, Sector first, Lane lane) {
  TablePage page;
  page.first_ = first;
  page.bytes_.resize(page_bytes);
  auto bytes_at = [&](uint64_t index) {
    return std::span(page.bytes_).subspan(index * sector_bytes, sector_bytes);
  };
  const Status whole = co_await session.read(first, page.bytes_, lane);
  if (!failed_with(whole, Code::io)) CO_TRY(whole);
  // Again if only some fail, since a write may have healed the page between two of these reads.
  std::bitset<page_sectors> failed(whole ? 0 : UINT8_MAX);
  for (int pass = 0; pass < 2 && (pass == 0 || !failed.all()); ++pass) {
    for (uint64_t index = 0; index < page_sectors; ++index) {
      if (!failed[index]) continue;
      const Status read = co_await session.read(first + index, bytes_at(index), lane);
      if (!failed_with(read, Code::io)) CO_TRY(read);
      failed[index] = !read;
    }
  }
  for (uint64_t index = 0; index < page_sectors; ++index) {
    if (failed[index]) {
      std::ranges::fill(bytes_at(index), 0xFF);
      if (index == 0 || !failed[index - 1]) page.unreadable_.push_back({first + index});
      ++page.unreadable_.back().sectors;
    }
    if (is_damaged(bytes_at(index), session.geometry(), first + index))
      page.damaged_.push_back(first + index);
  }
  co_return page;
}

SectorBytes TablePage::at(Sector address) const {
  SectorBytes bytes;
  std::ranges::copy(sector_at(bytes_, address - first_), bytes.begin());
  return bytes;
}

}  // namespace atsfs::mend
