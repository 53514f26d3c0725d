// Holds the array's audit against P3: once a life's slot says that it has drained, no command that
// it sent changes the medium. It learns who is who from the slots that it sees written.
// It also holds each takeover before the stale window to having a need (P8).
#pragma once

#include <map>
#include <set>

#include "layout/slot.h"
#include "san/model/array.h"
#include "tests/simulation/checkers/verdict.h"

namespace atsfs::sim {

class FenceWatcher {
 public:
  FenceWatcher(const san::Array& array, const Geometry& geometry, Timeline& timeline)
      : array_(array),
        cache_is_volatile_(array.options().volatile_cache),
        geometry_(geometry),
        timeline_(timeline) {}

  // For each command that has changed the medium.
  void observe(const san::CommandView& command, Fate& sender);
  void observe_tool(const san::CommandView& command);  // a change that no host made
  void observe_damage(Sector page);
  void observe_flush();
  // The audit cannot ask the array. Switching it off flushes it.
  void observe_cache(bool is_volatile);
  void observe_power_cut();

 private:
  struct SlotWrite {
    SlotIndex index;
    Fate* writer;
    SectorBytes bytes;
  };

  void observe_slot(const SlotWrite& write);
  bool observe_mending(const SlotWrite& write, const Result<Stamped<SlotRecord>>& found);
  void vacate(SlotIndex index);
  bool has_lost_only_its_twin(Incarnation kept) const;
  void require_a_need(Incarnation victim, bool was_overdue, const Fate& recoverer) const;
  void observe_name(SlotIndex index, const SlotRecord& slot);

  const san::Array& array_;
  bool cache_is_volatile_;
  const Geometry& geometry_;
  Timeline& timeline_;
  std::map<Incarnation, Fate*> owners_;
  std::map<Incarnation, Duration> last_beats_;  // a restart can beat in one of its two slots
  std::set<Incarnation> deposed_;
  std::map<SlotIndex, Fate*> occupants_;           // live, or being fenced
  std::map<SlotIndex, SectorBytes> owners_words_;  // of a live slot, less its suspension
  std::map<SlotIndex, std::string> live_names_;
  std::map<SlotIndex, Incarnation> recoverers_;  // of the takeovers that are under way
  std::vector<SlotWrite> unflushed_;
  std::map<const Fate*, Duration> last_roll_calls_;
  bool has_seen_damage_ = false;
  std::set<SlotIndex> destroyed_, drafted_;  // at any time, and now
  std::set<Incarnation> ownerless_;          // a mender has made them up
};

}  // namespace atsfs::sim
