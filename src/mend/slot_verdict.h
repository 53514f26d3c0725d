// What a destroyed slot becomes, once nothing of its host's can land any more. No I/O.
#pragma once

#include <optional>

#include "layout/slot.h"

namespace atsfs::mend {

struct SlotEvidence {
  std::optional<SlotRecord> copy;  // the latest that any live host has read
  uint32_t last_in_journal = 0;    // the latest life that has a page in the ring
  Sequence start_of_its_run;       // from which that life's pages are unbroken
  uint32_t last_ended = 0;         // by the events
  uint32_t last_claimant = 0;      // the latest life that another record names
};

// `fencing` if a journal is left to replay, and otherwise free.
SlotRecord slot_after(const SlotEvidence& evidence);

}  // namespace atsfs::mend
