// This host's copy of the slot table, and how long each peer has been silent.
//
// A copy may be old, but it never goes back, and an incarnation that has ended never returns. So
// has_ended() can be wrong only by saying no.
//
// A peer that has been silent for the grace is stale once somebody here needs it, and after the
// stale window in any case. A need is not remembered: it counts only if the grace is over when it
// is stated, so a waiter states it at every look, and one that has given up leaves nothing behind.
//
// A stall of our own gives a whole new grace to a peer that may be in the same one (P8). It gives
// none to a peer that we had watched for a grace already, and it never restarts the window (P5).
#pragma once

#include <functional>
#include <vector>

#include "claim/claim.h"
#include "layout/slot.h"

namespace atsfs {

struct Peer {
  SlotIndex slot;
  SlotRecord record;
  uint64_t version = 0;
  bool intact = false;             // the last read of it decoded
  uint32_t watched_ticks = 0;      // our punctual heartbeats since we saw it change
  uint32_t silent_ticks = 0;       // those of them that count towards its grace
  uint32_t unexplained_ticks = 0;  // those of them that did not closely follow a reset of the LUN
  bool changed_since_tick = true;
  bool is_needed = false;  // after its grace, in this silence
  Instant changed_at;      // when we saw it change

  Incarnation incarnation() const { return {slot, record.number}; }
  bool is_live() const { return record.state == SlotState::live; }
};

enum class Punctuality { punctual, late, stalled };

class Registry {
 public:
  explicit Registry(HostSession& session);

  const std::vector<Peer>& peers() const { return peers_; }  // every slot, our own too
  const Peer& peer(SlotIndex slot) const { return peers_[slot.value]; }
  const Peer* find_live(std::string_view name) const;  // not one that is still joining
  std::string name_of(Incarnation incarnation) const;

  // Its claims are void. True of Incarnation{}, which is nobody.
  bool has_ended(Incarnation incarnation) const;
  // None of its commands can land any more.
  bool is_drained(Incarnation incarnation) const;
  bool is_being_fenced(Incarnation incarnation) const;
  bool is_past_its_grace(const Peer& peer) const;
  bool is_answering(Incarnation host) const;  // live, and within its grace
  bool is_stale(const Peer& peer) const;
  bool has_free_slot() const;
  // One host does the chores that need no more than one. Two may believe it at once.
  bool is_janitor() const;

  // Somebody cannot go on until `host` does, or ends. Past its grace, its takeover begins at once.
  // Plain reads, listings and background work must not call these.
  void need(Incarnation host);
  void need_everyone();  // for space, which any host may hold or be about to free
  // Likewise, for a request that would now be refused. If `host` is being taken over for its
  // silence, this waits a few seconds for that. True if it has ended.
  Task<Result<bool>> need_and_await(Incarnation host);
  void on_need(std::function<void()> call) { on_need_ = std::move(call); }

  Task<Status> refresh();
  // Reads its slot again, unless it is known to have ended.
  Task<Status> refresh(Incarnation incarnation);
  void note(SlotIndex slot, const SlotRecord& record, uint64_t version);

  // After each scheduled heartbeat and its refresh.
  void tick(Punctuality punctuality);

 private:
  bool is_going_for_silence(Incarnation host) const;
  bool follows_a_reset();
  bool may_share_our_stall(const Peer& peer) const;
  Task<Status> read_slots(uint32_t first, uint32_t count);

  HostSession& session_;
  std::vector<Peer> peers_;
  std::function<void()> on_need_;
  uint64_t refreshes_ = 0, resets_noticed_ = 0;
  Instant reset_felt_until_ = Instant::min();
};

}  // namespace atsfs
