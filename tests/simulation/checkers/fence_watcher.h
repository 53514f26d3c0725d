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
  FenceWatcher(const san::Array& array, const Geometry& geometry, Timeline& timeline)
      : array_(array), geometry_(geometry), timeline_(timeline) {}

  // For each command that has changed the medium.
  void observe(const san::CommandView& command, Fate& sender);

 private:
  void observe_slot(SlotIndex index, Fate& writer);

  const san::Array& array_;
  const Geometry& geometry_;
  Timeline& timeline_;
  std::map<Incarnation, Fate*> owners_;
};

}  // namespace atsfs::sim
