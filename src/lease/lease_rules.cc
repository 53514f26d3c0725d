#include "lease/lease_rules.h"

#include "base/hooks.h"
#include "layout/bucket.h"
#include "lease/live_tickets.h"
#include "lease/successor.h"
#include "lease/ticket_rule.h"

namespace atsfs {
namespace {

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

bool is_kept_for_successor(const LeaseRecord& lease, Purpose purpose, const LeaseContext& context,
                           const Claimant& claimant) {
  const Incarnation successor = successor_of(lease, context);
  if (!successor || successor == context.session.self()) return false;
  // The name is older than the latest hold, whose guest may have gone to any host.
  const bool is_a_later_target =
      lease.is_name_only && lease.taken_back && claimant.bid &&
      is_of_the_latest_hold(claimant.bid->as_shown_to(lease).credential, lease);
  if (is_a_later_target) return false;
  // QEMU may close its disk at the switchover, and goes on by itself if that fails.
  const bool has_had_it = claimant.age == Claimant::Age::old ||
                          (claimant.bid && claimant.bid->guest.credential.names_a_hold());
  const bool goes_on = lease.is_name_only && has_had_it && guard("source_goes_on_without_a_lock");
  return lease.last_holder != context.host ||
         (purpose != Purpose::lock && !lease.taken_back && !goes_on);
}

// Only if no live writer is in the way.
Obstacle name_in(const LeaseRecord& lease, const LeaseContext& context) {
  return {successor_of(lease, context), "about to take", is_unreleased(lease)};
}

}  // namespace

GuestState Bid::as_shown_to(const LeaseRecord& lease) const {
  GuestState shown = guest;
  const bool is_outdated = lease.ticket == live_form(guest.credential.ticket);
  if (guest.awaits_its_first_hold() && has_any_link(lease, links) && !is_outdated)
    shown.credential = guest.credential.replaced_by(Credential::of(lease.ticket));
  return shown;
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

bool is_being_written(const LeaseRecord& lease, const Registry& registry) {
  return !lease.background && !registry.has_ended(lease.writer);
}

bool is_unreleased(const LeaseRecord& lease) {
  return lease.is_abandoned || (lease.writer && !lease.background);
}

bool may_await_a_resume(const LeaseRecord& lease, const Registry& registry) {
  return lease.is_abandoned ||
         (lease.writer && !lease.background && !registry.is_answering(lease.writer));
}

bool is_kept_from_reader(const LeaseRecord& lease, const LeaseContext& context,
                         const Claimant& claimant) {
  const Incarnation successor = successor_of(lease, context);
  // A file that nobody was writing may be a backing image, and no release is to come.
  if (!successor || lease.was_free_when_named || claimant.is_being_woken) return false;
  const bool is_source = lease.last_holder == context.host;
  const bool is_a_tool = is_part_of_qemu(claimant.program) && !runs_a_guest(claimant.program);
  const bool is_a_stranger = (successor != context.session.self() && !is_source) ||
                             (is_a_tool && lease.is_name_only && !(is_source && lease.taken_back));
  return is_a_stranger && guard("name_keeps_readers_out");
}

bool may_have_arrived_unseen(const LeaseRecord& lease, const LeaseContext& context) {
  const Incarnation successor = successor_of(lease, context);
  return lease.is_name_only && lease.awaits_release && !lease.is_locked && !lease.taken_back &&
         successor && lease.writer != successor && !context.registry.has_ended(lease.writer) &&
         guard("name_is_not_replaced_under_its_guest");
}

bool may_be_about_to_hold(const LeaseRecord& lease, const LeaseContext& context) {
  return lease.is_name_only && !lease.was_free_when_named && !lease.is_locked &&
         !lease.taken_back && !is_unreleased(lease) && successor_of(lease, context);
}

std::optional<Obstacle> find_obstacle(const LeaseRecord& lease, Purpose purpose,
                                      const LeaseContext& context, const Claimant& claimant) {
  const Registry& registry = context.registry;
  const Incarnation self = context.session.self();
  if (is_kept_by_its_writer(lease, purpose, registry, self)) {
    return Obstacle{lease.writer, lease.background ? "tidying" : "writing"};
  }
  if (purpose == Purpose::read && is_kept_from_reader(lease, context, claimant))
    return name_in(lease, context);
  if (purpose == Purpose::read || purpose == Purpose::tidy) return std::nullopt;

  if (guard("readers_exclude_writer")) {
    if (auto reader = find_other_reader(lease, registry, self)) return reader;
  }
  const bool successor_comes_first =
      is_kept_for_successor(lease, purpose, context, claimant) && guard("successor_comes_first");
  if (successor_comes_first) return name_in(lease, context);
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
