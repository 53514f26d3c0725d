// Judges each file's map by itself: its mirrors, its counters, and whether anyone will free what it
// has discarded.
#pragma once

#include "check/census.h"
#include "check/space_check.h"

namespace atsfs::check {

// Adds to the look's findings and totals.
void judge_files(const Catalog& catalog, const Census& census, const Journals& journals,
                 const BlockSet& unjudged, SpaceLook& look);

}  // namespace atsfs::check
