// Which thread each queue should be on. No I/O. See journal/workers.md.
//
// A quiet queue belongs on the core, where a first write needs no other thread. A busy one belongs
// on a worker, where it has a session of its own and delays no quiet one.
#pragma once

#include <span>
#include <vector>

#include "base/threads.h"

namespace atsfs::vhost {

// Loads are parts of one core.
struct QueueLoad {
  ThreadId thread;
  double now = 0;
  double lately = 0;  // its recent peak, which fades
};

// `usable` says of each worker, from the first, whether it has a session or may yet get one.
// Returns a thread for each queue.
std::vector<ThreadId> balance(std::span<const QueueLoad> queues, const std::vector<bool>& usable);

}  // namespace atsfs::vhost
