// Which threads should serve which guests. No I/O and no clock. See journal/worker-pool.md.
//
// A quiet guest belongs on the core, where a first write needs no other thread. A busy one belongs
// on a worker, where it delays no quiet one. A queue is on one thread, and is placed by its CPU
// time. The mount is read by as many threads as its depth needs. Each keeps out of the other's way.
#pragma once

#include <bitset>
#include <span>
#include <vector>

#include "base/threads.h"
#include "guest/load.h"

namespace atsfs {

using Threads = std::bitset<max_threads>;  // by ThreadId

struct QueueLoad {
  static constexpr Duration interval = 20ms;  // between measurements

  void update(ThreadLoad measured, Duration elapsed);
  bool is_idle() const;
  bool is_a_quiet_ring() const;
  ThreadId fallback() const { return is_a_ring ? thread : the_core; }  // if no worker is of use

  ThreadId thread;
  double now = 0;          // ThreadLoad::cpu
  double lately = 0;       // its recent peak, which fades
  bool is_a_ring = false;  // so it is always on a worker
};

struct MountReaders {
  Threads threads = Threads().set(the_core.value);
  size_t at_once = 1;  // how many of them wait for the kernel at any moment

  bool operator==(const MountReaders&) const = default;
};

struct MountLoad {
  static constexpr Duration interval = 10ms;
  // More than one guest at the usual depth, and less than one session takes (map/fair_share.cc).
  static constexpr int depth_for_one_thread = 40;

  void update(ThreadLoad measured, Duration elapsed);
  // It needs no worker, and is not about to.
  bool is_quiet() const;

  MountReaders readers{};
  ThreadLoad lately{};     // its recent peak, which fades
  int busy_intervals = 0;  // in a row, that have not yet counted towards `lately`
};

struct ChosenThreads {
  std::vector<ThreadId> queues;
  MountReaders mount;
};

// Of `workers` in all, `usable` are those that have a session or may yet get one.
ChosenThreads place(std::span<const QueueLoad> queues, const MountLoad& mount, size_t workers,
                    Threads usable);

}  // namespace atsfs
