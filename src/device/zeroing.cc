#include "device/zeroing.h"

#include <algorithm>

namespace atsfs {
namespace {

std::vector<Extent> merge_neighbours(std::span<const Extent> extents) {
  std::vector<Extent> sorted(extents.begin(), extents.end()), merged;
  std::ranges::sort(sorted, {}, &Extent::first);
  for (Extent extent : sorted) {
    if (merged.empty() || merged.back().first + merged.back().sectors < extent.first) {
      merged.push_back(extent);
    } else {
      Extent& last = merged.back();
      last.sectors = std::max(last.sectors, extent.first + extent.sectors - last.first);
    }
  }
  return merged;
}

std::vector<Extent> cut_to(uint64_t most, std::span<const Extent> extents) {
  // A thin array frees only whole granules, and a limit such as 65,535 would cut through them.
  constexpr uint64_t granule = MiB / sector_bytes;
  if (most > granule) most = round_down(most, granule);
  std::vector<Extent> pieces;
  for (Extent extent : merge_neighbours(extents)) {
    for (uint64_t done = 0; done < extent.sectors; done += most) {
      pieces.push_back({extent.first + done, std::min(most, extent.sectors - done)});
    }
  }
  return pieces;
}

}  // namespace

std::vector<Extent> plan_zeroing(std::span<const Extent> extents, const LunTraits& traits) {
  const bool writes = traits.zeroing == Zeroing::plain_writes;
  return cut_to(writes ? traits.max_transfer_sectors : traits.max_write_same_sectors, extents);
}

std::vector<std::vector<Extent>> plan_unmapping(std::span<const Extent> extents,
                                                const LunTraits& traits) {
  std::vector<std::vector<Extent>> lists;
  if (!traits.takes_unmap()) return lists;
  uint64_t room = 0;
  for (Extent piece : cut_to(traits.max_unmap_sectors, extents)) {
    if (piece.sectors > room || lists.back().size() == traits.max_unmap_extents) {
      lists.emplace_back();
      room = traits.max_unmap_sectors;
    }
    lists.back().push_back(piece);
    room -= piece.sectors;
  }
  return lists;
}

}  // namespace atsfs
