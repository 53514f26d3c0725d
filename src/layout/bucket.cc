#include "layout/bucket.h"

#include <xxhash.h>

#include <algorithm>

namespace atsfs {

bool BucketRecord::is_valid(const Geometry& geometry) const {
  return entries.size() <= bucket_capacity &&
         std::ranges::all_of(entries, [&](const NameEntry& entry) {
           return std::max({entry.directory, entry.file, entry.incoming}) < geometry.files &&
                  geometry.has_slot(entry.holder);
         });
}

NameHash hash_name(const Geometry& geometry, FileId directory, std::string_view name) {
  const uint64_t inode = directory.inode_number();
  uint64_t seed = XXH3_64bits_withSeed(&inode, sizeof inode, geometry.volume_id);
  return {XXH3_64bits_withSeed(name.data(), name.size(), seed)};
}

BucketWindow overflow_window(const Geometry& geometry, FileId directory) {
  // Wide enough for 32,000 names in one directory, and narrow enough to list with a 4 MiB read.
  uint32_t buckets = std::min(geometry.name_buckets(), 8192u);
  uint64_t starts = geometry.name_buckets() - buckets + 1;
  return {geometry.name_table + hash_name(geometry, directory, "").value % starts, buckets};
}

}  // namespace atsfs
