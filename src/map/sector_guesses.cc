#include "map/sector_guesses.h"

#include <algorithm>

namespace atsfs {

bool SectorGuesses::continues_a_series(uint64_t begin, uint64_t end) {
  const size_t continued = std::erase_if(series_, [&](const Series& last) {
    return (round_down(last.end - 1, sector_bytes) <= begin && begin <= last.end) ||
           begin == last.continued_at;
  });
  if (series_.size() == most_series) series_.erase(series_.begin());
  series_.push_back({continued > 0 ? begin : end, end});
  return continued > 0;
}

bool SectorGuesses::guess(Sector first, std::span<uint8_t> into) const {
  for (; !into.empty(); into = into.subspan(sector_bytes), ++first) {
    const auto found = std::ranges::find(sectors_, first, &std::pair<Sector, SectorBytes>::first);
    if (found == sectors_.end() && !expects_zeros) return false;
    std::ranges::copy(found == sectors_.end() ? SectorBytes{} : found->second, into.begin());
  }
  return true;
}

void SectorGuesses::remember(Sector first, std::span<const uint8_t> sectors) {
  forget({first, sectors.size() / sector_bytes});
  for (; !sectors.empty(); sectors = sectors.subspan(sector_bytes), ++first) {
    if (sectors_.size() == most_sectors)
      sectors_.erase(sectors_.begin(), sectors_.begin() + most_sectors / 3);
    std::ranges::copy(sectors.first(sector_bytes),
                      sectors_.emplace_back(first, SectorBytes{}).second.begin());
  }
}

void SectorGuesses::forget(Extent extent) {
  std::erase_if(sectors_, [&](const auto& each) {
    return each.first >= extent.first && each.first - extent.first < extent.sectors;
  });
}

}  // namespace atsfs
