// Holds the array's audit against P3: once a life's slot says that it has drained, no command that
// it sent changes the medium. It learns who is who from the slots that it sees written.
#pragma once

#include <map>

#include "layout/slot.h"
#include "san/model/array.h"
#include "tests/simulation/checkers/verdict.h"

namespace atsfs::sim {

class FenceWatcher {
 public:
  FenceWatcher(const san::Array& array, const san::Options& options, const Geometry& geometry,
               Timeline& timeline)
      : array_(array),
        slots_wait_for_flush_(options.volatile_cache && !options.force_unit_access),
        geometry_(geometry),
        timeline_(timeline) {}

  // For each command that has changed the medium.
  void observe(const san::CommandView& command, Fate& sender);
  void observe_flush();
  void observe_power_cut();

 private:
  struct SlotWrite {
    SlotIndex index;
    Fate* writer;
    SectorBytes bytes;
  };

  void observe_slot(const SlotWrite& write);
  void observe_name(SlotIndex index, const SlotRecord& slot);

  const san::Array& array_;
  const bool slots_wait_for_flush_;  // a slot counts only once it is durable
  const Geometry& geometry_;
  Timeline& timeline_;
  std::map<Incarnation, Fate*> owners_;
  std::map<SlotIndex, std::string> live_names_;
  std::vector<SlotWrite> unflushed_;
};

}  // namespace atsfs::sim
