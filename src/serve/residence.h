// Keeps a daemon running while its machine is short of memory. One that is swapped out, or chosen
// by the OOM killer, stops all of the host's guests.
#pragma once

#include "base/result.h"

namespace atsfs {

// The program's code is read in now, since its disk may be stuck when a rare path first runs. All
// other memory stays once it has been used. Call it before there are threads.
Status lock_memory();
Status avoid_oom_killer();

}  // namespace atsfs
