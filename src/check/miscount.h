// How far the slots' count of used blocks is from the regions, also while hosts allocate and free.
#pragma once

#include <map>
#include <optional>

#include "check/reading/reader.h"
#include "layout/journal.h"

namespace atsfs::check {

// What must be added to the count. Nothing if a slot or a region is damaged, or a host came or
// went. A block that passes between two hosts during the call can make it wrong, so ask twice.
Task<Result<std::optional<int64_t>>> find_miscount(const Reader& reader);

// The blocks that the regions will mark as used once those records are replayed.
using RecordsByRegion = std::map<RegionIndex, std::vector<JournalRecord>>;
Task<Result<int64_t>> count_marked_blocks(const Reader& reader, RecordsByRegion unreplayed);

}  // namespace atsfs::check
