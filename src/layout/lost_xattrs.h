// What takes the place of a record of extended attributes that has been destroyed.
#pragma once

#include "layout/file.h"

namespace atsfs {

// It is empty, but for the marks of policy.h that belong at `address`. Nobody knows whether they
// were set, and without them no host would look for a quota, or keep space for writes.
XattrRecord in_place_of_lost_xattrs(const Geometry& geometry, Sector address);

}  // namespace atsfs
