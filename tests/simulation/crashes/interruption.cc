#include "tests/simulation/crashes/interruption.h"

namespace atsfs::sim {
namespace {

constexpr Duration until_healed = 1h;
constexpr Duration time_to_land = 400us;  // longer than any command takes on a Stage

}  // namespace

Tripwire::Action Interruption::action() {
  return [this](Life& life, const san::CommandView& command) { return strike(life, command); };
}

void Interruption::arm_for_recovery(uint64_t step) {
  auto is_recovering = [this](Life& life, const san::CommandView& command) {
    const Geometry& geometry = stage_.cluster.geometry();
    if (!recoverer_ && fences_a_peer(command, geometry)) recoverer_ = &life;
    return &life == recoverer_ && is_step(command, geometry);
  };
  stage_.tripwire.arm(is_recovering, step, action());
}

san::Treatment Interruption::strike(Life& life, const san::CommandView& command) {
  using enum san::PowerCut::Loss;
  victim_ = &life;
  Faults& faults = stage_.faults;
  faults.pause(life, until_healed);
  if (manner_ != Manner::stalled) faults.later(0s, [&] { faults.crash(life); });
  switch (manner_) {
    case Manner::whole:
      return {};
    case Manner::torn:
      return {.effect = san::Effect::tear, .garbage = writes_metadata(command)};
    case Manner::in_fabric:
      return {.effect = san::Effect::hold_in_fabric};
    case Manner::inside:
    case Manner::stalled:
      return {.effect = san::Effect::hold_inside};
    case Manner::power_cut:
    case Manner::cache_emptied:
      san::PowerCut cut{manner_ == Manner::power_cut ? random : everything, true};
      faults.later(time_to_land, [&faults, cut] { faults.power_cut(cut); });
      return {};
  }
}

bool Interruption::wait(Duration limit) {
  bool has_struck = stage_.cluster.world().run_until([&] { return victim_ != nullptr; }, limit);
  stage_.cluster.run_for(2 * time_to_land);
  return has_struck;
}

void Interruption::wait_for_recovery() {
  if (victim_) stage_.wait_for_recovery(*victim_);
}

}  // namespace atsfs::sim
