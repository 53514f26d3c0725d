// The shape that a new volume gets, from its options and the size of the LUN. No I/O.
#pragma once

#include "layout/superblock.h"
#include "volume/format.h"

namespace atsfs {

Result<VolumeDescription> plan_volume(Runtime& runtime, const FormatOptions& options,
                                      uint64_t lun_bytes);

// Larger journals are given room of one of a few hundred sizes, so that the tables after them can
// be found with no superblock.
inline constexpr uint64_t max_odd_journal_sectors = 32 * MiB / sector_bytes;
uint64_t usual_journal_sectors(uint64_t least);

}  // namespace atsfs
