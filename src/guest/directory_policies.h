// What a file inherits from the directories above it. An answer is at most two seconds old.
#pragma once

#include <map>
#include <vector>

#include "guest/total_limits.h"
#include "layout/caps.h"
#include "volume/volume.h"

namespace atsfs {

struct Quota {
  FileId directory;
  uint64_t bytes = 0;
};

struct Inherited {
  Caps caps;         // each from the nearest directory that has one
  Tenant tenant;     // the nearest that has a weight
  TotalLimit total;  // likewise
  std::vector<Quota> quotas;
  bool is_whole = true;        // or else a damaged directory may have more
  std::optional<Error> doubt;  // if that directory may be a tenant's: why nothing may grow
};

// What a file or a directory has of its own. 0 is none.
Task<Result<Caps>> read_caps(Volume& volume, FileId file, const char* xattr = caps_xattr);
Task<Result<uint64_t>> read_quota(Volume& volume, FileId directory);
Task<Result<uint32_t>> read_weight(Volume& volume, FileId directory);

class DirectoryPolicies {
 public:
  static constexpr Duration freshness = 2s;

  explicit DirectoryPolicies(Runtime& runtime) : runtime_(runtime) {}

  // A file with no name counts as lying in `made_in`.
  Task<Result<Inherited>> of(Volume& volume, FileId file, FileId made_in = root_directory);
  Task<Result<Inherited>> within(Volume& volume, FileId next);  // for any file in that directory
  void forget_all();
  void forget_old();

 private:
  struct Directory {
    Instant read_at;
    FileId parent;
    Caps caps, total;
    uint64_t quota = 0;
    uint32_t weight = 0;
    bool is_whole = true;
  };

  bool is_fresh(Instant read_at) const;
  Task<Result<bool>> has_any(Volume& volume);
  Task<> exchange_marks(Volume& volume, uint8_t seen);
  Task<Result<Directory>> read(Volume& volume, FileId directory);

  Runtime& runtime_;
  bool has_any_ = false;
  uint8_t marks_ = 0;  // of layout/policy_marks.h
  std::optional<Instant> had_none_at_;
  std::map<FileId, Directory> directories_;
};

}  // namespace atsfs
