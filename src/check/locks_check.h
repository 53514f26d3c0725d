// Whether the lock records say anything impossible.
#pragma once

#include "check/findings.h"
#include "check/reading/name_index.h"
#include "check/reading/registry.h"

namespace atsfs::check {

// `registry` was read after `names`, so it knows every incarnation that a record can name.
void check_locks(const Geometry& geometry, const Catalog& catalog, const NameIndex& names,
                 const Registry& registry, Findings& findings);

}  // namespace atsfs::check
