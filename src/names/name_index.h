// Finding names in the buckets of layout/bucket.h. An entry only says where to look: a file has a
// name if its inode says so. Nothing here writes, or takes a lock.
#pragma once

#include "claim/claim.h"
#include "lease/file_records.h"
#include "names/name_rules.h"

namespace atsfs {

// How often something that other hosts keep changing is tried again.
constexpr int max_name_attempts = 100;

inline Error name_is_contended() {
  return {Code::not_ready, "other hosts keep this name busy; try again"};
}

class NameIndex {
 public:
  // The bucket that has a name's entry, or where it would have to go.
  struct Located {
    std::unique_ptr<Claim<BucketRecord>> bucket;
    bool is_own = true;  // the directory's own bucket, and not one of the shared table
    BucketRecord record;

    NameEntry* find(NameHash hash);
  };

  explicit NameIndex(HostSession& session) : session_(session) {}

  Name name_of(FileId directory, std::string_view text) const;

  Task<Result<Named>> lookup(FileId directory, std::string text);
  // Nothing if the name is free.
  Task<Result<std::optional<Named>>> resolve(Name name);
  Task<Result<std::optional<Named>>> resolve(FileId directory, NameEntry entry);
  Task<Result<std::vector<NameEntry>>> entries(FileId directory);

  Task<Result<Located>> locate(Name name);
  Task<Result<std::optional<Named>>> read_if_named(Name name, uint16_t file);

 private:
  HostSession& session_;
};

}  // namespace atsfs
