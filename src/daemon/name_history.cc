#include "daemon/name_history.h"

#include "layout/former_hosts.h"

namespace atsfs {
namespace {

using enum NameHistory::Recorded;

// Until when no other machine can have had the name. Nothing for a newcomer.
std::optional<WallTime> held_until(const NameHistory& history, const std::string& host,
                                   const NameInUse& use) {
  std::optional<WallTime> until = use.last_bound;
  // An older version used the kernel's sessions, and so bound nothing.
  bool had_kernel_paths = use.is_the_kernels;
  auto extend = [&](WallTime time) { until = std::max(until.value_or(time), time); };
  for (const SlotRecord& slot : history.slots) {
    if (slot.name != host) continue;
    had_kernel_paths &= !slot.known_features.has(Feature::initiator_names);
    const bool is_last_owner = use.hosts_keys.contains(Key{slot.key}) || slot.initiator == use.name;
    extend(is_last_owner ? WallTime::max() : slot.beat_at);
  }
  for (const EventRecord& event : history.events) {
    if (event.victim_name == host) extend(event.time - event.took);
  }
  return use.last_bound || had_kernel_paths ? until : std::nullopt;
}

const EventRecord* find_event(const NameHistory& history, uint32_t index, uint32_t number) {
  const auto event = std::ranges::find_if(history.events, [&](const EventRecord& each) {
    return each.victim.slot.value == index && each.victim.number == number;
  });
  return event == history.events.end() ? nullptr : &*event;
}

// A time by which each life of the slot that has left no event had begun.
std::optional<WallTime> lost_lives_began_by(const NameHistory& history, uint32_t index) {
  const SlotRecord& slot = history.slots[index];
  WallTime time = slot.joined;
  for (uint32_t number = slot.number; number > 1; --number) {
    const EventRecord* const event = find_event(history, index, number - 1);
    if (!event) return time;
    time = event->time;
  }
  return std::nullopt;
}

bool was_fenced(const SlotRecord& slot, const std::string& joiner) {
  // A live slot with the joiner's host name is about to be fenced.
  return slot.state == SlotState::fencing ||
         (slot.state == SlotState::live && slot.name == joiner) ||
         (slot.state == SlotState::recovered && slot.reason != TakeoverReason::restarted);
}

bool is_unrecorded(const NameHistory& history, const SlotRecord& slot) {
  return history.recorded == never || !records_its_name(slot);
}

bool is_a_command(const std::string& name) { return name.starts_with(commands_name_prefix); }

// It rests on no clock and no host name.
std::optional<std::string> find_unseen_host(const NameHistory& history, const LivesSeen& seen,
                                            const std::string& host, uint64_t machine_id) {
  if (seen.saw_the_feature && history.recorded != never) return std::nullopt;
  for (const SlotRecord& slot : history.slots) {
    if (seen.has(slot) || slot.machine_id == machine_id || is_a_command(slot.name)) continue;
    if (was_fenced(slot, host) && is_unrecorded(history, slot)) return slot.name;
  }
  for (uint32_t index = 0; index < most_slots; ++index) {
    for (uint32_t next = history.slots[index].number; next > seen.latest[index].number + 1;
         --next) {
      const EventRecord* const event = find_event(history, index, next - 1);
      if (!event) return "";
      if (event->is_farewell() || event->reason == TakeoverReason::restarted) continue;
      // An event does not tell on which side of the upgrade it fell.
      if (!is_a_command(event->victim_name))
        return history.recorded == never ? event->victim_name : "";
    }
  }
  return std::nullopt;
}

// For a machine that had the name `until` then, by its own clock, and has noted nothing.
std::optional<std::string> find_later_host(const NameHistory& history, WallTime until,
                                           const std::string& host, uint64_t machine_id,
                                           const NameInUse& use) {
  auto may_have_had_it = [&](const std::string& name, WallTime began_by) {
    return !is_a_command(name) && name != host && began_by > until;
  };
  auto lacks_a_record = [&](const SlotRecord& slot) { return is_unrecorded(history, slot); };
  auto any_slot = [&](const std::string& name, auto condition) {
    return std::ranges::any_of(history.slots, [&](const SlotRecord& slot) {
      return slot.name == name && condition(slot);
    });
  };

  for (const SlotRecord& slot : history.slots) {
    if (!was_fenced(slot, host) || !lacks_a_record(slot) || slot.machine_id == machine_id) continue;
    if (slot.name == host && use.was_elsewhere(slot.machine_id, slot.joined)) return host;
    const bool has_come_back =
        any_slot(slot.name, [](const SlotRecord& next) { return next.state == SlotState::live; });
    if (may_have_had_it(slot.name, slot.joined) && !has_come_back) return slot.name;
  }

  if (history.recorded != never && !any_slot(host, lacks_a_record)) return std::nullopt;
  if (!history.has_no_empty_slot()) return std::nullopt;
  for (const EventRecord& event : history.events) {
    const std::string& name = event.victim_name;
    if (event.is_farewell() || event.reason == TakeoverReason::restarted) continue;
    const bool has_lost_its_slot = !any_slot(name, [](auto&) { return true; });
    if (has_lost_its_slot && may_have_had_it(name, event.time)) return name;
  }
  for (uint32_t index = 0; index < most_slots; ++index) {
    const std::optional<WallTime> began_by = lost_lives_began_by(history, index);
    if (began_by && may_have_had_it("", *began_by)) return "";
  }
  return std::nullopt;
}

}  // namespace

bool NameHistory::has_no_empty_slot() const {
  return std::ranges::count(std::span(slots).first(host_slots), SlotState::empty,
                            &SlotRecord::state) == 0;
}

std::optional<std::string> find_unrecorded_host(const NameHistory& history, const std::string& host,
                                                uint64_t machine_id, const NameInUse& use) {
  if (history.recorded == always) return std::nullopt;
  // As after a return to an older version.
  const bool has_run_without_noting =
      history.seen && std::ranges::any_of(history.slots, [&](const SlotRecord& slot) {
        const bool is_ours = slot.machine_id == machine_id || slot.machine_id == use.last_boot;
        return slot.name == host && is_ours && !history.seen->has(slot);
      });
  if (history.seen && !has_run_without_noting)
    return find_unseen_host(history, *history.seen, host, machine_id);
  const std::optional<WallTime> until = held_until(history, host, use);
  return until ? find_later_host(history, *until, host, machine_id, use)
               : find_unseen_host(history, {}, host, machine_id);
}

}  // namespace atsfs
