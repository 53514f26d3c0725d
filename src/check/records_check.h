// One look at everything but space: superblocks, slots, events, and the records of files and names.
//
// Each finding's evidence is the versions of the records that it rests on. Versions only rise, so
// if two looks give the same evidence, those records all held together between the two.
#pragma once

#include "check/check.h"
#include "check/reading/reader.h"

namespace atsfs::check {

// Also counts the files and hosts into `report`.
Task<Result<Findings>> look_at_records(const Reader& reader, Report& report);

}  // namespace atsfs::check
