// Puts names into buckets where a lookup will find them, for tools that have a volume to
// themselves.
#pragma once

#include <map>

#include "layout/bucket.h"

namespace atsfs::check {

struct BucketEditor {
  // Code::no_space if the name's shared bucket is full.
  Status add(FileId directory, std::string_view name, FileIndex file);

  // Whether a lookup of that name would come to the bucket at `address`.
  bool is_searched(Sector address, FileId directory, NameHash hash) const;

  const Geometry& geometry;
  std::map<Sector, BucketRecord> buckets;
};

}  // namespace atsfs::check
