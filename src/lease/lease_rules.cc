#include "lease/lease_rules.h"

#include "base/hooks.h"
#include "layout/bucket.h"

namespace atsfs {
namespace {

// Beyond the name's minute. A target opens its disks as it starts, however long the copying takes.
constexpr Duration wait_for_target = 9min;

bool may_be_the_target(const LeaseRecord& lease, Claimant claimant) {
  if (!claimant.may_be_a_new_guest()) return false;
  const bool is_left_behind = *claimant.handoffs_at_open < lease.last_arrival &&
                              guard("source_that_was_left_behind_does_not_ask");
  const bool is_too_late = claimant.is_too_late && *claimant.handoffs_at_open == lease.handoffs &&
                           guard("forgotten_name_lapses");
  const bool is_left_over =
      (claimant.arrived_during != Tenure{} &&
       lease.carried_on.is_anothers(lease.last_held_in, claimant.arrived_during)) ||
      claimant.harmless_cancellation.value_or(UINT32_MAX) < lease.last_cancellation;
  return !is_left_behind && !is_too_late && !is_left_over;
}

bool is_kept_by_its_writer(const LeaseRecord& lease, Purpose purpose, const Registry& registry,
                           Incarnation self) {
  const bool has_other_writer = lease.writer != self && !registry.has_ended(lease.writer);
  // Tidying changes no content, so it and reading can overlap.
  const bool may_overlap = purpose == Purpose::read && lease.background;
  return has_other_writer && !may_overlap && guard("lease_has_one_writer");
}

bool may_be_reading(const LeaseRecord& lease, const Peer& peer) {
  const uint8_t mark = lease.readers[peer.slot.value];
  if (mark == reader_mark(peer.record.number) && !peer.record.is_reusable()) return true;
  // A slot that we could not read may hold a later life than our copy shows.
  return mark != 0 && !peer.intact && guard("unreadable_slot_may_be_a_reader");
}

bool is_kept_for_successor(const LeaseRecord& lease, Purpose purpose, const Registry& registry,
                           Incarnation self, HostTag host, Claimant claimant) {
  if (lease.successor == self || !has_successor(lease, registry)) return false;
  // QEMU may close its disk at the switchover, and goes on by itself if that fails.
  const bool goes_on = lease.is_name_only && claimant.age == Claimant::Age::old &&
                       guard("source_goes_on_without_a_lock");
  return lease.last_holder != host || (purpose != Purpose::lock && !lease.taken_back && !goes_on);
}

// Only if no live writer is in the way.
Obstacle name_in(const LeaseRecord& lease) {
  return {lease.successor, "about to take",
          lease.is_abandoned || (lease.writer && !lease.background)};
}

}  // namespace

uint32_t writers_cancellation(const LeaseRecord& lease) {
  return std::min(lease.last_cancellation, lease.cancelled_for.value - 1);
}

HostTag tag_of_host(const Geometry& geometry, std::string_view name) {
  return {uint32_t(hash_name(geometry, {}, name).value)};
}

std::string name_of(const Registry& registry, const Geometry& geometry, HostTag host) {
  for (const Peer& peer : registry.peers()) {
    if (tag_of_host(geometry, peer.record.name) == host) return peer.record.name;
  }
  return "a host that is no longer mounted";
}

bool has_successor(const LeaseRecord& lease, const Registry& registry) {
  if (registry.has_ended(lease.successor)) return false;
  return lease.awaits_release ||
         registry.peer(lease.successor.slot).record.beats < lease.successor_deadline;
}

bool is_too_late_to_arrive(const LeaseRecord& lease, const Registry& registry, Incarnation self,
                           Duration beat_interval) {
  return lease.successor == self && registry.peer(self.slot).record.beats >=
                                        lease.successor_deadline + wait_for_target / beat_interval;
}

// An earlier handoff's target may first write when it is the source of this one.
uint32_t arrival_of(const LeaseRecord& lease, Incarnation self, Claimant claimant) {
  if (!lease.is_name_only || !may_be_the_target(lease, claimant)) return 0;
  return lease.successor == self ? lease.handoffs
                                 : std::min(lease.handoffs, *claimant.handoffs_at_open);
}

bool may_await_a_resume(const LeaseRecord& lease, const Registry& registry) {
  return lease.is_abandoned ||
         (lease.writer && !lease.background && !registry.is_answering(lease.writer));
}

bool is_late_source(const LeaseRecord& lease, const Registry& registry, Incarnation self,
                    Claimant claimant) {
  if (!lease.awaits_source || lease.successor == self || registry.has_ended(lease.successor))
    return false;
  return claimant.handoffs_at_open && *claimant.handoffs_at_open != lease.handoffs &&
         guard("source_may_write_after_the_name");
}

bool is_kept_from_reader(const LeaseRecord& lease, const Registry& registry, Incarnation self,
                         HostTag host, Claimant claimant) {
  // A file that nobody was writing may be a backing image, and no release is to come.
  if (!has_successor(lease, registry) || lease.awaits_source || claimant.is_being_woken)
    return false;
  const bool is_source = lease.last_holder == host;
  const bool is_a_tool = is_part_of_qemu(claimant.program) && !runs_a_guest(claimant.program);
  const bool is_a_stranger = (lease.successor != self && !is_source) ||
                             (is_a_tool && lease.is_name_only && !(is_source && lease.taken_back));
  return is_a_stranger && guard("name_keeps_readers_out");
}

bool may_have_arrived_unseen(const LeaseRecord& lease, const Registry& registry) {
  return lease.is_name_only && lease.awaits_release && !lease.is_locked &&
         lease.writer != lease.successor && !registry.has_ended(lease.writer) &&
         !registry.has_ended(lease.successor) && guard("name_is_not_replaced_under_its_guest");
}

// The last migration's target may first write when the next one's has started.
bool is_the_same_guests(const LeaseRecord& lease, Incarnation self, HostTag host,
                        Claimant claimant) {
  if (claimant.is_being_woken) return lease.last_holder == host;
  return claimant.arrived_during == lease.last_held_in && may_be_the_target(lease, claimant) &&
         *claimant.handoffs_at_open < lease.handoffs && lease.successor && lease.successor != self;
}

bool may_ask_for(const LeaseRecord& lease, const Registry& registry, Incarnation self,
                 Claimant claimant) {
  const bool is_named = lease.successor == self && has_successor(lease, registry);
  const bool is_incoming =
      claimant.program == Program::incoming_guest || !guard("only_an_incoming_guest_asks");
  return is_named && is_incoming && may_be_the_target(lease, claimant) && lease.writer != self &&
         !registry.has_ended(lease.writer) && !lease.background && !lease.is_locked;
}

std::optional<Obstacle> find_obstacle(const LeaseRecord& lease, Purpose purpose,
                                      const Registry& registry, Incarnation self, HostTag host,
                                      Claimant claimant) {
  if (is_kept_by_its_writer(lease, purpose, registry, self)) {
    return Obstacle{lease.writer, lease.background ? "tidying" : "writing"};
  }
  if (purpose == Purpose::read && is_kept_from_reader(lease, registry, self, host, claimant))
    return name_in(lease);
  if (purpose == Purpose::read || purpose == Purpose::tidy) return std::nullopt;

  if (guard("readers_exclude_writer")) {
    if (auto reader = find_other_reader(lease, registry, self)) return reader;
  }
  const bool successor_comes_first =
      is_kept_for_successor(lease, purpose, registry, self, host, claimant) &&
      !is_late_source(lease, registry, self, claimant) && guard("successor_comes_first");
  if (successor_comes_first) return name_in(lease);
  return std::nullopt;
}

std::optional<Obstacle> find_other_reader(const LeaseRecord& lease, const Registry& registry,
                                          Incarnation self) {
  std::optional<Obstacle> found;
  for (const Peer& peer : registry.peers()) {
    if (peer.slot.value >= max_host_slots || peer.slot == self.slot) continue;
    if (!may_be_reading(lease, peer)) continue;
    found = Obstacle{peer.incarnation(), "reading"};
    // While that one is in the way, the takeover of a silent one would gain nothing.
    const bool ends_the_search =
        registry.is_answering(found->host) || !guard("live_reader_is_met_first");
    if (ends_the_search) break;
  }
  return found;
}

}  // namespace atsfs
