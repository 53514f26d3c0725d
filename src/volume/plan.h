// The shape that a new volume gets, from its options and the size of the LUN. No I/O.
#pragma once

#include "layout/superblock.h"
#include "volume/format.h"

namespace atsfs {

Result<VolumeDescription> plan_volume(Runtime& runtime, const FormatOptions& options,
                                      uint64_t lun_bytes);

}  // namespace atsfs
