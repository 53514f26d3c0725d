#include "tests/simulation/checkers/fence_watcher.h"

#include "tests/simulation/checkers/trace.h"

namespace atsfs::sim {

void FenceWatcher::observe(const san::CommandView& command, Fate& sender) {
  Sector first{command.ranges.front().first};
  require(!sender.shut_out.has_come(), "P3", "a {} of {} changed sector {} after its takeover",
          name_of(command.operation), sender.name, first);
  bool is_slot =
      first >= geometry_.slot_table && first - geometry_.slot_table < geometry_.slot_count();
  if (is_slot) observe_slot({uint16_t(first - geometry_.slot_table)}, sender);
}

void FenceWatcher::observe_slot(SlotIndex index, Fate& writer) {
  SectorBytes bytes;
  array_.peek(geometry_.slot(index), bytes);
  auto decoded = decode<SlotRecord>(bytes, geometry_, geometry_.slot(index));
  require(decoded.has_value(), "P3", "{} left slot {} unreadable", writer.name, index);
  const SlotRecord& slot = decoded->record;

  auto [entry, is_new] = owners_.emplace(Incarnation{index, slot.number}, &writer);
  Fate& owner = *entry->second;
  if (is_new) trace("{} is incarnation {}.{}", writer.name, index, slot.number);
  if (slot.state == SlotState::live) {
    require(&owner == &writer && !owner.deposed.has_come(), "P3",
            "{} kept the slot of {} alive without owning it", writer.name, owner.name);
    owner.has_slot = true;
    return;
  }
  if (slot.state == SlotState::left) {
    // The mark of a sweep may be cleared by others, later.
    if (&owner == &writer) owner.has_slot = false;
    return;
  }
  auto reach = [&](Moment& moment, const char* what) {
    if (moment.has_come()) return;
    moment = timeline_.now();
    trace("{} is {} by {}", owner.name, what, writer.name);
  };
  reach(owner.deposed, "deposed");
  if (slot.drained || slot.state == SlotState::recovered) reach(owner.shut_out, "shut out");
  if (slot.state == SlotState::recovered) {
    reach(owner.recovered, "recovered");
    owner.has_slot = false;
  }
}

}  // namespace atsfs::sim
