// The superblock of format 1, which only the conversion reads.
#pragma once

#include "layout/superblock.h"

namespace atsfs::format_one {

inline constexpr Sector superblock_copy_address{64};

// The same volume as format 2 describes it, with no feature on. Nothing unless `bytes` is an intact
// superblock of format 1, and an error if format 2 does not fit in its tables.
std::optional<Result<VolumeDescription>> decode_superblock(std::span<const uint8_t> bytes,
                                                           Sector address);

// The way back, for a conversion that gives up before it has changed anything else.
SectorBytes encode_superblock(const VolumeDescription& volume, Sector address, Stamp stamp);

}  // namespace atsfs::format_one
