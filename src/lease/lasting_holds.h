// What the lock record keeps for guests that have no lease: a snapshot beneath an overlay, and any
// file of a guest that has yet to run. A guest outlives its daemon and a fence, so these shared
// locks, unlike all others, can outlast the life that took them.
//
//   That life has ended, and its host             A snapshot   An arrival's file
//   has just joined again                         is kept      is kept
//   was taken over, and is not back               is kept      is free, as if it had had a lease
//   has had time to lock it anew                  is free      is free
//   has unmounted, or has been forgotten          is free      is free
#pragma once

#include <map>

#include "layout/locks.h"
#include "lease/context.h"
#include "lease/token.h"

namespace atsfs {

// No snapshot has these epochs. The first is for a guest that has arrived and
// has yet to run, or has let go of a socket's image and may go on.
inline constexpr ByteRange arrival_byte = snapshot_byte(UINT32_MAX);
// Beside the guest that holds the file, its host has another that could be migrated with it.
inline constexpr ByteRange second_guest_byte = snapshot_byte(UINT32_MAX - 1);

// Its guest brings memory, with a ticket or without, and has had no lease of the file yet.
bool is_arriving(const Token& token);

// Whose the lives in a lock record were. Once a slot is reused, the table of former hosts says.
class EndedLives {
 public:
  explicit EndedLives(const Registry& registry) : registry_(registry) {}

  // For those that may have such a lock. Until then a life whose slot is reused keeps them all.
  Task<Status> look_up(HostSession& session, LockRecord record);
  std::string name_of(Incarnation life) const;  // empty if it is not known
  // Whether a lock of a life that has ended still counts.
  bool outlasts(LockedRange lock, Incarnation ended) const;

 private:
  const SlotRecord* record_of(Incarnation life) const;

  const Registry& registry_;
  // Nothing for one that was not taken over, which goes by its slot's present life.
  std::map<Incarnation, std::optional<SlotRecord>> displaced_;
};

// The name of a host that has one of those two bytes, but for `except`; empty if none has. It waits
// a little, for the end of a guest that its daemon has yet to show.
Task<Result<std::string>> find_host_with(ByteRange byte, LeaseContext& context, FileId file,
                                         Incarnation except = {});

}  // namespace atsfs
