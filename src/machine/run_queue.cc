#include "machine/run_queue.h"

#include <fstream>

namespace atsfs {

RunQueueCounts run_queue_counts() {
  int64_t running = 0, waiting = 0, time_slices = 0;
  std::ifstream("/proc/thread-self/schedstat") >> running >> waiting >> time_slices;
  return {.waited = std::chrono::nanoseconds(waiting), .time_slices = time_slices};
}

}  // namespace atsfs
