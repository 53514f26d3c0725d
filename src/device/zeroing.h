// Chooses the commands that make extents read as zeros on a given LUN.
#pragma once

#include <span>
#include <vector>

#include "device/device.h"
#include "device/scsi/lun_traits.h"

namespace atsfs {

struct ZeroingStep {
  enum class Means { unmap, write_same, write };

  Means means;
  std::vector<Extent> extents;  // several only for unmap
};

// Each step is one command within the LUN's limits. UNMAP is used only for whole granules, because
// an array may ignore the rest.
std::vector<ZeroingStep> plan_zeroing(std::span<const Extent> extents, const LunTraits& traits);

}  // namespace atsfs
