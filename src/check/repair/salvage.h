// All that can still be read of the journals of hosts that were never recovered: also past a lost
// sector, and also where the slot that held the tail is lost.
#pragma once

#include <map>
#include <vector>

#include "check/reading/journals.h"

namespace atsfs::check {

struct SalvagedJournal {
  Incarnation host;
  bool is_broken = false;  // a page that was durable is missing, or the end cannot be read
  bool may_be_wiped =
      false;  // no tail is known, and no page begins the ring, or precedes our first
  // Its slot is lost, but every place of the ring has a page. So a life with none has written none.
  bool is_whole = false;
  std::optional<Sequence> ruined_end;  // see JournalScan::is_gap_ruined()
  // A takeover has finished with it. Its records are never applied, and only show what an older
  // atsfs skipped for a damaged lease.
  bool was_replayed = false;
  std::map<std::pair<FileIndex, Tenure>, std::vector<SequencedRecord>> records;
  std::map<std::pair<RegionIndex, Tenure>, std::vector<JournalRecord>> bitmap_changes;
  std::map<FileIndex, Tenure> highest_tenures;  // in the whole ring, whoever wrote them
};

// For a damaged slot, `host` is the latest incarnation that wrote to its ring. A slot that is
// older than its ring has been brought back from a backup, and becomes a damaged one in `registry`.
Task<Result<std::map<SlotIndex, SalvagedJournal>>> salvage_journals(const Reader& reader,
                                                                    Registry& registry);

// The latest life that has a page in one ring, or 0, and where a replay of it can start.
struct LastRun {
  uint32_t life = 0;
  Sequence start;
};
Task<Result<LastRun>> find_last_run(const Reader& reader, SlotIndex slot);

}  // namespace atsfs::check
