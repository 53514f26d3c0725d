#include "lease/stranded_guests.h"

#include "lease/lease_rules.h"

namespace atsfs {
namespace {

// Nothing if its host says that it has no stopped guest on that file.
std::optional<StrandedGuest> ask_slots(HostTag host, FileId file, const Registry& registry,
                                       const Geometry& geometry) {
  for (const Peer& peer : registry.peers()) {
    if (!peer.is_live() || tag_of_host(geometry, peer.record.name) != host) continue;
    const Bulletin& bulletin = peer.record.bulletin;
    if (bulletin.has_counted_guests && !(bulletin.stopped_on & bit_of_file(file)))
      return std::nullopt;
    return StrandedGuest{.host = host, .is_mounted = true};
  }
  return StrandedGuest{host};
}

}  // namespace

void strand_guest(LeaseRecord& lease) {
  strand_guest(lease, {lease.last_holder, lease.last_held_in});
}

void strand_guest(LeaseRecord& lease, Hold hold) {
  // A host's earliest guest is its stalest.
  if (const auto own = std::ranges::find(lease.stranded, hold.host, &Hold::host);
      own != lease.stranded.end()) {
    own->tenure = std::min(own->tenure, hold.tenure);
    return;
  }
  Hold& least = *std::ranges::min_element(lease.stranded, {}, [](Hold listed) {
    return std::tuple(listed != Hold{}, listed.tenure != left_over, listed.tenure);
  });
  if (hold.tenure != left_over || least == Hold{} || least.tenure == left_over) least = hold;
}

void strand_guest(LeaseRecord& lease, HostTag host, GuestsHold guest) {
  if (guest.known == left_over) return strand_guest(lease, {host, left_over});
  const bool has_gone_back =
      guest.known > lease.tenure ||
      (guest.is_writer && lease.last_holder != host && lease.last_held_in <= guest.known);
  // The source of a left-over target may have written on in the very hold that it knows of.
  const bool was_left_over =
      !guest.is_writer && std::ranges::count(lease.stranded, Hold{host, left_over}) > 0;
  if (has_gone_back || was_left_over) return strand_guest(lease, {host, {}});
  const bool was_the_last =
      guest.is_writer && lease.last_holder == host && lease.earlier_hold.tenure <= guest.known &&
      (guest.own == Tenure{} || !lease.carried_on.is_anothers(lease.last_held_in, guest.own));
  strand_guest(lease, {host, was_the_last ? lease.last_held_in : guest.known});
}

void abandon(LeaseRecord& lease) {
  lease.background = lease.is_abandoned = true;
  lease.is_locked = false;
}

bool says_it_has_no_stopped_guest(HostTag host, const Registry& registry,
                                  const Geometry& geometry) {
  return std::ranges::any_of(registry.peers(), [&](const Peer& peer) {
    const Bulletin& bulletin = peer.record.bulletin;
    return peer.is_live() && bulletin.has_counted_guests && bulletin.stopped_on == 0 &&
           tag_of_host(geometry, peer.record.name) == host;
  });
}

bool forget_ended_writer(LeaseRecord& lease, const Registry& registry, const Geometry& geometry) {
  if (!lease.writer || lease.background || !registry.has_ended(lease.writer) ||
      !says_it_has_no_stopped_guest(lease.last_holder, registry, geometry)) {
    return false;
  }
  abandon(lease);
  return true;
}

void forget_ended_guests(LeaseRecord& lease, FileId file, const Registry& registry,
                         const Geometry& geometry) {
  for (Hold& hold : lease.stranded) {
    if (hold != Hold{} && !ask_slots(hold.host, file, registry, geometry)) hold = {};
  }
}

std::optional<HostTag> find_living_guest(const LeaseRecord& lease, FileId file,
                                         const Registry& registry, const Geometry& geometry) {
  if (!lease.has_stranded_guests()) return std::nullopt;
  for (const Peer& peer : registry.peers()) {
    if (!peer.is_live() || !(peer.record.bulletin.stopped_on & bit_of_file(file))) continue;
    const HostTag host = tag_of_host(geometry, peer.record.name);
    if (std::ranges::count(lease.stranded, host, &Hold::host) > 0) return host;
  }
  return std::nullopt;
}

std::optional<StrandedGuest> find_lost_guest(LeaseRecord lease, FileId file,
                                             const Registry& registry, const Geometry& geometry) {
  if (lease.writer && !lease.background && registry.has_ended(lease.writer)) strand_guest(lease);
  for (const Hold& hold : lease.stranded) {
    if (hold == Hold{}) continue;
    if (const auto guest = ask_slots(hold.host, file, registry, geometry)) return guest;
  }
  return std::nullopt;
}

std::optional<StrandedGuest> find_stale_guest(const LeaseRecord& lease, FileId file, bool is_held,
                                              const Registry& registry, const Geometry& geometry) {
  std::optional<StrandedGuest> found;
  for (const Hold& hold : lease.stranded) {
    const bool is_stale = hold.tenure == left_over
                              ? !is_held
                              : lease.carried_on.is_anothers(lease.last_held_in, hold.tenure);
    if (hold == Hold{} || !is_stale) continue;
    const std::optional<StrandedGuest> guest = ask_slots(hold.host, file, registry, geometry);
    if (guest && (!found || guest->is_mounted > found->is_mounted)) found = guest;
  }
  return found;
}

}  // namespace atsfs
