#include "daemon/namesakes.h"

#include "base/hooks.h"
#include "claim/damage_watch.h"
#include "daemon/name_history.h"
#include "layout/former_hosts.h"
#include "volume/attach.h"

namespace atsfs {
namespace {

// Three of the slowest heartbeats.
constexpr Duration longest_watch = 3s, between_looks = 100ms;

// Mounted hosts mend a page of slots within a few heartbeats, unless one of its hosts is dead.
constexpr Duration longest_wait_for_mending = 10s;

// A sector that cannot be read comes back as zeros, and its page is added to `bad_pages`.
Task<Status> read_sectors(Device& device, Sector first, std::span<uint8_t> bytes,
                          std::set<uint64_t>* bad_pages = nullptr) {
  const iovec into{bytes.data(), bytes.size()};
  const Status read = co_await device.read(first, {&into, 1}, Lane::metadata);
  if (!failed_with(read, Code::io)) co_return read;
  std::ranges::fill(bytes, 0);
  const uint64_t half = bytes.size() / sector_bytes / 2;
  if (half == 0) {
    if (bad_pages) bad_pages->insert(first.value / page_sectors);
    co_return ok();
  }
  CO_TRY(co_await read_sectors(device, first, bytes.first(half * sector_bytes), bad_pages));
  co_return co_await read_sectors(device, first + half, bytes.subspan(half * sector_bytes),
                                  bad_pages);
}

// A slot is copied before it is reused, so the slots are read first.
Task<Result<NameHistory>> read_history(Device& device, uint64_t name) {
  NameHistory history;
  Bytes slots((most_slots + former_hosts) * sector_bytes);
  std::set<uint64_t> bad_pages;
  CO_TRY(co_await read_sectors(device, {any_slot_table},
                               std::span(slots).first(most_slots * sector_bytes)));
  CO_TRY(co_await read_sectors(device, former_host_table,
                               std::span(slots).last(former_hosts * sector_bytes), &bad_pages));
  for (uint64_t index = 0; index < most_slots + former_hosts; ++index)
    history.slots.push_back(slot_in(sector_at(slots, index)));
  for (uint64_t index = 0; index < former_hosts; ++index) {
    if (is_garbled_slot(sector_at(slots, most_slots + index)))
      bad_pages.insert((former_host_table + index).value / page_sectors);
  }
  history.is_damaged = bad_pages.size() > 1;
  const Result<VolumeDescription> volume = co_await read_description(device, {}, true);
  if (failed_with(volume, Code::invalid)) co_return history;  // the mount says what is wrong
  CO_TRY(volume);
  CO_TRY(require_the_format(volume->superblock.features));
  history.has_always_recorded_names = has_always_recorded_names(volume->superblock);
  history.grace = volume->superblock.grace();
  history.forerunners = forerunners_of(volume->superblock);
  const Geometry& geometry = volume->geometry;
  history.host_slots = geometry.host_slots;
  history.volume_id = geometry.volume_id;
  const std::optional<LivesSeen> notes = load_lives_seen(name, geometry.volume_id);
  history.has_notes = notes.has_value();
  history.seen = notes.value_or(LivesSeen());
  for (SlotIndex index; index.value < geometry.slot_count(); ++index) {
    history.is_damaged |=
        !is_record_of(sector_at(slots, index.value), geometry, geometry.slot(index));
  }
  // An earlier volume's losses could never be seen on this one.
  for (uint64_t index = 0; index < history.slots.size(); ++index) {
    const Sector address = index < most_slots ? Sector{any_slot_table + index}
                                              : former_host_table + (index - most_slots);
    if (is_lost(history.slots[index]) && !is_record_of(sector_at(slots, index), geometry, address))
      history.slots[index] = {};
  }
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

// A slot with the joiner's own host name is its last boot's, unless it goes on beating.
Task<Result<bool>> is_beating(Runtime& runtime, Device& device, uint64_t index, SlotRecord first,
                              Duration watch) {
  for (Duration watched{}; watched < watch; watched += between_looks) {
    co_await runtime.sleep(between_looks);
    SectorBytes bytes;
    CO_TRY(co_await read_sectors(device, {any_slot_table + index}, bytes));
    const SlotRecord now = slot_in(bytes);
    if (now.state == SlotState::empty) continue;  // it is damaged, and a heartbeat would mend it
    if (now.state != SlotState::live || now.number != first.number) break;
    if (now.beats != first.beats) co_return true;
  }
  co_return false;
}

bool has_name(const SlotRecord& slot, const NameInUse& use) {
  return slot.initiator == use.name || (use.under_name && use.under_name->contains(Key{slot.key}));
}

// So that the operator's word outlasts a mount that fails for another reason.
void note_as_seen(const NameHistory& history, uint64_t name) {
  LivesSeen seen{.saw_names_recorded = true, .saw_older_versions_go = true};
  for (uint64_t index = 0; index < most_slots; ++index)
    seen.latest[index] = {history.slots[index].number, history.slots[index].key};
  store_lives_seen(name, history.volume_id, seen);
}

Task<Result<std::vector<Namesake>>> judge_slots(Runtime& runtime, const std::string& host,
                                                uint64_t machine_id, Device& device,
                                                const NameInUse& use, Key observers) {
  std::vector<Namesake> namesakes;
  if (device.info().sectors < superblock_copy_address.value) co_return namesakes;
  NameHistory history;
  for (const Instant deadline = runtime.now() + longest_wait_for_mending;;) {
    CO_ASSIGN(history, co_await read_history(device, use.name));
    const auto doubt = find_doubt(history, machine_id, use);
    if (!doubt) break;
    if (!history.is_damaged || use.hosts_keys.empty() || runtime.now() > deadline) {
      namesakes.push_back({.doubt = *doubt});
      break;
    }
    co_await runtime.sleep(5 * between_looks);
  }
  if (use.is_reserved && namesakes.empty() && !use.is_vouched_for &&
      find_doubt_by_name(history, machine_id, use, KeyReach::any)) {
    CO_ASSIGN(const KeyReach reach, co_await use.find_key_reach());
    if (const auto doubt = find_doubt_by_name(history, machine_id, use, reach))
      namesakes.push_back({.doubt = *doubt});
  }
  if (use.is_reserved && namesakes.empty() && !use.is_vouched_for &&
      may_follow_an_unnoted_volume(history, machine_id, use)) {
    const bool admits_every_portal = co_await use.may_be_the_whole_names(observers);
    if (admits_every_portal) {
      namesakes.push_back(
          {.doubt = "an older version formatted this LUN, on which an earlier volume's hosts may "
                    "have left sessions, and the array's keys go by name",
           .is_a_guess = true});
    }
  }
  const std::vector<SlotRecord>& slots = history.slots;
  for (uint64_t index = 0; index < slots.size(); ++index) {
    const SlotRecord& slot = slots[index];
    const bool has_left_nothing = slot.state == SlotState::empty ||
                                  (slot.state == SlotState::left && !may_have_left_sessions(slot));
    const bool was_here = slot.machine_id == machine_id;
    if (has_left_nothing || (was_here && slot.initiator != use.name)) continue;
    if (is_lost(slot)) continue;
    if (slot.name.starts_with(commands_name_prefix)) continue;
    if (!has_name(slot, use)) continue;
    bool is_mounted = !was_here && has_name(slot, use) && !slot.is_reusable() &&
                      (!use.is_reserved || use.hosts_keys.contains(Key{slot.key}));
    if (is_mounted && slot.name == host) {
      // A machine that knows its own lives knows a twin, which may be silent for a grace.
      const bool is_a_twin = !use.own_keys.empty() && !use.own_keys.contains(Key{slot.key});
      const Duration watch = std::max(longest_watch, is_a_twin ? history.grace : Duration());
      CO_ASSIGN(is_mounted, co_await is_beating(runtime, device, index, slot, watch));
    }
    namesakes.push_back({slot.name, Key{slot.key}, is_mounted, slot.ports, slot.paths});
  }
  if (use.is_vouched_for && std::ranges::none_of(namesakes, &Namesake::is_mounted))
    note_as_seen(history, use.name);
  co_return namesakes;
}

}  // namespace

Task<Result<std::vector<Namesake>>> find_namesakes(Runtime* runtime, std::string host,
                                                   uint64_t machine_id, Device& observer,
                                                   NameInUse use) {
  const Key key = make_key(KeyKind::observer, runtime->random());
  if (use.is_reserved) CO_TRY(co_await register_if_reserved(observer, key));
  auto namesakes = co_await judge_slots(*runtime, host, machine_id, observer, use, key);
  (void)co_await observer.unregister_key();
  co_return namesakes;
}

}  // namespace atsfs
