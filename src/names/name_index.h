// Finding names in the buckets of layout/bucket.h. An entry only says where to look: a file has a
// name if its inode says so. Nothing here writes, or takes a lock.
//
// What was found is remembered, but only to choose what the next Look reads at once.
#pragma once

#include "map/context.h"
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

  explicit NameIndex(ImageContext& context)
      : session_(context.session), sightings_(context.sightings) {}

  Name name_of(FileId directory, std::string_view text) const;

  Look new_look() const { return {session_, sightings_}; }
  // What resolving the name took last time. Returns the regular file that had it, if one did.
  std::optional<FileId> expect(Look& look, Name name) const;
  void expect_name_of(Look& look, FileId directory) const;

  Task<Result<Named>> lookup(FileId directory, std::string text);
  Task<Result<Named>> lookup(Look& look, FileId directory, std::string text);
  // Nothing if the name is free.
  Task<Result<std::optional<Named>>> resolve(Name name);
  Task<Result<std::optional<Named>>> resolve(Look& look, Name name);
  Task<Result<std::optional<Named>>> resolve(Look& look, FileId directory, NameEntry entry);
  Task<Result<std::vector<NameEntry>>> entries(FileId directory);

  Task<Result<Located>> locate(Look& look, Name name);
  Task<Result<std::optional<Named>>> read_if_named(Look& look, Name name, uint16_t file);

 private:
  struct Bearer {
    FileId id;
    FileKind kind;
  };

  HostSession& session_;
  Sightings& sightings_;
  Recent<Name, Bearer> bearers_{8192};
  Recent<FileId, Name> names_of_directories_{1024};
  Recent<FileId, bool> has_overflowed_{1024};
};

}  // namespace atsfs
