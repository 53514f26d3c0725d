// What one host adds to the drafts of a page, before it answers the call.
#pragma once

#include "cluster/registry.h"
#include "mend/drafts.h"
#include "mend/recollection.h"

namespace atsfs::mend {

// Its claims, and its copies of inodes and slots. It puts back a region that it owns by itself: a
// draft could outlive it, and would then lack the records that its replay had skipped.
Task<Status> testify(HostSession& session, const Registry& registry,
                     const Recollection& recollection, Drafts& drafts);

}  // namespace atsfs::mend
