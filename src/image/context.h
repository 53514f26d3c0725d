// What every image on a host shares.
#pragma once

#include "cluster/lineage.h"
#include "image/block_map.h"
#include "image/fair_share.h"
#include "image/handoff_notices.h"
#include "image/tidy_queue.h"
#include "layout/file.h"
#include "space/pool.h"

namespace atsfs {

inline std::deque<Neighbours> neighbours_on_workers(Device& device) {
  constexpr uint64_t bytes_when_alone = 4 * MiB;  // one session only gets slower with more
  std::deque<Neighbours> each;
  for (ThreadId worker{1}; each.size() < device.workers(); ++worker) {
    each.emplace_back(device.channel(worker).runtime(), 1, bytes_when_alone);
  }
  return each;
}

struct ImageContext {
  Session& session;
  Registry& registry;
  Heartbeat& heartbeat;
  Journal& journal;
  Pool& pool;
  MapCache cache;
  TidyQueue tidy_queue{session, heartbeat};
  HandoffNotices notices{registry, heartbeat};
  Neighbours neighbours{session.runtime(), session.device().paths().size()};
  // The core's commands that go through a worker's session, and each worker's own, on its thread.
  Neighbours through_workers{session.runtime(), std::max<size_t>(session.device().workers(), 1)};
  std::deque<Neighbours> on_workers = neighbours_on_workers(session.device());
  Semaphore reading_ahead{session.runtime()};
  HostTag host;  // these two are known once it has joined
  Lineage lineage;
  bool closing = false;  // no lease may be taken
  uint64_t first_writes = 0, blocks_freed = 0;

  const Geometry& geometry() const { return session.geometry(); }
  Duration deadline(Duration wait) const { return heartbeat.healthy_time() + wait; }
  bool has_passed(Duration time) const { return heartbeat.healthy_time() > time; }
};

}  // namespace atsfs
