// All that can still be read of the journals of hosts that were never recovered: also past a lost
// sector, and also where the slot that held the tail is lost.
#pragma once

#include <map>
#include <vector>

#include "check/reading/journals.h"

namespace atsfs::check {

struct SalvagedJournal {
  Incarnation host;
  bool is_broken = false;  // a sector that was durable is missing
  std::map<std::pair<FileIndex, Tenure>, std::vector<SequencedRecord>> records;
};

// For a damaged slot, `host` is the latest incarnation that wrote to its ring.
Task<Result<std::map<SlotIndex, SalvagedJournal>>> salvage_journals(const Reader& reader,
                                                                    const Registry& registry);

}  // namespace atsfs::check
