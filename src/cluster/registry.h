// This host's copy of the slot table, and how long each peer has been silent.
// cluster/peer.h says what follows from each copy.
//
// A need is not remembered: it counts only if the grace is over when it is stated, so a waiter
// states it at every look, and one that has given up leaves nothing behind.
#pragma once

#include <functional>
#include <vector>

#include "claim/claim.h"
#include "cluster/peer.h"

namespace atsfs {

class Registry {
 public:
  explicit Registry(HostSession& session);

  const std::vector<Peer>& peers() const { return peers_; }  // every slot, our own too
  const Peer& peer(SlotIndex slot) const {
    ATSFS_ASSERT(slot.value < peers_.size());
    return peers_[slot.value];
  }
  const Peer* find_live(std::string_view name) const;  // not one that is still joining
  std::string name_of(Incarnation incarnation) const;

  // Its claims are void. True of Incarnation{}, which is nobody.
  bool has_ended(Incarnation host) const { return peer(host.slot).shows_ended(host); }
  // None of its commands can land any more.
  bool is_drained(Incarnation host) const { return peer(host.slot).shows_drained(host); }
  bool is_being_fenced(Incarnation host) const { return peer(host.slot).shows_being_fenced(host); }
  bool is_past_its_grace(const Peer& peer) const;  // never this host itself, and nor is it stale
  bool is_answering(Incarnation host) const;       // live, and within its grace
  // Long before its grace is over, or it is being fenced. Only of a slot that has just been read.
  bool has_missed_a_beat(Incarnation host) const;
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
  // The live peers whose last heartbeat we saw about when we saw that of `silent`.
  std::vector<Peer> silent_with(const Peer& silent) const;
  void on_need(std::function<void()> call);  // once

  Task<Status> refresh();
  Duration last_read_took() const { return last_read_took_; }
  Task<Status> refresh_all() { return read_slots(0, peers_.size()); }  // also the unused end
  // Reads its slot again, unless it is known to have ended. A damaged slot could hide its end, so
  // this waits while that is being mended.
  Task<Status> refresh(Incarnation incarnation);
  Task<Status> refresh_once(Incarnation incarnation);  // for a takeover, which a mending waits for
  // After work on a slot. It is read again unless the claim's copy is known to be durable.
  Task<Status> learn_from(const Claim<SlotRecord>& slot);
  // Only of a copy that is durable, as on the control lane: a lower version is never believed
  // again.
  void note(SlotIndex slot, const SlotRecord& record, uint64_t version);

  // After each scheduled heartbeat and its refresh.
  void tick(Punctuality punctuality);

 private:
  Deadlines deadlines() const { return session_.superblock().deadlines(); }
  bool is_going_for_silence(Incarnation host) const;
  bool follows_a_reset();
  Task<Status> read_slots(uint32_t first, uint32_t count);

  HostSession& session_;
  std::vector<Peer> peers_;
  std::function<void()> on_need_;
  uint64_t refreshes_ = 0, resets_noticed_ = 0;
  Duration last_read_took_{};
  Instant reset_felt_until_ = Instant::min();
};

}  // namespace atsfs
