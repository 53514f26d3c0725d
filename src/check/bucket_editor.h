// Puts names into buckets where a lookup will find them, for tools that have a volume to
// themselves.
#pragma once

#include <map>

#include "layout/bucket.h"

namespace atsfs::check {

struct BucketEditor {
  // Code::no_space if the name's shared bucket is full.
  Status add(FileId directory, std::string_view name, FileIndex file);

  const Geometry& geometry;
  std::map<Sector, BucketRecord> buckets;
};

}  // namespace atsfs::check
