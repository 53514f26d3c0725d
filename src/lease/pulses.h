// Which incarnations this one has seen alive. A slot alone does not show that, since a LUN that has
// gone back in time says `live` of hosts that have long ended.
#pragma once

#include <map>

#include "cluster/registry.h"

namespace atsfs {

class Pulses {
 public:
  explicit Pulses(const Registry& registry) : registry_(registry) {}

  void look() {
    for (const Peer& peer : registry_.peers()) {
      Sighting& first = first_[peer.slot];
      if (first.life != peer.incarnation()) first = {peer.incarnation(), peer.record.beats};
    }
  }
  // Its heartbeat has advanced since a look.
  bool is_heard(Incarnation life) const {
    const Peer& peer = registry_.peer(life.slot);
    const auto first = first_.find(life.slot);
    return first != first_.end() && first->second.life == life && peer.incarnation() == life &&
           peer.record.beats > first->second.beats;
  }

 private:
  struct Sighting {
    Incarnation life;
    uint64_t beats = 0;
  };

  const Registry& registry_;
  std::map<SlotIndex, Sighting> first_;
};

}  // namespace atsfs
