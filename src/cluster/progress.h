// A recoverer's account of its own progress, which its heartbeat carries.
//
// A step of a takeover that the array has not answered within this host's patience is overdue. The
// host says so in its slot, and then recalls its commands, so that it can finish the job or yield
// it. A flush is not recalled: the host waits twice as long, and then yields with the flush still
// out.
//
// Invariants:
// - Time is counted in this host's own good heartbeats, so a stall uses none of it (P8).
// - A recall can cost this host its heartbeat, if the array cannot abort the command. So it comes
//   only after the slot says "overdue", and peers can tell that the takeover was the cause.
// - Each recoverer waits twice as long for a flush as any peer was seen to be overdue, so a
//   job does not go round all the hosts of an array that is only slow.
#pragma once

#include "cluster/heartbeat.h"

namespace atsfs {

class Progress {
 public:
  Progress(HostSession& session, Registry& registry, Heartbeat& heartbeat)
      : session_(session), registry_(registry), heartbeat_(heartbeat) {}

  // After each tick.
  void review(bool may_recall, bool may_give_up_flushes);
  bool is_overdue() const { return heartbeat_.bulletin().overdue_beats > 0; }

  // Doubles each time that it runs out, so that an array which is only slow gets there in the end.
  Duration patience() const { return patience_; }
  void lose_patience();

 private:
  static constexpr Duration first_patience = 15s;

  void note_overdue_peers();

  HostSession& session_;
  Registry& registry_;
  Heartbeat& heartbeat_;
  Duration patience_ = first_patience;
  std::optional<uint64_t> oldest_step_;
  uint64_t oldest_since_beat_ = 0;
  uint64_t peers_overdue_beats_ = 0;  // the most, since no takeover was last under way
  uint64_t newest_as_old_ = 0;        // steps up to this one have waited since that beat too
  // Fixed for each step, or two recoverers would outbid each other.
  uint64_t beats_for_a_flush_ = 0;
  bool has_recalled_ = false, has_given_up_ = false;
};

}  // namespace atsfs
