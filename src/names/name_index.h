// Finding and locking names in the buckets of layout/bucket.h.
//
// Invariants:
// - An inode gains or loses a name only while that name is locked.
// - Before a file gains a name, the entry shows it as `incoming`.
// - Unlocking believes only the inodes, so it finishes or undoes a dead host's half-done change.
#pragma once

#include <set>

#include "image/lease.h"
#include "layout/bucket.h"

namespace atsfs {

struct Name {
  FileId directory;
  NameHash hash;

  auto operator<=>(const Name&) const = default;
};

struct Named {
  FileId id;
  InodeRecord inode;
};

class NameIndex {
 public:
  explicit NameIndex(ImageContext& context);

  Name name_of(FileId directory, std::string_view text) const;

  // Takes no lock. Nothing if the name is free.
  Task<Result<std::optional<Named>>> resolve(Name name);
  Task<Result<std::optional<Named>>> resolve(FileId directory, NameEntry entry);
  Task<Result<std::vector<NameEntry>>> entries(FileId directory);

  // Returns the entry. Every successful lock must be followed by an unlock.
  Task<Result<NameEntry>> lock(Name name, FileIndex incoming = {});
  Task<Status> unlock(Name name);

 private:
  struct Located {
    std::unique_ptr<Claim<BucketRecord>> bucket;
    bool is_own = true;  // the directory's own bucket, and not one of the shared table
    BucketRecord record;

    NameEntry* find(NameHash hash);
  };

  Task<Result<Located>> locate(Name name);
  Task<Result<std::optional<Named>>> read_if_named(Name name, uint16_t file);
  Task<Result<NameEntry>> lock_on_disk(Name name, FileIndex incoming);
  Task<Status> settle(Name name);
  void end_lock(Name name, std::optional<Error> failure);
  Task<> unlock_later(Name name);
  Task<Result<uint16_t>> choose_winner(Name name, NameEntry entry);

  ImageContext& context_;
  Session& session_;
  std::set<Name> locked_here_, left_locked_;
  Signal unlocked_;
};

}  // namespace atsfs
