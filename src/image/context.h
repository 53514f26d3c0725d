// What every image on a host shares.
#pragma once

#include "cluster/lineage.h"
#include "image/block_map.h"
#include "image/fair_share.h"
#include "image/tidy_queue.h"
#include "layout/file.h"
#include "space/pool.h"

namespace atsfs {

struct ImageContext {
  Session& session;
  Registry& registry;
  Heartbeat& heartbeat;
  Journal& journal;
  Pool& pool;
  MapCache cache;
  TidyQueue tidy_queue{session, heartbeat};
  Neighbours neighbours{session.runtime(), session.device().paths().size()};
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
