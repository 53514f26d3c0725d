// What the kernel's scheduler has counted.
#pragma once

#include "base/units.h"

namespace atsfs {

struct RunQueueCounts {
  Duration waited{};  // ready to run, with no processor
  int64_t time_slices = 0;
};

// Of the calling thread. All 0 if the kernel does not count them.
RunQueueCounts run_queue_counts();

}  // namespace atsfs
