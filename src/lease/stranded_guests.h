// A guest that lost its image with its host's lease may still live, and QEMU will migrate it with
// no call that we could fail. Its target looks like any other. So the lease lists the hosts on
// which one may have been stranded, and each host's slot says whether it has any. No I/O.
//
// Invariants:
// - A host is listed by the very write that ends its hold, so before anybody else changes the file.
// - It is struck off only on its own word, or the operator's, or for want of room. Any claim does
//   that, and so do a holder and a sweep, since that word is lost when its host goes away again.
// - A host that lists itself has already said in its slot that it has such a guest.
// - Each life does so for every stopped guest, since a repair, a rollback or the time before the
//   feature may have left it off.
// - It also does for each `left_over` guest. Those come of any failed migration, whose next attempt
//   must work, so they stand in the way only while nobody holds the file, and push nobody out.
#pragma once

#include <optional>

#include "cluster/registry.h"
#include "layout/file.h"
#include "lease/guests_hold.h"

namespace atsfs {

// Long enough for a host to count its guests again, and to say so.
constexpr Duration wait_for_a_guests_end = 5s, look_for_a_guests_end = 200ms;

struct StrandedGuest {
  HostTag host;
  bool is_mounted = false;  // that host is, and has a stopped guest or has yet to say
};

// For Bulletin::stopped_on.
constexpr uint32_t bit_of_file(FileId file) { return 1u << file.index.value % 32; }

void strand_guest(LeaseRecord& lease);  // the last holder's
void strand_guest(LeaseRecord& lease, Hold hold);
void strand_guest(LeaseRecord& lease, HostTag host, GuestsHold guest);
bool says_it_has_no_stopped_guest(HostTag host, const Registry& registry, const Geometry& geometry);
// Leaves the lease as a tidier would that had replaced its writer and ended.
void abandon(LeaseRecord& lease);
// For the rest, the slots must have been read after the record.
// The next claim would list an ended writer. If its host has no stopped guest, this abandons the
// lease. True if it has.
bool forget_ended_writer(LeaseRecord& lease, const Registry& registry, const Geometry& geometry);
void forget_ended_guests(LeaseRecord& lease, FileId file, const Registry& registry,
                         const Geometry& geometry);
// Any that may live, whether it is listed yet or not.
std::optional<StrandedGuest> find_lost_guest(LeaseRecord lease, FileId file,
                                             const Registry& registry, const Geometry& geometry);
// One whose host has said that it lives, or that one on a file with the same bit does.
std::optional<HostTag> find_living_guest(const LeaseRecord& lease, FileId file,
                                         const Registry& registry, const Geometry& geometry);
// One whose image another has held since. Of several, one whose host is mounted. `is_held` is
// whether a live host holds it.
std::optional<StrandedGuest> find_stale_guest(const LeaseRecord& lease, FileId file, bool is_held,
                                              const Registry& registry, const Geometry& geometry);

}  // namespace atsfs
