// A name's entry in its bucket is also the lock on it.
//
// Invariants:
// - An inode gains or loses a name only while that name is locked.
// - Before a file gains a name, the entry shows it as `incoming`.
// - Unlocking believes only the inodes, so it finishes or undoes a dead host's half-done change.
#pragma once

#include <map>

#include "claim/doubts.h"
#include "map/context.h"
#include "names/name_index.h"

namespace atsfs {

class NameLocks {
 public:
  NameLocks(ImageContext& context, NameIndex& index);

  // Background work does not need a silent holder. It gives up, since a request may be behind it.
  enum class For { request, background };

  // Returns the entry. Every successful lock must be followed by an unlock.
  // `earlier` may be of any age, since the lock's compare-and-write checks it.
  Task<Result<NameEntry>> lock(Name name, FileIndex incoming = {}, For purpose = For::request,
                               const Look* earlier = nullptr);
  // The incoming file has taken the name, so the unlock need not ask its inode.
  void note_commit(Name name, Named incoming);
  // After a failure it is tried again in the background.
  Task<Status> unlock(Name name);
  // Finishes what a dead host left half done to this name.
  Task<Status> settle(Name name, For purpose);
  bool is_locked_here(Name name) const { return locked_here_.contains(name); }

 private:
  // What the holder of a lock knows, and nobody else can change.
  struct Held {
    std::optional<NameIndex::Located> located;
    std::optional<Named> incoming;
  };

  Task<Result<NameEntry>> lock_on_disk(Name name, FileIndex incoming, For purpose, Look look);
  Task<Status> unlock_on_disk(Name name);
  Task<Status> unlock_if_left_locked(Name name);
  void end_lock(Name name, const Status& outcome);
  Task<Status> unlink_outranked(FileId file);

  ImageContext& context_;
  HostSession& session_;
  NameIndex& index_;
  std::map<Name, Held> locked_here_;
  Doubts<Name> doubts_;
  Signal unlocked_;
};

}  // namespace atsfs
