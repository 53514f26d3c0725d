// Which host may take a lease, given its record and this host's copy of the slots. No I/O.
// ticket_rule.h says which guest may.
//
// The slots must have been read after the record, or a live host could pass for an ended one.
#pragma once

#include <optional>

#include "lease/context.h"

namespace atsfs {

enum class Purpose {
  read,    // with other readers; all the rest make a writer
  write,   // a change needs it
  lock,    // asked for outright, so the host that handed it off may take it back
  remove,  // to delete the file, even if its map is damaged
  tidy,    // in the background
};

// A guest's wish to begin a hold. It refers to what may change while that waits.
struct Bid {
  const GuestState& guest;
  const std::vector<LinkHash>& links;  // that it has had

  // With the lease's ticket, if a link leads to that.
  GuestState as_shown_to(const LeaseRecord& lease) const;
};

// What a claim knows of its handle.
struct Claimant {
  // Whether this host has had the writer lease while it was open. A migration's target is fresh,
  // and a source that goes on after a failed migration is old.
  enum class Age { unknown, fresh, old } age = Age::unknown;
  bool is_open_for_writing = false;
  Program program = Program::unknown;
  bool is_being_woken = false;  // it takes back what it had
  Ticket kept;                  // likewise
  bool is_hurried = false;      // it waits for no holder, and asks none to let go
  const Bid* bid = nullptr;

  // What an earlier attempt has asked for: see Lease::Attempt.
  bool has_checked_the_name = false;
  struct Written {
    Tenure in, when_last_held_in;
  };
  std::optional<Written> written;

  // An open is not yet open for writing as it truncates, and no guest's does that.
  bool may_be_a_new_guest() const { return age == Age::fresh && is_open_for_writing; }
};

struct Obstacle {
  Incarnation host;
  const char* doing;  // for a message
  bool is_a_dead_sources_name = false;
};

HostTag tag_of_host(const Geometry& geometry, std::string_view name);
std::string name_of(const Registry& registry, const Geometry& geometry, HostTag host);

// In the foreground, by an incarnation that has not ended.
bool is_being_written(const LeaseRecord& lease, const Registry& registry);
// No release has followed the last hold. It may be going on.
bool is_unreleased(const LeaseRecord& lease);
// Its writer's host is silent or has been taken over, so a guest may wait for a resume there.
bool may_await_a_resume(const LeaseRecord& lease, const Registry& registry);
// A reader's lease would cost a migration its guest, between the release and the claim.
bool is_kept_from_reader(const LeaseRecord& lease, const LeaseContext& context,
                         const Claimant& claimant);
// The guest may run on the named host already, and another name would shut it out.
bool may_have_arrived_unseen(const LeaseRecord& lease, const LeaseContext& context);
// Likewise, but its source has just ended, so its host is about to begin its hold.
bool may_be_about_to_hold(const LeaseRecord& lease, const LeaseContext& context);
std::optional<Obstacle> find_obstacle(const LeaseRecord& lease, Purpose purpose,
                                      const LeaseContext& context, const Claimant& claimant);
std::optional<Obstacle> find_other_reader(const LeaseRecord& lease, const Registry& registry,
                                          Incarnation self);

}  // namespace atsfs
