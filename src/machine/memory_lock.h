// Keeps a daemon running while its machine is short of memory. One that is swapped out, or chosen
// by the OOM killer, stops all of the host's guests. So does one that is slow to die.
#pragma once

#include "base/result.h"

namespace atsfs {

// The program's code is read in now, since its disk may be stuck when a rare path first runs. All
// other memory stays once it has been used. Call it before there are threads.
Status lock_memory();
Status avoid_oom_killer();

// A dying process gives up its descriptors, and is reported dead, only after its address space has
// been torn down, which takes seconds if it has touched much of its guests' memory. Whoever leaves
// an address space last does that work. So this starts a process that shares ours, has none of our
// descriptors, and does nothing but exit after us. Call it before anything is opened.
// See journal/restart-pause.md.
Status free_memory_after_exit();

}  // namespace atsfs
