#include "daemon/name_history.h"

#include "base/hooks.h"
#include "layout/former_hosts.h"

namespace atsfs {
namespace {

const EventRecord* find_event(const NameHistory& history, uint32_t index, uint32_t number) {
  const auto event = std::ranges::find_if(history.events, [&](const EventRecord& each) {
    return each.victim.slot.value == index && each.victim.number == number;
  });
  return event == history.events.end() ? nullptr : &*event;
}

bool is_a_command(const std::string& name) { return name.starts_with(commands_name_prefix); }

bool has_kept_the_name(const NameHistory& history, uint64_t machine_id, const NameInUse& use) {
  return std::ranges::any_of(history.slots, [&](const SlotRecord& slot) {
    return slot.state == SlotState::live && slot.machine_id == machine_id &&
           use.hosts_keys.contains(Key{slot.key}) && slot.initiator == use.name;
  });
}

bool has_an_unseen_loss(const NameHistory& history) {
  for (size_t index = 0; index < history.slots.size(); ++index) {
    const SlotRecord& slot = history.slots[index];
    const size_t place = index < most_slots ? index : slot.recoverer.slot.value % most_slots;
    if (is_lost(slot) && history.seen.latest[place].number < slot.number) return true;
  }
  return false;
}

// An older version's farewell has no key, but bears the time of its life's own clock.
bool is_ending_of(const EventRecord& event, const SlotRecord& slot) {
  if (!event.is_farewell()) return slot.key != 0 && slot.key == event.victim_key;
  return slot.name == event.victim_name && slot.number == event.victim.number &&
         slot.joined <= event.time && event.time <= slot.beat_at;
}

bool is_accounted_for(const NameHistory& history, const EventRecord& event, const NameInUse& use) {
  // An older version's farewell does not give its version.
  if (event.is_farewell() && !event.victim_version.empty()) return true;
  return event.reason == TakeoverReason::restarted || is_a_command(event.victim_name) ||
         use.own_keys.contains(Key{event.victim_key}) ||
         std::ranges::any_of(history.slots, std::bind_front(is_ending_of, std::cref(event)));
}

bool may_hide_an_older_version(const NameHistory& history, uint64_t machine_id,
                               const NameInUse& use) {
  for (uint32_t index = 0; index < most_slots; ++index) {
    const SlotRecord& slot = history.slots[index];
    const bool has_left_in_silence =
        slot.state == SlotState::left && !records_its_name(slot) && is_of_an_older_release(slot);
    if (has_left_in_silence && slot.machine_id != machine_id && !is_lost(slot) &&
        !history.seen.has(slot) && !is_a_command(slot.name))
      return true;
    for (uint32_t next = slot.number; next > history.seen.latest[index].number + 1; --next) {
      const EventRecord* const event = find_event(history, index, next - 1);
      // A rescue slot is left with no event, by a command or by a host that goes on in another
      // slot.
      if (event ? !is_accounted_for(history, *event, use) : index < history.host_slots) return true;
    }
  }
  return false;
}

}  // namespace

std::optional<std::string> find_doubt(const NameHistory& history, uint64_t machine_id,
                                      const NameInUse& use) {
  if (use.has_kept_its_key || has_kept_the_name(history, machine_id, use)) return std::nullopt;
  if (history.is_damaged)
    return "the records of who had which initiator name are damaged, and no host has mended them";
  if (has_an_unseen_loss(history))
    return "the volume has lost the record of a host that may have had this initiator name";
  if (!history.has_always_recorded_names && !history.seen.saw_names_recorded &&
      guard("unrecorded_names_refuse_a_newcomer"))
    return "the volume dates from a release that did not record who had which initiator name";
  return std::nullopt;
}

std::optional<std::string> find_doubt_by_name(const NameHistory& history, uint64_t machine_id,
                                              const NameInUse& use, KeyReach reach) {
  if (history.forerunners == Forerunners::none || use.has_kept_its_key ||
      has_kept_the_name(history, machine_id, use) || history.seen.saw_older_versions_go)
    return std::nullopt;
  const bool are_isids_known =
      history.has_always_recorded_names && history.forerunners < Forerunners::with_unknown_isids;
  if (reach < (are_isids_known ? KeyReach::any : KeyReach::same_port)) return std::nullopt;
  if (history.forerunners != Forerunners::older_versions)
    return "a host of an earlier volume on this LUN may have left sessions, and the array's keys "
           "go "
           "by name";
  if (!may_hide_an_older_version(history, machine_id, use)) return std::nullopt;
  return "an older version may have left sessions that nothing records, and the array's keys go by "
         "name";
}

bool may_follow_an_unnoted_volume(const NameHistory& history, uint64_t machine_id,
                                  const NameInUse& use) {
  return history.forerunners == Forerunners::older_versions && !history.has_notes &&
         !use.has_kept_its_key && !has_kept_the_name(history, machine_id, use);
}

}  // namespace atsfs
