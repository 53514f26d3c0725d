#include "lease/successor.h"

#include "base/hooks.h"
#include "lease/lease_rules.h"

namespace atsfs {
namespace {

HostTag tag_of(const Peer& peer, const LeaseContext& context) {
  return tag_of_host(context.geometry(), peer.record.name);
}

// It wraps, so only differences mean anything.
uint32_t seconds_of(WallTime time) { return uint32_t(time.time_since_epoch() / 1s); }

// The later life of a successor that has ended.
const Peer* find_heir(const LeaseRecord& lease, const LeaseContext& context) {
  if (!lease.successor || !guard("name_passes_to_a_later_life")) return nullptr;
  const Peer& named = context.registry.peer(lease.successor.slot);
  const HostTag host =
      named.incarnation() == lease.successor ? tag_of(named, context) : lease.successor_host;
  const Peer* heir = nullptr;
  for (const Peer& peer : context.registry.peers()) {
    if (peer.record.is_reusable() || tag_of(peer, context) != host) continue;
    if (!heir || peer.is_live() > heir->is_live() || peer.incarnation() == context.session.self())
      heir = &peer;
  }
  return heir;
}

// In the heir's heartbeats.
uint64_t deadline_of_heir(const LeaseRecord& lease, const Peer& heir, const LeaseContext& context) {
  const Duration interval = context.session.beat_interval();
  const Peer& named = context.registry.peer(lease.successor.slot);
  if (named.incarnation() == lease.successor)
    return lease.successor_deadline - std::min(lease.successor_deadline, named.record.beats);
  const Duration left = int32_t(lease.successor_until - seconds_of(heir.record.joined)) * 1s;
  return uint64_t(std::clamp<Duration>(left, 0s, successor_wait) / interval);
}

}  // namespace

Incarnation successor_of(const LeaseRecord& lease, const LeaseContext& context) {
  const bool has_ended = context.registry.has_ended(lease.successor);
  const Peer* const peer =
      has_ended ? find_heir(lease, context) : &context.registry.peer(lease.successor.slot);
  if (!peer) return {};
  const uint64_t deadline =
      has_ended ? deadline_of_heir(lease, *peer, context) : lease.successor_deadline;
  if (!lease.awaits_release && peer->record.beats >= deadline) return {};
  return has_ended ? peer->incarnation() : lease.successor;
}

void name_successor(LeaseRecord& lease, Incarnation successor, bool is_name_only,
                    const LeaseContext& context) {
  // To count it again would refuse a target that has a pair.
  const bool is_repeated = lease.awaits_release && successor_of(lease, context) == successor;
  forget_successor(lease);
  lease.successor = successor;
  // The minute also runs from now, since the writer may not live to release.
  keep_for_successor(lease, guard("name_holds_from_the_handoff") ? successor_wait : 0s, context);
  lease.awaits_release = !lease.background && !context.registry.has_ended(lease.writer);
  lease.handoffs += !is_repeated;
  lease.is_name_only = is_name_only;
  lease.was_free_when_named = is_name_only && !lease.awaits_release;
}

void keep_for_successor(LeaseRecord& lease, Duration wait, const LeaseContext& context) {
  lease.awaits_release = false;
  const Peer* const heir =
      context.registry.has_ended(lease.successor) ? find_heir(lease, context) : nullptr;
  if (heir) {
    lease.successor_deadline = deadline_of_heir(lease, *heir, context);
    lease.successor = heir->incarnation();
  }
  // Our copy of its slot may still show the last life that was there.
  const Peer& peer = context.registry.peer(lease.successor.slot);
  const bool is_its_own =
      peer.incarnation() == lease.successor || !guard("name_counts_its_own_beats");
  const uint64_t beats = is_its_own ? peer.record.beats : 0;
  const Duration interval = context.session.beat_interval();
  lease.successor_deadline = std::max<uint64_t>(lease.successor_deadline, beats + wait / interval);
  if (!is_its_own) return;
  // Its last heartbeat is older than the name, by a whole stall if there has been one.
  const Duration age = context.session.runtime().now() - peer.changed_at + 2 * interval;
  const Duration left = int64_t(lease.successor_deadline - beats) * interval;
  lease.successor_host = tag_of(peer, context);
  lease.successor_until =
      seconds_of(std::max(peer.record.joined, peer.record.beat_at) + age + left + 1s);
}

void forget_successor(LeaseRecord& lease) {
  lease.successor = {};
  lease.successor_host = {};
  lease.successor_deadline = lease.successor_until = 0;
  lease.awaits_release = lease.taken_back = false;
  lease.is_name_only = lease.was_free_when_named = lease.is_asked_for = false;
}

// A source that goes on in the same tenure may not tell us, so this ends its targets' pairs.
void cancel_successor(LeaseRecord& lease, const LeaseContext& context) {
  lease.handoffs += lease.awaits_release && context.registry.is_answering(lease.writer);
  forget_successor(lease);
}

}  // namespace atsfs
