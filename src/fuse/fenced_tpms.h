// An swtpm whose state is a directory saves by a new file and a rename, which no fence would stop.
// But it keeps a lock file open, and that shows that it is from before a takeover.
#pragma once

#include "fuse/request.h"

namespace atsfs::fuse {

Status refuse_a_fenced_tpm(const Request& request);

}  // namespace atsfs::fuse
