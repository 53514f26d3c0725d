#include "cluster/succession.h"

#include <spdlog/spdlog.h>

#include "base/hooks.h"
#include "cluster/events.h"

namespace atsfs {
namespace {

constexpr size_t parallel_writes = 128;
constexpr std::string_view flush_has_failed = "the array failed a flush of them";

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
  // Without Feature::stale_guests.
  if (event->victim_key == 0) co_return said_farewell ? Ending::unknown : Ending::takeover;
  const bool is_ours =
      event->victim_key == known.victim_key && event->victim_beats >= known.victim_beats;
  co_return is_ours ? Ending::takeover : Ending::not_on_this_lun;
}

}  // namespace

Succession::Succession(HostSession& session, Registry& registry, LastingMemory* memory)
    : session_(session), registry_(registry) {
  static_assert(Lasting<RestartRecord>::bytes <= SavedWrites::bytes_left_to_owner);
  if (!memory) return;
  memory_.emplace(*memory,
                  Lasting<RestartRecord>(memory->bytes().first<Lasting<RestartRecord>::bytes>()),
                  SavedWrites(*memory));
}

Task<Status> Succession::read_record(const HostIdentity& identity) {
  ATSFS_ASSERT(!session_.self());
  identity_ = identity;
  if (memory_) session_.device().save_writes_in(memory_->writes);
  const std::optional<RestartRecord> found = memory_ ? memory_->record.load() : std::nullopt;
  if (!found || found->place != place_of(session_, identity_) ||
      !session_.geometry().has_slot(found->life())) {
    begin_history();
    co_return ok();
  }
  record_ = *found;
  if (record_.key == 0) co_return ok();

  Claim<SlotRecord> slot(session_, session_.geometry().slot(record_.life().slot), Lane::control);
  const Status loaded = co_await slot.load();
  CO_TRY(session_.alive());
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
    CO_TRY(session_.alive());
    if (!is_reused && ending != Ending::farewell) ending = Ending::takeover;  // its slot is proof
  }
  if (ending == Ending::unknown) {
    break_lineage(loaded ? "its slot has been reused" : loaded.error().message);
  } else if (is_another_history(slot) || ending == Ending::not_on_this_lun) {
    spdlog::warn("this LUN is older than when {} last used it: it is a clone, or was rolled back",
                 identity_.name);
    begin_history();
  } else {
    owes_writes_ = ending == Ending::takeover;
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

Task<Status> Succession::inherit(Incarnation victim) {
  auto turn = co_await settling_.acquire();
  if (victim != record_.life()) co_return ok();
  if (!owes_writes_) {
    name_self();  // it had said farewell, and this recovery's event will replace that
    co_return ok();
  }
  const Status sent = co_await send_saved_writes();
  CO_TRY(session_.alive());
  if (sent) {
    name_self();
  } else {
    break_lineage(sent.error().message);
  }
  co_return ok();
}

Task<Status> Succession::send_saved_writes() {
  ATSFS_ASSERT(memory_ && owes_writes_);
  if (memory_->writes.resend_policy() == ResendPolicy::none)
    co_return fail(Code::io, "{}", flush_has_failed);
  CO_ASSIGN(const std::vector<Piece> saved, memory_->writes.read());
  if (saved.empty()) co_return ok();
  if (!guard("inherited_writes_are_sent")) co_return ok();
  reached("inherited_writes_sent");
  TaskGroup group(session_.runtime());
  for (const Piece& piece : newest_content(saved)) {
    co_await group.wait_until_fewer_than(parallel_writes);
    group.spawn(send(piece));
  }
  const Status sent = co_await group.join();
  // After a failure too: this host may yet yield the job, and could then still send the rest again.
  if (guard("inherited_writes_are_flushed")) CO_TRY(co_await session_.barrier(Lane::recovery));
  CO_TRY(sent);
  spdlog::info("sent {} unflushed writes of the last mount again", saved.size());
  co_return ok();
}

// No other host could do this in our place, so a write that is recalled is tried once more.
Task<Status> Succession::send(Piece piece) {
  auto attempt = [&] {
    if (!piece.data) return session_.zero({&piece.extent, 1}, Lane::recovery);
    const std::span data(piece.data, piece.extent.sectors * sector_bytes);
    return session_.write(piece.extent.first, data, Lane::recovery);
  };
  const Status sent = co_await attempt();
  if (!was_recalled(sent)) co_return sent;
  co_return co_await attempt();
}

Task<> Succession::begin(const FindLosses& find_losses) {
  ATSFS_ASSERT(session_.self() && session_.self().slot.value < session_.geometry().host_slots);
  auto turn = co_await settling_.acquire();
  if (session_.is_fenced()) co_return;  // the next life may yet inherit
  const bool lineage_breaks = owes_writes_ && guard("lineage_needs_inherited_writes");
  if (lineage_breaks) {
    co_await give_up_writes(find_losses);
    if (session_.is_fenced()) co_return;
  }
  name_self();
  ATSFS_ASSERT(names_self() && !owes_writes_);  // the saved writes are those of the life it names
  if (memory_) memory_->writes.begin_saving();
}

Task<> Succession::give_up_writes(const FindLosses& find_losses) {
  ATSFS_ASSERT(memory_ && owes_writes_);
  const Result<std::vector<Piece>> saved = memory_->writes.read();
  if (!saved) co_return break_lineage(saved.error().message);
  const Result<std::vector<FileIndex>> lost = co_await find_losses(record_.life(), *saved);
  if (session_.is_fenced()) co_return;  // the next life compares them
  if (!lost) co_return break_lineage(lost.error().message);
  // Only now, for a flush may also have failed during the comparison.
  const ResendPolicy enough = saved->empty() ? ResendPolicy::resend : ResendPolicy::compare;
  const bool is_beyond_comparing =
      memory_->writes.resend_policy() > enough && guard("failed_flush_is_not_compared_away");
  if (is_beyond_comparing) co_return break_lineage(flush_has_failed);
  break_lineage("a peer took it over", &*lost);
}

void Succession::note_own_slot() {
  if (!names_self()) return;
  const Peer& own = registry_.peer(session_.self().slot);
  RestartRecord next = record_;
  next.version = own.version;
  next.beats = own.record.beats;
  store(next);
}

Task<> Succession::note_clean_exit() {
  if (!memory_ || !names_self()) co_return;
  const EventRecord farewell{.victim = session_.self(),
                             .recoverer = session_.self(),
                             .time = session_.runtime().wall_time(),
                             .victim_name = identity_.name};
  RestartRecord next = record_;
  next.farewell = farewell.time.time_since_epoch().count();
  store(next);
  memory_->writes.clear();
  co_await record_event(session_, farewell, Lane::control);
}

void Succession::begin_history() {
  store({.place = place_of(session_, identity_), .lineage = {session_.runtime().random()}});
}

void Succession::break_lineage(std::string_view why, const std::vector<FileIndex>* lost) {
  reached("lineage_broken");
  RestartRecord next{
      record_.place, {record_.lineage.history, record_.lineage.breaks + 1}, record_.losses};
  if (lost) {
    spdlog::info("the last mount's guests wait for 'atsfs resume', as {}. {} files lost writes",
                 why, lost->size());
    next.losses.add(*lost, next.lineage);
  } else {
    spdlog::warn("the last mount's guests cannot go on, as its unflushed writes may be lost: {}",
                 why);
    next.losses.add_everything(next.lineage);
  }
  store(next);
  owes_writes_ = false;
}

bool Succession::names_self() const {
  return record_.key == identity_.key.value && record_.life() == session_.self();
}

void Succession::name_self() {
  if (memory_) memory_->writes.clear();
  const Peer& own = registry_.peer(session_.self().slot);
  store({.place = record_.place,
         .lineage = record_.lineage,
         .losses = record_.losses,
         .key = identity_.key.value,
         .slot = own.slot.value,
         .number = session_.self().number,
         .version = own.version,
         .beats = own.record.beats});
  owes_writes_ = false;
}

void Succession::store(const RestartRecord& next) {
  record_ = next;
  if (!memory_) return;
  memory_->record.store(record_);
  memory_->whole.note_change();
}

}  // namespace atsfs
