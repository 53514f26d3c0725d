// A Store in sparse memory, for one thread.
#pragma once

#include <array>
#include <map>

#include "san/model/store.h"

namespace atsfs::san {

class MemoryStore final : public Store {
 public:
  Status read(uint64_t first, std::span<uint8_t> into) override;
  Status write(uint64_t first, std::span<const uint8_t> from) override;
  Status erase(SectorRange range) override;
  std::vector<SectorRange> written_ranges(SectorRange within) override;

 private:
  static constexpr uint64_t page_sectors = 8;
  using Page = std::array<uint8_t, page_sectors * sector_bytes>;

  static SectorRange part_in_page(SectorRange range, uint64_t page);
  static std::span<uint8_t> bytes_of(Page& page, SectorRange part);

  std::map<uint64_t, Page> pages_;
};

}  // namespace atsfs::san
