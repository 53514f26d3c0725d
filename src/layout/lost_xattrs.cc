#include "layout/lost_xattrs.h"

#include "layout/policy.h"

namespace atsfs {

XattrRecord in_place_of_lost_xattrs(const Geometry& geometry, Sector address) {
  XattrRecord record;
  for (const char* mark : {policies_xattr, snapshots_xattr}) {
    if (address != xattr_address(geometry, root_directory.index, mark)) continue;
    record.generation = root_directory.generation;
    record.xattrs.push_back({mark, "1"});
  }
  return record;
}

}  // namespace atsfs
