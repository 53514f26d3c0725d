// One host's place in the cluster: the parts of cluster/, and the order in which they start.
#pragma once

#include "cluster/takeover.h"

namespace atsfs {

class Membership {
 public:
  Membership(HostSession& session, LastingMemory* memory, Replay replay,
             InheritedFiles inherited_files);

  Registry& registry() { return registry_; }
  Heartbeat& heartbeat() { return heartbeat_; }
  Takeovers& takeovers() { return takeovers_; }

  // Ends in a host slot, having recovered this host's earlier lives that nobody else had. No
  // other live host then has its name, or can get it.
  Task<Status> join(HostIdentity identity);
  // Nobody replays the journal of a slot that has left. So this fails, and the slot awaits a
  // takeover, unless `is_checkpointed` holds once nothing more can be written.
  Task<Status> leave(std::function<bool()> is_checkpointed);
  Task<Status> evict(std::string name);

  Lineage lineage() const { return succession_.lineage(); }
  bool may_have_lost_writes(Lineage since) const { return succession_.may_have_lost_writes(since); }
  Task<Status> wait_until_ended(Incarnation victim);
  Task<Status> outwait_earlier_lives();

 private:
  bool is_predecessor(const Peer& peer) const;
  bool is_last_slot_to_be_mended() const;
  Task<Status> take_name(bool is_a_restart);
  bool has_our_initiator_name(const SlotRecord& record) const;
  Task<> clear_former_owners();
  Task<Status> recover_predecessors();
  Task<Status> wait_for_host_slot();
  Task<Status> free_a_rescue_slot();
  Task<std::optional<EventRecord>> ending_of(Incarnation victim);
  Error registry_full() const;

  HostSession& session_;
  Registry registry_;
  Succession succession_;
  Heartbeat heartbeat_;
  Takeovers takeovers_;
  HostIdentity identity_;
};

}  // namespace atsfs
