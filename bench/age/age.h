// Fills a newly formatted volume with the metadata that years of use would leave, and no data.
//
// It is the worst case for the allocator and for `check`: no two neighbouring MiB of an image are
// neighbours on the LUN, every region is as full as the volume, and no free block is known to be
// zeros. The images read as whatever the LUN held, so use it only on a blank one.
#pragma once

#include "base/runtime.h"
#include "device/device.h"

namespace atsfs::bench {

struct AgeOptions {
  double fill_percent = 90;
  // They are /image-0000.raw and so on. The first is fully mapped, and 4 TiB on a 200 TiB volume.
  // The others have 20 GiB to 4 TiB, most of them small, with holes spread evenly. On another
  // volume, or with another count, the sizes are scaled so that it is overcommitted alike.
  uint32_t images = 6000;
};

struct AgeSummary {
  uint64_t used_blocks = 0;
  uint64_t provisioned_bytes = 0;
};

Task<Result<AgeSummary>> age_volume(Runtime& runtime, Device& device, AgeOptions options);

}  // namespace atsfs::bench
