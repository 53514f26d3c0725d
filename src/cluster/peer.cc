#include "cluster/peer.h"

#include "base/assert.h"
#include "base/hooks.h"

namespace atsfs {
namespace {

bool may_share_our_stall(const Peer& peer, Deadlines deadlines) {
  if (!guard("stalls_postpone_only_so_long")) return true;
  return peer.watched_ticks * deadlines.beat_interval() < deadlines.grace &&
         guard("stall_gives_a_new_grace");
}

}  // namespace

Punctuality judge_punctuality(bool succeeded, Duration lateness, Deadlines deadlines) {
  if (lateness > deadlines.grace / 3) return Punctuality::stalled;
  return succeeded && lateness <= deadlines.beat_interval() ? Punctuality::punctual
                                                            : Punctuality::late;
}

bool Peer::is_only_suspended_in(const SlotRecord& later) const {
  return is_live() && later.is_suspended() && later.number == record.number &&
         later.beats == record.beats && later.beat_at == record.beat_at;
}

bool Peer::shows_being_fenced(Incarnation life) const {
  return incarnation() == life && record.state == SlotState::fencing;
}

bool Peer::shows_drained(Incarnation life) const {
  return shows_ended(life) || (shows_being_fenced(life) && record.drained);
}

bool Peer::shows_ended(Incarnation life) const {
  ATSFS_ASSERT(life.slot == slot);
  if (!life || record.number > life.number) return true;
  if (record.number < life.number) return !guard("old_copy_voids_nothing");
  if (!guard("claims_wait_for_replay")) return record.is_reusable() || record.drained;
  return record.is_reusable();
}

void Peer::count_silence_before_suspension(Deadlines deadlines) {
  const Duration silence = silence_before_suspension(deadlines);
  watched_ticks = silent_ticks = unexplained_ticks = silence / deadlines.beat_interval();
  changed_at -= silence;
  changed_since_tick = false;
}

void Peer::tick(Punctuality punctuality, bool follows_a_reset, Deadlines deadlines) {
  if (std::exchange(changed_since_tick, false)) {
    watched_ticks = silent_ticks = unexplained_ticks = 0;
    is_needed = false;
  } else if (punctuality == Punctuality::stalled) {
    if (may_share_our_stall(*this, deadlines)) silent_ticks = unexplained_ticks = 0;
    is_needed = false;
  } else if (punctuality == Punctuality::punctual && intact) {
    ++watched_ticks;
    ++silent_ticks;
    unexplained_ticks += !follows_a_reset;
  }
  ATSFS_ASSERT(unexplained_ticks <= silent_ticks && silent_ticks <= watched_ticks);
}

bool Peer::is_past_its_grace(Deadlines deadlines, Instant now) const {
  const Duration interval = deadlines.beat_interval(), grace = deadlines.grace;
  // The first tick may have been late, so ticks alone can fall short of the time.
  const bool has_passed = silent_ticks * interval >= grace && now - changed_at >= grace;
  // One reset postpones no takeover, unless the grace is short. A storm of them does (P8).
  return is_live() && has_passed && unexplained_ticks * interval > grace / 2;
}

bool Peer::fell_silent_with(const Peer& other, Deadlines deadlines) const {
  return slot != other.slot && is_live() && intact &&
         std::chrono::abs(changed_at - other.changed_at) <= spread_of_one_failure(deadlines);
}

bool Peer::is_stale(Deadlines deadlines, Instant now) const {
  const bool is_past_the_window =
      watched_ticks * deadlines.beat_interval() > deadlines.stale_window;
  const bool waits_for_a_need = !is_past_the_window && guard("takeover_waits_for_a_need");
  return is_past_its_grace(deadlines, now) && (is_needed || !waits_for_a_need);
}

}  // namespace atsfs
