// What the leases of one host share.
#pragma once

#include <functional>

#include "layout/file.h"
#include "lease/handoff_notices.h"
#include "lease/pulses.h"
#include "lease/tidy_queue.h"
#include "lease/token.h"

namespace atsfs {

struct LeaseContext {
  HostSession& session;
  Registry& registry;
  Heartbeat& heartbeat;
  TidyQueue tidy_queue{session, heartbeat};
  HandoffNotices notices{registry, heartbeat};
  Pulses pulses{registry};
  HostTag host;     // known once it has joined
  Lineage lineage;  // likewise
  // See names/replaced_file.h.
  std::function<Task<Status>(FileId)> check_name;
  bool closing = false;  // no lease may be taken

  const Geometry& geometry() const { return session.geometry(); }
  Duration deadline(Duration wait) const { return heartbeat.healthy_time() + wait; }
  bool has_passed(Duration time) const { return heartbeat.healthy_time() > time; }
};

}  // namespace atsfs
