// Tells the Backlog which requests wait for something other than the array. The core calls it.
#pragma once

#include <linux/fuse.h>

#include "fuse/open_files.h"

namespace atsfs::fuse {

bool is_held_up(const OpenFiles& files, FileId id);
// For a party that is over its share. A read or write that would not be held up is always served.
bool may_refuse(OpenFiles& files, const fuse_in_header& request);

}  // namespace atsfs::fuse
