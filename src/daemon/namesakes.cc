#include "daemon/namesakes.h"

#include "base/hooks.h"
#include "claim/host_session.h"
#include "daemon/name_history.h"
#include "layout/former_hosts.h"
#include "volume/attach.h"

namespace atsfs {
namespace {

// Three of the slowest heartbeats.
constexpr Duration longest_watch = 3s, between_looks = 100ms;

// A sector that cannot be read comes back as zeros, since one bad sector must not keep a host out.
Task<Status> read_sectors(Device& device, Sector first, std::span<uint8_t> bytes) {
  const iovec into{bytes.data(), bytes.size()};
  const Status read = co_await device.read(first, {&into, 1}, Lane::metadata);
  if (!failed_with(read, Code::io)) co_return read;
  std::ranges::fill(bytes, 0);
  const uint64_t half = bytes.size() / sector_bytes / 2;
  if (half == 0) co_return ok();
  CO_TRY(co_await read_sectors(device, first, bytes.first(half * sector_bytes)));
  co_return co_await read_sectors(device, first + half, bytes.subspan(half * sector_bytes));
}

Task<Result<std::vector<SlotRecord>>> read_slots(Device& device, uint64_t first, uint64_t count) {
  Bytes table(count * sector_bytes);
  CO_TRY(co_await read_sectors(device, {any_slot_table + first}, table));
  std::vector<SlotRecord> slots(count);
  for (uint64_t index = 0; index < count; ++index) slots[index] = slot_in(sector_at(table, index));
  co_return slots;
}

Task<Result<NameHistory>> read_history(Device& device, uint64_t name) {
  NameHistory history;
  CO_ASSIGN(history.slots, co_await read_slots(device, 0, most_slots));
  CO_ASSIGN(const auto former,
            co_await read_slots(device, former_host_table.value - any_slot_table, former_hosts));
  history.slots.insert(history.slots.end(), former.begin(), former.end());
  const Result<VolumeDescription> volume = co_await read_description(device, {}, true);
  if (failed_with(volume, Code::invalid)) co_return history;  // the mount says what is wrong
  CO_TRY(volume);
  if (!volume->superblock.features.has(Feature::initiator_names)) {
    history.recorded = NameHistory::Recorded::never;
  } else if (!has_always_recorded_names(volume->superblock)) {
    history.recorded = NameHistory::Recorded::since_an_upgrade;
  }
  const Geometry& geometry = volume->geometry;
  history.host_slots = geometry.host_slots;
  history.seen = load_lives_seen(name, geometry.volume_id);
  const uint64_t count = geometry.slot_count() * events_per_slot;
  Bytes table(count * sector_bytes);
  CO_TRY(co_await read_sectors(device, geometry.event_table, table));
  for (uint64_t index = 0; index < count; ++index) {
    const auto found =
        decode<EventRecord>(sector_at(table, index), geometry, geometry.event_table + index);
    if (found) history.events.push_back(found->record);
  }
  co_return history;
}

// An older version reuses a fenced host's slot and keeps no copy. The event of that takeover still
// has the host's name.
std::vector<SlotRecord> with_hosts_from_events(const NameHistory& history) {
  std::vector<SlotRecord> slots = history.slots;
  if (!history.has_no_empty_slot() || !guard("joiner_reads_events")) return slots;
  for (const EventRecord& event : history.events) {
    auto has_it = [&](const SlotRecord& slot) {
      return slot.state == SlotState::recovered && slot.name == event.victim_name;
    };
    if (event.is_farewell() || event.reason == TakeoverReason::restarted) continue;
    if (std::ranges::none_of(slots, has_it))
      slots.push_back({.state = SlotState::recovered, .name = event.victim_name});
  }
  return slots;
}

// A slot with the joiner's own host name is its last boot's, unless it goes on beating.
Task<Result<bool>> is_beating(Runtime& runtime, Device& device, uint64_t index, SlotRecord first) {
  for (Duration watched{}; watched < longest_watch; watched += between_looks) {
    co_await runtime.sleep(between_looks);
    CO_ASSIGN(const auto now, co_await read_slots(device, index, 1));
    if (now[0].state != SlotState::live || now[0].number != first.number) break;
    if (now[0].beats != first.beats) co_return true;
  }
  co_return false;
}

bool has_name(const SlotRecord& slot, const NameInUse& use) {
  return slot.initiator == use.name || (use.under_name && use.under_name->contains(Key{slot.key}));
}

// Of a host that was taken over, has not come back, and has not said which name it had.
bool may_have_had_name(const SlotRecord& slot, const std::vector<SlotRecord>& all) {
  auto is_its_next_life = [&](const SlotRecord& other) {
    return other.name == slot.name && other.state == SlotState::live;
  };
  return !slot.features_in_use.has(Feature::initiator_names) &&
         std::ranges::none_of(all, is_its_next_life);
}

Task<Result<std::vector<Namesake>>> judge_slots(Runtime& runtime, const std::string& host,
                                                uint64_t machine_id, Device& device,
                                                const NameInUse& use) {
  std::vector<Namesake> namesakes;
  if (device.info().sectors < superblock_copy_address.value) co_return namesakes;
  CO_ASSIGN(const NameHistory history, co_await read_history(device, use.name));
  if (const auto unrecorded = find_unrecorded_host(history, host, machine_id, use))
    namesakes.push_back({.host = *unrecorded, .is_unrecorded = true});
  const std::vector<SlotRecord> slots = with_hosts_from_events(history);
  for (uint64_t index = 0; index < slots.size(); ++index) {
    const SlotRecord& slot = slots[index];
    const bool has_left_nothing = slot.state == SlotState::empty || slot.state == SlotState::left;
    if (has_left_nothing || slot.machine_id == machine_id) continue;
    if (slot.name.starts_with(commands_name_prefix)) continue;
    if (!has_name(slot, use) && !may_have_had_name(slot, slots)) continue;
    bool is_mounted = has_name(slot, use) && !slot.is_reusable() &&
                      (!use.is_reserved || use.hosts_keys.contains(Key{slot.key}));
    if (is_mounted && slot.name == host) {
      CO_ASSIGN(is_mounted, co_await is_beating(runtime, device, index, slot));
    }
    // A spare may have been given the host name too.
    const bool was_elsewhere = slot.machine_id != use.last_boot;
    namesakes.push_back(
        {slot.name, Key{slot.key}, is_mounted, slot.ports, slot.paths, was_elsewhere});
  }
  co_return namesakes;
}

}  // namespace

Task<Result<std::vector<Namesake>>> find_namesakes(Runtime* runtime, std::string host,
                                                   uint64_t machine_id, Device& observer,
                                                   NameInUse use) {
  if (use.is_reserved) {
    CO_TRY(co_await register_if_reserved(observer, make_key(KeyKind::observer, runtime->random())));
  }
  auto namesakes = co_await judge_slots(*runtime, host, machine_id, observer, use);
  (void)co_await observer.unregister_key();
  co_return namesakes;
}

}  // namespace atsfs
