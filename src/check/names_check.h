// Whether every linked file can be found by its name, alone, in a tree that leads to the root.
#pragma once

#include "check/findings.h"
#include "check/reading/name_index.h"

namespace atsfs::check {

// `names` was read after `catalog`. So if an inode is the same in two looks, the first look's
// buckets were read while it held, and must show its name and no other.
void check_names(const Geometry& geometry, const Catalog& catalog, const NameIndex& names,
                 Findings& findings);

}  // namespace atsfs::check
