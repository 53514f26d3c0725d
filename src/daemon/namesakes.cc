#include "daemon/namesakes.h"

#include "daemon/key_owners.h"
#include "layout/former_hosts.h"
#include "volume/attach.h"

namespace atsfs {
namespace {

// Three of the slowest heartbeats.
constexpr Duration longest_watch = 3s, between_looks = 100ms;

// A slot that cannot be read comes back empty, since one bad sector must not keep a host out.
Task<Result<std::vector<SlotRecord>>> read_slots(Device& device, uint64_t first, uint64_t count) {
  Bytes table(count * sector_bytes);
  const iovec into = as_iovec(table);
  const Status read = co_await device.read({any_slot_table + first}, {&into, 1}, Lane::metadata);
  if (failed_with(read, Code::io) && count > 1) {
    CO_ASSIGN(auto slots, co_await read_slots(device, first, count / 2));
    CO_ASSIGN(const auto rest, co_await read_slots(device, first + count / 2, count - count / 2));
    slots.insert(slots.end(), rest.begin(), rest.end());
    co_return slots;
  }
  if (!failed_with(read, Code::io)) CO_TRY(read);
  std::vector<SlotRecord> slots(count);
  for (uint64_t index = 0; read && index < count; ++index) {
    slots[index] = slot_in(std::span(table).subspan(index * sector_bytes, sector_bytes));
  }
  co_return slots;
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
  CO_ASSIGN(std::vector<SlotRecord> slots, co_await read_slots(device, 0, most_slots));
  CO_ASSIGN(const auto former,
            co_await read_slots(device, former_host_table.value - any_slot_table, former_hosts));
  slots.insert(slots.end(), former.begin(), former.end());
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
    namesakes.push_back({slot.name, Key{slot.key}, is_mounted, slot.ports, slot.paths});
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
