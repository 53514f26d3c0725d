// Cuts extents into commands that keep within a LUN's limits.
#pragma once

#include <span>
#include <vector>

#include "device/device.h"
#include "device/scsi/lun_traits.h"

namespace atsfs {

// One extent for each WRITE SAME or WRITE.
std::vector<Extent> plan_zeroing(std::span<const Extent> extents, const LunTraits& traits);
// One list for each UNMAP, and none if the LUN does not take it.
std::vector<std::vector<Extent>> plan_unmapping(std::span<const Extent> extents,
                                                const LunTraits& traits);

}  // namespace atsfs
