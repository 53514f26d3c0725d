#include "cluster/slot_rules.h"

#include <algorithm>

#include "base/hooks.h"

namespace atsfs {
namespace {

bool is_recoverer(const SlotRecord& slot, Incarnation victim, Incarnation self) {
  return is_fencing(slot, victim) && slot.recoverer == self;
}

Decision begin_takeover(SlotRecord& next, const WouldBeRecoverer& candidate) {
  ATSFS_ASSERT(next.state == SlotState::live);
  if (candidate.reason == TakeoverReason::stale && candidate.slot_has_changed) {
    reached("heartbeat_beat_takeover");
    return Decision::leave;
  }
  next.state = SlotState::fencing;
  next.cost_a_host = next.bulletin.overdue_beats > 0;
  next.mute = candidate.victim_was_mute && !candidate.slot_has_changed;
  next.reason = candidate.is_victims_next_life ? TakeoverReason::restarted : candidate.reason;
  next.recoverer = candidate.self;
  return Decision::write;
}

Decision replace_recoverer(SlotRecord& next, const WouldBeRecoverer& candidate) {
  ATSFS_ASSERT(next.state == SlotState::fencing);
  if (next.recoverer == candidate.self) return Decision::leave;
  // A host with no slot cannot fence a dead recoverer, and need not: it takes over only rescue
  // slots, which have no journal for two recoverers to replay.
  const bool replaces_anyone = !candidate.self && guard("joiner_replaces_any_recoverer");
  if (!replaces_anyone && !candidate.may_replace_recoverer) return Decision::leave;
  reached("recoverer_replaced");
  const bool ends_a_restart = next.reason == TakeoverReason::restarted &&
                              !candidate.is_victims_next_life && guard("peer_ends_a_restart");
  if (ends_a_restart) next.reason = candidate.reason;
  next.recoverer = candidate.self;
  return Decision::write;
}

}  // namespace

bool may_join_in(const SlotRecord& slot, Key joiners_key) {
  // It won unseen, and has been taken over. With timed fencing only the slot can tell it.
  const bool was_fenced_here = slot.key == joiners_key.value && slot.state == SlotState::recovered;
  return slot.is_reusable() && slot.number != UINT32_MAX && !was_fenced_here;
}

std::vector<SlotIndex> joining_order(std::span<const Peer> peers, uint32_t host_slots,
                                     std::string_view joiners_name) {
  enum class Choice { own_journal, unneeded, peers_journal, rescue_slot };
  auto choice = [&](SlotIndex index) {
    const SlotRecord& slot = peers[index.value].record;
    if (index.value >= host_slots) return Choice::rescue_slot;
    const bool may_be_needed =
        slot.state == SlotState::recovered && slot.reason != TakeoverReason::restarted;
    if (!may_be_needed) return Choice::unneeded;
    return slot.name == joiners_name ? Choice::own_journal : Choice::peers_journal;
  };
  std::vector<SlotIndex> order;
  for (const Peer& peer : peers) order.push_back(peer.slot);
  std::ranges::sort(order, {}, [&](SlotIndex index) { return std::pair(choice(index), index); });
  return order;
}

Decision become_recoverer(SlotRecord& next, Incarnation victim, const WouldBeRecoverer& candidate) {
  if (next.number != victim.number || next.is_reusable()) return Decision::leave;
  return next.state == SlotState::live ? begin_takeover(next, candidate)
                                       : replace_recoverer(next, candidate);
}

Decision yield_takeover(SlotRecord& next, Incarnation victim, Incarnation self) {
  if (!is_recoverer(next, victim, self)) return Decision::leave;
  reached("recoverer_yielded");
  next.recoverer = {};
  return Decision::write;
}

Decision mark_mute(SlotRecord& next, Incarnation victim) {
  if (!is_fencing(next, victim) || next.mute) return Decision::leave;
  next.mute = true;
  return Decision::write;
}

Decision mark_drained(SlotRecord& next, Incarnation victim) {
  if (!is_fencing(next, victim) || next.drained) return Decision::leave;
  next.drained = true;
  return Decision::write;
}

Decision mark_recovered(SlotRecord& next, Incarnation victim, Incarnation self,
                        int64_t used_change) {
  if (!is_recoverer(next, victim, self)) return Decision::leave;
  const auto used = int64_t(uint64_t(next.bulletin.used_at_tail) + used_change);
  next.state = SlotState::recovered;
  next.bulletin = {.used_at_tail = used, .used = used};
  return Decision::write;
}

}  // namespace atsfs
