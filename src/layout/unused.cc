#include "layout/unused.h"

#include "layout/bucket.h"
#include "layout/file.h"

namespace atsfs {

std::array<Extent, 4> tables_of_files(const Geometry& geometry) {
  return {{{geometry.file_table, 2 * uint64_t(geometry.files)},
           {geometry.directory_table, geometry.files},
           {geometry.name_table, geometry.name_buckets()},
           {geometry.xattr_table, uint64_t(geometry.files) * xattr_sectors_per_file}}};
}

void encode_unused(const Geometry& geometry, Sector address, std::span<uint8_t> bytes) {
  auto put = [&](const auto& record) { encode(record, geometry, address, {}, bytes); };
  if (address >= geometry.xattr_table) return put(XattrRecord{});
  if (address >= geometry.directory_table) return put(BucketRecord{});
  ATSFS_ASSERT(address >= geometry.file_table && address < geometry.root_table);
  if ((address - geometry.file_table) % 2 == 0) return put(LeaseRecord{});
  put(InodeRecord{});
}

}  // namespace atsfs
