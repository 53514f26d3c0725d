// What a reader with no lease has to wait for. A writer on another host may have fsynced what only
// its journal knows. That is published within a second, or when its stall ends, or by its takeover.
//
// A read is no need, so that takeover may be a stale window away. But QEMU reads the start of an
// image before it asks for the lease. So a silent writer holds up only reads of what it has
// changed.
#pragma once

#include "image/context.h"
#include "layout/file.h"
#include "layout/locks.h"

namespace atsfs {

bool may_have_unpublished_changes(ImageContext& context, const LeaseRecord& lease);

// Of what had been acknowledged before the wait, and for a map that is loaded after it.
enum class Published { all, what_is_wanted, not_yet };
// What to do when a silent writer has changed the wanted bytes. Only giving up leads to not_yet.
enum class IfSilent { give_up, wait };
Task<Result<Published>> wait_until_published(ImageContext& context, FileId file, ByteRange wanted,
                                             IfSilent if_silent);

}  // namespace atsfs
