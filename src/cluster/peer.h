// One host's copy of one slot, how long it has been silent, and what follows from the two.
//
// A copy may be old, but it never goes back, and an incarnation that has ended never returns. So
// shows_ended() and shows_drained() can be wrong only by saying no.
//
// A peer that has been silent for the grace is stale once somebody here needs it, and after the
// stale window in any case. A stall of our own gives a whole new grace to a peer that may be in the
// same one (P8). It gives none to a peer that we had watched for a grace already, and it never
// restarts the window (P5).
#pragma once

#include "layout/slot.h"
#include "layout/superblock.h"

namespace atsfs {

// Of this host's own scheduled heartbeat, and the read of the slots that follows it.
enum class Punctuality { punctual, late, stalled };
Punctuality judge_punctuality(bool succeeded, Duration lateness, Deadlines deadlines);

// Hosts that die at one moment have had their last heartbeats up to one interval apart, and we see
// each of those up to one interval later.
inline Duration spread_of_one_failure(Deadlines deadlines) {
  return deadlines.beat_interval() * 5 / 2;
}

inline Duration silence_before_suspension(Deadlines deadlines) { return deadlines.grace / 2; }

struct Peer {
  SlotIndex slot;
  SlotRecord record;
  uint64_t version = 0;
  bool intact = false;             // the last read of it decoded
  uint32_t watched_ticks = 0;      // our punctual heartbeats since we saw it change
  uint32_t silent_ticks = 0;       // those of them that count towards its grace
  uint32_t unexplained_ticks = 0;  // those of them that did not closely follow a reset of the LUN
  bool changed_since_tick = true;
  bool is_needed = false;   // after its grace, in this silence
  Instant changed_at;       // when we saw it change
  uint64_t changed_in = 0;  // that version. A suspension counts as no change.
  Instant suspended_at;

  Incarnation incarnation() const { return {slot, record.number}; }
  bool is_live() const { return record.state == SlotState::live; }

  bool is_only_suspended_in(const SlotRecord& later) const;

  // Of any incarnation of this slot.
  bool shows_being_fenced(Incarnation life) const;
  bool shows_drained(Incarnation life) const;  // none of its commands can land any more
  bool shows_ended(Incarnation life) const;    // its claims are void

  void count_silence_before_suspension(Deadlines deadlines);  // which its suspender has watched
  void tick(Punctuality punctuality, bool follows_a_reset, Deadlines deadlines);
  bool is_past_its_grace(Deadlines deadlines, Instant now) const;
  bool fell_silent_with(const Peer& other, Deadlines deadlines) const;
  bool is_stale(Deadlines deadlines, Instant now) const;
};

}  // namespace atsfs
