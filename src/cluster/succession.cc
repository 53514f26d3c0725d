#include "cluster/succession.h"

#include <spdlog/spdlog.h>

#include "base/hooks.h"
#include "cluster/events.h"
#include "cluster/former_hosts.h"
#include "cluster/rollback_mark.h"

namespace atsfs {
namespace {

uint64_t place_of(const HostSession& session, const HostIdentity& identity) {
  std::string text =
      fmt::format("{} {} {} ", identity.machine_id, identity.name, session.geometry().volume_id);
  if (guard("restart_record_names_its_lun")) {
    const DeviceInfo& lun = session.device().info();
    text.append(lun.description).append(lun.designators.begin(), lun.designators.end());
  }
  return XXH3_64bits(text.data(), text.size());
}

// Once a slot has been reused, only an event tells this LUN from a copy on which that life ended
// sooner, or never began.
enum class Ending { farewell, takeover, unknown, not_on_this_lun };

// `known` has what that life knew of itself, and the time of its farewell if it had begun one.
Task<Ending> find_ending(HostSession& session, EventRecord known) {
  Claim<EventRecord> event(session, session.geometry().event(known.victim), Lane::control);
  const Status loaded = co_await event.load();
  const bool said_farewell = known.time != WallTime{};
  if (!loaded || event->victim.number > known.victim.number) co_return Ending::unknown;
  if (event->victim != known.victim)
    co_return said_farewell ? Ending::not_on_this_lun : Ending::unknown;
  if (event->is_farewell())
    co_return event->time == known.time ? Ending::farewell : Ending::not_on_this_lun;
  if (event->victim_key == 0)  // its slot was lost
    co_return said_farewell ? Ending::unknown : Ending::takeover;
  const bool is_ours =
      event->victim_key == known.victim_key && event->victim_beats >= known.victim_beats;
  co_return is_ours ? Ending::takeover : Ending::not_on_this_lun;
}

constexpr uint64_t bytes_before_the_trail = 8 * KiB;

std::span<uint8_t> trail_in(LastingMemory& memory) {
  return memory.bytes().subspan(bytes_before_the_trail);
}

}  // namespace

Succession::Succession(HostSession& session, Registry& registry, LastingMemory* memory)
    : session_(session), registry_(registry) {
  static_assert(Lasting<RestartRecord>::bytes <= bytes_before_the_trail);
  if (!memory) return;
  memory_.emplace(*memory,
                  Lasting<RestartRecord>(memory->bytes().first<Lasting<RestartRecord>::bytes>()));
}

Task<Status> Succession::read_record(const HostIdentity& identity) {
  ATSFS_ASSERT(record_.place == 0);  // only once
  identity_ = identity;
  const std::optional<RestartRecord> found = memory_ ? memory_->record.load() : std::nullopt;
  if (!found || found->place != place_of(session_, identity_) ||
      !session_.geometry().has_slot(found->life())) {
    begin_history();
    co_return ok();
  }
  record_ = *found;
  if (record_.key == 0) co_return ok();

  Claim<SlotRecord> slot(session_, session_.geometry().slot(record_.life().slot), Lane::control);
  Status loaded = co_await slot.load();
  CO_TRY(session_.alive());
  if (loaded && slot->key == 0 && slot->number != 0 && slot->number <= record_.number)
    loaded = fail(Code::damaged, "its slot was destroyed, and no host had a copy");
  const bool has_left = record_.farewell != 0 && slot->state == SlotState::left;
  Ending ending = !loaded ? Ending::unknown : has_left ? Ending::farewell : Ending::takeover;
  // A rescue slot is left with no event.
  const bool is_a_hosts = record_.slot < session_.geometry().host_slots;
  const bool is_reused = slot->number > record_.number && is_a_hosts;
  const bool was_leaving = record_.farewell != 0 && !has_left;
  if (loaded && (is_reused || was_leaving) && !is_another_history(slot)) {
    const EventRecord known{.victim = record_.life(),
                            .time = WallTime(WallTime::duration(record_.farewell)),
                            .victim_key = record_.key,
                            .victim_beats = record_.beats};
    ending = Ending::farewell;
    if (guard("reused_slot_needs_a_farewell")) ending = co_await find_ending(session_, known);
    // A mender raises the number of a free slot, and keeps the rest.
    if (slot->key == record_.key && slot->beats >= record_.beats &&
        guard("mended_slot_is_no_reuse")) {
      if (has_left && slot->beat_at >= known.time) ending = Ending::farewell;
      if (ending == Ending::unknown && slot->drained) ending = Ending::takeover;
    }
    if (ending == Ending::unknown) {
      const bool was_taken_over = co_await is_a_former_host(session_, record_.key, record_.beats);
      if (was_taken_over) ending = Ending::takeover;
    }
    if (ending >= Ending::unknown && record_.farewell != 0) {
      const bool is_known = co_await is_known_to_have_left(session_, record_.key, known.time);
      if (is_known) ending = Ending::farewell;
    }
    CO_TRY(session_.alive());
    if (!is_reused && ending != Ending::farewell) ending = Ending::takeover;  // its slot is proof
  }
  if (ending == Ending::takeover && !is_another_history(slot)) {
    // Its slot shows only a rollback to before its last heartbeat.
    const Result<bool> lacks_a_change = co_await session_.device().lacks_part_of_a_trail(
        trail_in(memory_->whole), {record_.key},
        rollback_mark_of(session_.geometry(), record_.life(), record_.version));
    CO_ASSIGN(const bool has_gone_back, session_.watch(lacks_a_change));
    if (has_gone_back) ending = Ending::not_on_this_lun;
  }
  if (ending == Ending::unknown) {
    spdlog::warn("the last mount's guests cannot go on, as the LUN may have gone back in time: {}",
                 loaded ? "its slot has been reused" : loaded.error().message);
    break_lineage(true);
  } else if (is_another_history(slot) || ending == Ending::not_on_this_lun) {
    spdlog::warn("this LUN is older than when {} last used it: it is a clone, or was rolled back",
                 identity_.name);
    begin_history();
  } else {
    may_yet_inherit_ = ending == Ending::takeover;
  }
  co_return session_.alive();
}

// A takeover on a clone raises the version there too, but not the count of heartbeats.
bool Succession::is_another_history(const Claim<SlotRecord>& slot) const {
  if (!guard("older_clone_is_another_history")) return false;
  if (slot.version() < record_.version || slot->number < record_.number) return true;
  return slot->number == record_.number &&
         (slot->key != record_.key || slot->beats < record_.beats);
}

// Also if it had said farewell, since this recovery's event will replace that.
void Succession::inherit(Incarnation victim) {
  if (victim == record_.life()) name_self();
}

void Succession::begin() {
  ATSFS_ASSERT(session_.self() && session_.self().slot.value < session_.geometry().host_slots);
  if (session_.is_fenced()) return;  // the next life may yet inherit
  if (may_yet_inherit_ && guard("takeover_breaks_the_lineage")) {
    spdlog::info("the last mount's guests wait for 'atsfs resume', as a peer took it over");
    break_lineage(false);
  }
  name_self();
  if (memory_) session_.device().leave_a_trail(trail_in(memory_->whole), identity_.key);
}

void Succession::note_own_slot() {
  if (!names_self()) return;
  const Peer& own = registry_.peer(session_.self().slot);
  RestartRecord next = record_;
  next.version = own.version;
  next.beats = own.record.beats;
  store(next);
}

// No slot has that version, so the next life finds the LUN older than this one left it.
void Succession::note_gone_back() {
  if (!names_self()) return;
  RestartRecord next = record_;
  next.version = UINT64_MAX;
  store(next);
}

Task<> Succession::note_clean_exit() {
  if (!memory_ || !names_self()) co_return;
  const EventRecord farewell{.victim = session_.self(),
                             .recoverer = session_.self(),
                             .time = session_.runtime().wall_time(),
                             .victim_name = identity_.name,
                             .victim_version = identity_.version};
  RestartRecord next = record_;
  next.farewell = farewell.time.time_since_epoch().count();
  store(next);
  co_await record_event(session_, farewell, Lane::control);
}

void Succession::begin_history() {
  store({.place = place_of(session_, identity_), .lineage = {session_.runtime().random()}});
}

void Succession::break_lineage(bool is_in_doubt) {
  reached("lineage_broken");
  const Lineage next{record_.lineage.history, record_.lineage.breaks + 1};
  store({record_.place, next, is_in_doubt ? next.breaks : record_.doubted_before});
  may_yet_inherit_ = false;
}

bool Succession::names_self() const {
  return record_.key == identity_.key.value && record_.life() == session_.self();
}

void Succession::name_self() {
  const Peer& own = registry_.peer(session_.self().slot);
  store({.place = record_.place,
         .lineage = record_.lineage,
         .doubted_before = record_.doubted_before,
         .key = identity_.key.value,
         .slot = own.slot.value,
         .number = session_.self().number,
         .version = own.version,
         .beats = own.record.beats});
  may_yet_inherit_ = false;
}

void Succession::store(const RestartRecord& next) {
  record_ = next;
  if (!memory_) return;
  memory_->record.store(record_);
  memory_->whole.note_change();
}

}  // namespace atsfs
