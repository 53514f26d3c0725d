// How a host that cannot read its page of slots learns that others can, and so leaves it alone.
//
// Its zeros would cost a paused neighbour its slot. So while two hosts of one page are silent, the
// janitor writes its status page again with each heartbeat. Nothing but availability rests on this.
#pragma once

#include <map>

#include "cluster/registry.h"

namespace atsfs::mend {

// After a heartbeat that has succeeded.
Task<> give_sign_of_life_if_due(HostSession& session, const Registry& registry);

class LifeWatch {
 public:
  LifeWatch(HostSession& session, const Registry& registry)
      : session_(session), registry_(registry) {}

  Task<> look();  // after each heartbeat that has failed
  void forget();
  bool has_seen_life() const { return looks_until_stale_ > 0; }

 private:
  HostSession& session_;
  const Registry& registry_;
  std::map<SlotIndex, uint64_t> versions_;
  int looks_until_stale_ = 0;
};

}  // namespace atsfs::mend
