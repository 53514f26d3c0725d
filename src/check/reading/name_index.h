// Every name bucket as one read found it, and the rule by which a lookup would use them.
// Also the lock records, which lie among them.
#pragma once

#include <map>
#include <vector>

#include "check/reading/catalog.h"
#include "layout/bucket.h"
#include "layout/locks.h"

namespace atsfs::check {

struct NameIndex {
  static Task<Result<NameIndex>> read(const Reader& reader);

  struct Search {
    std::vector<NameEntry> entries;
    bool met_damage = false;
    uint64_t evidence = 0;  // differs between two reads if a bucket on the way changed
  };
  Search search(const Geometry& geometry, FileId directory, NameHash hash) const;

  std::map<Sector, Found<BucketRecord>> buckets;  // those that are not unused
  std::map<Sector, Found<LockRecord>> locks;      // those of them that only count as empty buckets
};

}  // namespace atsfs::check
