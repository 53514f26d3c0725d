#include "mend/slot_verdict.h"

namespace atsfs::mend {
namespace {

// Beyond any life that has left no trace, whose claims must be void too.
constexpr uint32_t unseen_lives = 1024;
// A host that comes back takes a slot with fewer beats than it remembers for an older LUN.
constexpr uint64_t unseen_beats = uint64_t(1) << 32;

}  // namespace

SlotRecord slot_after(const SlotEvidence& evidence) {
  const uint32_t seen = evidence.copy ? evidence.copy->number : 0;
  const uint32_t last =
      std::max({seen, evidence.last_in_journal, evidence.last_ended, evidence.last_claimant});
  SlotRecord slot = evidence.copy.value_or(SlotRecord{});
  const bool is_of_the_last_life = evidence.copy && seen == last;
  const bool is_free = is_of_the_last_life && slot.is_reusable();
  if (!is_of_the_last_life) slot = {.number = last, .name = last == 0 ? "" : "unknown"};
  if (is_free || evidence.last_ended == last) {
    const int64_t used = slot.bulletin.used;
    // One that ended unseen may have been fenced, which the heir of its initiator name must know.
    const bool may_be_fenced =
        slot.state == SlotState::recovered || (!is_free && slot.initiator != 0);
    // One that was never used must not pass for is_lost().
    if (is_free && last == 0) slot.features_in_use = Features::of_the_format();
    slot.state = may_be_fenced ? SlotState::recovered : SlotState::left;
    slot.number += unseen_lives;
    slot.sweep_due = true;
    slot.bulletin = {.used_at_tail = used, .used = used};
    return slot;
  }
  slot.state = SlotState::fencing;
  slot.drained = true;
  slot.recoverer = {};
  slot.reason = TakeoverReason::stale;
  slot.beats += unseen_beats;
  // The ring may have gone round since the copy was read. To start too early does no harm.
  if (evidence.last_in_journal == last)
    slot.bulletin.journal_tail = std::max(slot.bulletin.journal_tail, evidence.start_of_its_run);
  return slot;
}

}  // namespace atsfs::mend
