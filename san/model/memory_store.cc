#include "san/model/memory_store.h"

#include <algorithm>
#include <cstring>

namespace atsfs::san {

SectorRange MemoryStore::part_in_page(SectorRange range, uint64_t page) {
  return range.clipped_to({page * page_sectors, page_sectors});
}

std::span<uint8_t> MemoryStore::bytes_of(Page& page, SectorRange part) {
  return std::span(page).subspan(part.first % page_sectors * sector_bytes,
                                 part.count * sector_bytes);
}

Status MemoryStore::read(uint64_t first, std::span<uint8_t> into) {
  SectorRange range{first, into.size() / sector_bytes};
  std::ranges::fill(into, uint8_t{0});
  auto page = pages_.lower_bound(first / page_sectors);
  for (; page != pages_.end() && page->first * page_sectors < range.end(); ++page) {
    SectorRange part = part_in_page(range, page->first);
    std::span bytes = bytes_of(page->second, part);
    std::copy(bytes.begin(), bytes.end(), range.bytes_of(part, into).data());
  }
  return ok();
}

Status MemoryStore::write(uint64_t first, std::span<const uint8_t> from) {
  SectorRange range{first, from.size() / sector_bytes};
  for (uint64_t page = first / page_sectors; page * page_sectors < range.end(); ++page) {
    SectorRange part = part_in_page(range, page);
    std::span bytes = range.bytes_of(part, from);
    std::copy(bytes.begin(), bytes.end(), bytes_of(pages_[page], part).data());
  }
  return ok();
}

Status MemoryStore::erase(SectorRange range) {
  auto page = pages_.lower_bound(range.first / page_sectors);
  while (page != pages_.end() && page->first * page_sectors < range.end()) {
    SectorRange part = part_in_page(range, page->first);
    if (part.count == page_sectors) {
      page = pages_.erase(page);
    } else {
      std::ranges::fill(bytes_of(page++->second, part), uint8_t{0});
    }
  }
  return ok();
}

std::vector<SectorRange> MemoryStore::written_ranges(SectorRange within) {
  std::vector<SectorRange> found;
  auto page = pages_.lower_bound(within.first / page_sectors);
  for (; page != pages_.end() && page->first * page_sectors < within.end(); ++page) {
    append_joined(found, part_in_page(within, page->first));
  }
  return found;
}

}  // namespace atsfs::san
