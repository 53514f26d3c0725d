// What the leases of one host share.
#pragma once

#include <vector>

#include "layout/file.h"
#include "lease/handoff_notices.h"
#include "lease/tidy_queue.h"
#include "lease/token.h"

namespace atsfs {

struct LeaseContext {
  HostSession& session;
  Registry& registry;
  Heartbeat& heartbeat;
  TidyQueue tidy_queue{session, heartbeat};
  HandoffNotices notices{registry, heartbeat};
  HostTag host;  // known once it has joined
  // Those from which nothing but restarts have led to this one. A name for one of them is ours.
  std::vector<Incarnation> earlier_lives;
  std::vector<Token> stranded;  // of guests that this life has itself taken a file from
  bool closing = false;         // no lease may be taken

  const Geometry& geometry() const { return session.geometry(); }
  Duration deadline(Duration wait) const { return heartbeat.healthy_time() + wait; }
  bool has_passed(Duration time) const { return heartbeat.healthy_time() > time; }
};

}  // namespace atsfs
