#include "tests/simulation/faults/tripwire.h"

#include <algorithm>
#include <set>

namespace atsfs::sim {
namespace {

// What a compare-and-write expects of a slot, and what it would make of it.
std::optional<std::pair<SlotRecord, SlotRecord>> slot_change(const san::CommandView& command,
                                                             const Geometry& geometry) {
  if (command.operation != san::Operation::compare_and_write) return std::nullopt;
  Sector address{command.ranges.front().first};
  if (address < geometry.slot_table || address >= geometry.event_table) return std::nullopt;
  std::span bytes(command.request.data);
  auto before = decode<SlotRecord>(bytes.first(sector_bytes), geometry, address);
  auto after = decode<SlotRecord>(bytes.last(sector_bytes), geometry, address);
  if (!before || !after) return std::nullopt;
  return std::pair(before->record, after->record);
}

bool may_hold_up_heartbeat(Life& life, const san::CommandView& command,
                           const SimulatedCluster& cluster) {
  using enum san::Operation;
  const san::Options& array = cluster.options().array;
  // A terse array has no page that would tell its hosts of its FUA.
  if (command.operation == flush) return !array.force_unit_access || array.terse;
  if (command.operation == other) return true;
  if (command.ranges.empty()) return false;
  const san::SectorRange range = command.ranges.front();
  const Geometry& geometry = cluster.geometry();
  const bool is_slot =
      range.first >= geometry.slot_table.value && range.first < geometry.event_table.value;
  return is_slot &&
         (range.count > 1 || range.first == geometry.slot(life.volume().incarnation().slot).value);
}

}  // namespace

bool is_step(const san::CommandView& command, const Geometry& geometry) {
  using enum san::Operation;
  if (auto change = slot_change(command, geometry)) {
    auto& [before, after] = *change;
    return before.state != SlotState::live || after.state != SlotState::live ||
           before.bulletin.journal_tail != after.bulletin.journal_tail;
  }
  san::Operation operation = command.operation;
  return operation != read && operation != reserve_in && operation != other;
}

bool writes_metadata(const san::CommandView& command) {
  return command.operation == san::Operation::write &&
         std::ranges::any_of(command.request.data,
                             [](uint8_t byte) { return byte && byte < 0x80; });
}

bool fences_a_peer(const san::CommandView& command, const Geometry& geometry) {
  auto change = slot_change(command, geometry);
  return change && change->second.state == SlotState::fencing;
}

Tripwire::Tripwire(SimulatedCluster& cluster, Tripwire* next) : cluster_(cluster), next_(next) {
  cluster.intercept = std::bind_front(&Tripwire::meet, this);
}

san::Treatment Tripwire::meet(Life& life, const san::CommandView& command) {
  if (action_ && filter_(life, command) && skip_-- == 0) {
    return std::exchange(action_, nullptr)(life, command);
  }
  return next_ ? next_->meet(life, command) : san::Treatment{};
}

void Tripwire::arm(Filter filter, uint64_t skip, Action action) {
  filter_ = std::move(filter);
  skip_ = skip;
  action_ = std::move(action);
}

void Tripwire::arm_for_step(Life& life, uint64_t skip, Action action) {
  auto is_its_step = [this, &life](Life& sender, const san::CommandView& command) {
    return &sender == &life && is_step(command, cluster_.geometry());
  };
  arm(is_its_step, skip, std::move(action));
}

void Tripwire::arm_for_takeover(uint64_t skip, Action action) {
  struct Seen {
    Life* recoverer = nullptr;
    std::set<san::SessionId> in_use;  // a heartbeat may be waiting for any other to come up
  };
  auto is_its_command = [this, seen = Seen{}](Life& life, const san::CommandView& command) mutable {
    if (command.operation == san::Operation::compare_and_write ||
        command.operation == san::Operation::write)
      seen.in_use.insert(command.session);
    if (!seen.recoverer && life.is_serving() && fences_a_peer(command, cluster_.geometry()))
      seen.recoverer = &life;
    return &life == seen.recoverer && seen.in_use.contains(command.session) &&
           !may_hold_up_heartbeat(life, command, cluster_);
  };
  arm(is_its_command, skip, std::move(action));
}

}  // namespace atsfs::sim
