// Stops a host in the middle of one command.
#pragma once

#include <array>

#include "tests/simulation/stage.h"

namespace atsfs::sim {

enum class Manner {
  whole,         // the command lands, and the host dies before it knows
  torn,          // part of it lands, with garbage if it is metadata
  in_fabric,     // the host dies, and the command arrives after the recovery
  inside,        // the host dies, and the array holds the command, already accepted
  stalled,       // the same, but the host only pauses, and wakes after the recovery
  power_cut,     // it lands, the host dies, and the array loses part of its cache
  cache_emptied  // the same, and the array loses all of it
};

inline constexpr std::array all_manners{Manner::whole,        Manner::torn,    Manner::in_fabric,
                                        Manner::inside,       Manner::stalled, Manner::power_cut,
                                        Manner::cache_emptied};

class Interruption {
 public:
  Interruption(Stage& stage, Manner manner) : stage_(stage), manner_(manner) {}

  Tripwire::Action action();
  // Aims at the host that next begins a takeover, `step` steps from there.
  void arm_for_recovery(uint64_t step);
  bool wait(Duration limit);  // true once it has struck
  void wait_for_recovery();

 private:
  san::Treatment strike(Life& life, const san::CommandView& command);

  Stage& stage_;
  Manner manner_;
  Life* victim_ = nullptr;
  Life* recoverer_ = nullptr;
};

}  // namespace atsfs::sim
