// Who may take a lease, given its record and this host's copy of the slots. No I/O.
//
// The slots must have been read after the record, or a live host could pass for an ended one.
#pragma once

#include <optional>

#include "cluster/registry.h"
#include "layout/file.h"
#include "lease/program.h"

namespace atsfs {

enum class Purpose {
  read,    // with other readers; all the rest make a writer
  write,   // a change needs it
  lock,    // asked for outright, so the host that handed it off may take it back
  remove,  // to delete the file, even if its map is damaged
  tidy,    // in the background
};

// What a change knows of its handle, for a migration with no locks.
struct Claimant {
  // Whether this host has had the writer lease while it was open. A migration's target is fresh,
  // and a source that goes on after a failed migration is old.
  enum class Age { unknown, fresh, old } age = Age::unknown;
  std::optional<uint32_t> handoffs_at_open;  // if it is open for writing
  bool is_too_late = false;                  // for the last of those
  Program program = Program::unknown;
  bool is_being_woken = false;                    // it takes back what it had
  Tenure arrived_during;                          // if it may be a guest that has yet to run
  std::optional<uint32_t> harmless_cancellation;  // as its Token says

  // An open is not yet open for writing as it truncates, and no guest's does that.
  bool may_be_a_new_guest() const { return age == Age::fresh && handoffs_at_open; }
};

struct Obstacle {
  Incarnation host;
  const char* doing;  // for a message
  bool is_a_dead_sources_name = false;
};

// The last cancellation after which the file may have been written in the same tenure. A guest
// whose host has no lease leaves that in `cancelled_for`, plus one; a tag is far above any count.
uint32_t writers_cancellation(const LeaseRecord& lease);

HostTag tag_of_host(const Geometry& geometry, std::string_view name);
std::string name_of(const Registry& registry, const Geometry& geometry, HostTag host);

// A handoff has named one, and the name has not lapsed.
bool has_successor(const LeaseRecord& lease, const Registry& registry);
// A descriptor that is opened now is not the target that the name was given for.
bool is_too_late_to_arrive(const LeaseRecord& lease, const Registry& registry, Incarnation self,
                           Duration beat_interval);
// The handoff that the claimant's change shows to be over, or 0.
uint32_t arrival_of(const LeaseRecord& lease, Incarnation self, Claimant claimant);
// Its writer's host is silent or has been taken over, so a guest may wait for a resume there.
bool may_await_a_resume(const LeaseRecord& lease, const Registry& registry);
// The guest that is being migrated, which has not written to this disk before.
bool is_late_source(const LeaseRecord& lease, const Registry& registry, Incarnation self,
                    Claimant claimant);
// A reader's lease would cost a migration its guest, between the release and the claim.
bool is_kept_from_reader(const LeaseRecord& lease, const Registry& registry, Incarnation self,
                         HostTag host, Claimant claimant);
// The guest may run on the named host already, and another name would shut it out.
bool may_have_arrived_unseen(const LeaseRecord& lease, const Registry& registry);
// Its hold is that of the last holder's guest, as a migration's target must see it.
bool is_the_same_guests(const LeaseRecord& lease, Incarnation self, HostTag host,
                        Claimant claimant);
// Its change makes the writer let go.
bool may_ask_for(const LeaseRecord& lease, const Registry& registry, Incarnation self,
                 Claimant claimant);
std::optional<Obstacle> find_obstacle(const LeaseRecord& lease, Purpose purpose,
                                      const Registry& registry, Incarnation self, HostTag host,
                                      Claimant claimant);
std::optional<Obstacle> find_other_reader(const LeaseRecord& lease, const Registry& registry,
                                          Incarnation self);

}  // namespace atsfs
