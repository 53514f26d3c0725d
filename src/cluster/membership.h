// One host's place in the cluster: the parts of cluster/, and the order in which they start.
#pragma once

#include "cluster/takeover.h"

namespace atsfs {

class Membership {
 public:
  Membership(Session& session, Replay replay);

  Registry& registry() { return registry_; }
  Heartbeat& heartbeat() { return heartbeat_; }
  Takeovers& takeovers() { return takeovers_; }

  // Ends in a host slot, having recovered this host's earlier lives that nobody else had.
  Task<Status> join(HostIdentity identity);
  // Everything must have been checkpointed.
  Task<Status> leave();
  Task<Status> evict(std::string name);

  Task<bool> ended_undisturbed(Incarnation life);  // see Volume

 private:
  bool is_predecessor(const Peer& peer) const;
  Task<Status> refuse_namesake();
  Task<Status> recover_predecessors();
  Task<bool> was_ended_by_restart(Incarnation life);
  Task<Status> wait_until_ended(Incarnation victim);
  Task<Status> wait_for_host_slot();
  Task<Status> free_a_rescue_slot();
  Error registry_full() const;

  Session& session_;
  Registry registry_;
  Heartbeat heartbeat_;
  Takeovers takeovers_;
  HostIdentity identity_;
  Incarnation latest_life_, undisturbed_predecessor_;
};

}  // namespace atsfs
