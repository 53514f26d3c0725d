// Who may make each change to a slot that layout/slot.h draws. Each function is a decision for
// Claim::update: it is given the slot as it is, and recognises its own earlier success.
#pragma once

#include "claim/claim.h"
#include "cluster/peer.h"
#include "layout/slot.h"

namespace atsfs {

bool may_join_in(const SlotRecord& slot, Key joiners_key);
// The order in which a joiner tries the slots. The slot of a host that a peer took over is its own
// first choice and everybody else's last, so that its journal can be inspected meanwhile.
std::vector<SlotIndex> joining_order(std::span<const Peer> peers, uint32_t host_slots,
                                     std::string_view joiners_name);

inline bool is_fencing(const SlotRecord& slot, Incarnation victim) {
  return slot.number == victim.number && slot.state == SlotState::fencing;
}

// A host that would become the recoverer, and what it knows.
struct WouldBeRecoverer {
  Incarnation self;  // none if it has no slot
  TakeoverReason reason = TakeoverReason::stale;
  bool slot_has_changed = false;  // since the silence that it counted
  bool victim_was_mute = false;   // by the end of that silence
  bool is_victims_next_life = false;
  bool may_replace_recoverer = false;  // the one that the slot names is drained, or is none
};

// Step 1 of a takeover, or the replacing of its recoverer.
Decision become_recoverer(SlotRecord& next, Incarnation victim, const WouldBeRecoverer& candidate);
Decision yield_takeover(SlotRecord& next, Incarnation victim, Incarnation self);
// Any host that knows it may record these two.
Decision mark_mute(SlotRecord& next, Incarnation victim);
Decision mark_drained(SlotRecord& next, Incarnation victim);
// The last step, which voids the victim's claims. `used_change` is that of the records replayed.
Decision mark_recovered(SlotRecord& next, Incarnation victim, Incarnation self,
                        int64_t used_change);

}  // namespace atsfs
