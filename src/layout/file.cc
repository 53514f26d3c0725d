#include "layout/file.h"

#include <xxhash.h>

namespace atsfs {

Sector xattr_address(const Geometry& geometry, FileIndex file, std::string_view name) {
  return geometry.xattrs(file) + XXH3_64bits(name.data(), name.size()) % xattr_sectors_per_file;
}

}  // namespace atsfs
