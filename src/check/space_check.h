// One look at space: takes a census while it follows the journals, and judges every block and file
// that stayed as it was meanwhile.
#pragma once

#include "check/block_set.h"
#include "check/check.h"
#include "check/reading/reader.h"

namespace atsfs::check {

struct SpaceLook {
  BlockSet suspects;      // blocks that seem wrong
  Findings about_blocks;  // only those that the earlier look suspected too
  Findings findings;      // about everything else
  BlockTotals blocks;
  uint64_t journal_records = 0;

  bool is_clean() const { return findings.empty() && suspects.count() == 0; }
};

// `earlier` is null for the first look.
Task<Result<SpaceLook>> look_at_space(const Reader& reader, const SpaceLook* earlier,
                                      const Progress& progress);

}  // namespace atsfs::check
