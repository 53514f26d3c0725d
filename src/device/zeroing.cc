#include "device/zeroing.h"

#include <algorithm>

#include "base/hooks.h"

namespace atsfs {
namespace {

using Means = ZeroingStep::Means;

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

Extent whole_granules(Extent extent, const LunTraits& traits) {
  if (!traits.unmap_zeros) return {extent.first, 0};
  if (!guard("unmap_only_whole_granules")) return extent;
  uint64_t granule = traits.unmap_granule_sectors;
  uint64_t head =
      (granule + traits.unmap_alignment_sectors - extent.first.value % granule) % granule;
  if (head >= extent.sectors) return {extent.first, 0};
  return {extent.first + head, round_down(extent.sectors - head, granule)};
}

void add_writes(std::vector<ZeroingStep>& steps, Extent extent, const LunTraits& traits) {
  Means means = traits.write_same ? Means::write_same : Means::write;
  uint64_t most = traits.write_same ? traits.max_write_same_sectors : traits.max_transfer_sectors;
  for (uint64_t done = 0; done < extent.sectors; done += most) {
    steps.push_back({means, {{extent.first + done, std::min(most, extent.sectors - done)}}});
  }
}

void add_unmaps(std::vector<ZeroingStep>& steps, std::span<const Extent> extents,
                const LunTraits& traits) {
  uint64_t room = 0;
  for (Extent rest : extents) {
    while (rest.sectors > 0) {
      if (room == 0 || steps.back().extents.size() == traits.max_unmap_extents) {
        steps.push_back({Means::unmap, {}});
        room = round_down(traits.max_unmap_sectors, traits.unmap_granule_sectors);
      }
      uint64_t sectors = std::min(room, rest.sectors);
      steps.back().extents.push_back({rest.first, sectors});
      room -= sectors;
      rest = {rest.first + sectors, rest.sectors - sectors};
    }
  }
}

}  // namespace

std::vector<ZeroingStep> plan_zeroing(std::span<const Extent> extents, const LunTraits& traits) {
  std::vector<ZeroingStep> steps;
  std::vector<Extent> unmappable;
  for (Extent extent : merge_neighbours(extents)) {
    Extent middle = whole_granules(extent, traits);
    Sector middle_end = middle.first + middle.sectors;
    unmappable.push_back(middle);
    add_writes(steps, {extent.first, middle.first - extent.first}, traits);
    add_writes(steps, {middle_end, extent.first + extent.sectors - middle_end}, traits);
  }
  add_unmaps(steps, unmappable, traits);
  return steps;
}

}  // namespace atsfs
