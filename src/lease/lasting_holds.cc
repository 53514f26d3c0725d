#include "lease/lasting_holds.h"

#include <set>

#include "claim/claim.h"
#include "cluster/former_hosts.h"
#include "layout/former_hosts.h"

namespace atsfs {
namespace {

constexpr Duration wait_for_a_guests_end = 2s, gap_between_looks = 100ms;

enum class Whereabouts : uint8_t { away, returning, settled };

Whereabouts whereabouts_of(const SlotRecord& last, const Registry& registry) {
  if (last.name.starts_with(commands_name_prefix)) return Whereabouts::settled;
  bool is_away = last.state != SlotState::left && !last.is_forgotten;
  for (const Peer& peer : registry.peers()) {
    const SlotRecord& slot = peer.record;
    if (slot.name != last.name) continue;
    if (!slot.is_reusable() && slot.beats < beats_to_lock_anew) return Whereabouts::returning;
    if (!slot.is_reusable() || (slot.state == SlotState::left && slot.joined > last.joined))
      is_away = false;
    // That life has had its time, so what it still needed is under its own name.
    if (slot.number > last.number && slot.joined > last.joined && slot.beats >= beats_to_lock_anew)
      is_away = false;
  }
  return is_away ? Whereabouts::away : Whereabouts::settled;
}

// Each is in two pages of the table of former hosts.
bool may_have_lost_a_record(const Bytes& table) {
  std::set<uint64_t> pages;
  for (uint64_t index = 0; index < former_hosts; ++index) {
    if (is_garbled_slot(sector_at(table, index))) pages.insert(index / page_sectors);
  }
  return pages.size() > 1;
}

Task<Result<std::string>> look_for_host_with(ByteRange byte, LeaseContext& context, FileId file,
                                             Incarnation except) {
  Claim<LockRecord> locks(context.session, context.geometry().directory(file.index));
  CO_TRY(co_await locks.load());
  if (locks.record().generation != file.generation) co_return std::string();
  Registry& registry = context.registry;
  for (const Incarnation host : locks->hosts_with(byte)) {
    if (host == except) continue;
    if (host == context.session.self()) co_return registry.peer(host.slot).record.name;
    CO_TRY(co_await registry.refresh(host));
    CO_ASSIGN(const bool has_ended, co_await registry.need_and_await(host));
    if (has_ended) CO_TRY(co_await registry.refresh());  // its next life may be in any slot
    EndedLives lives(registry);
    if (has_ended) CO_TRY(co_await lives.look_up(context.session, locks.record()));
    if (!has_ended || lives.outlasts({byte}, host)) co_return registry.name_of(host);
  }
  co_return std::string();
}

}  // namespace

bool is_arriving(const Token& token) {
  const bool is_new = token.guest.awaits_its_first_hold() ||
                      (token.program == Program::incoming_guest && !token.guest.has_held);
  return is_new && !token.needs_lease();
}

Task<Status> EndedLives::look_up(HostSession& session, LockRecord record) {
  const Geometry& geometry = session.geometry();
  decltype(displaced_) found;
  Bytes table;
  for (const Incarnation life : record.hosts_with(snapshot_bytes)) {
    if (registry_.peer(life.slot).record.number <= life.number || found.contains(life)) continue;
    std::optional<SlotRecord>& its = found[life];
    if (displaced_.contains(life) && !displaced_.at(life)) continue;
    if (table.empty()) {
      CO_ASSIGN(table,
                co_await session.read_table(former_host_table, former_hosts, Lane::metadata));
    }
    CO_ASSIGN(const Bytes bytes,
              co_await session.read_table(geometry.event(life), 1, Lane::metadata));
    const auto event = decode<EventRecord>(bytes, geometry, geometry.event(life));
    const bool has_its_event = event && event->record.victim == life;
    // The table does not say which slot a life had. With no event, any of that number may be it.
    for (uint64_t index = 0; index < former_hosts; ++index) {
      const auto former =
          decode<SlotRecord>(sector_at(table, index), geometry, former_host_table + index);
      if (!former) continue;
      const SlotRecord& slot = former->record;
      const bool may_be_it =
          has_its_event ? slot.key == event->record.victim_key : slot.number == life.number;
      if (!may_be_it || slot.state != SlotState::recovered || slot.name.empty()) continue;
      if (!its || whereabouts_of(*its, registry_) == Whereabouts::settled) its = slot;
    }
    if (!its && may_have_lost_a_record(table)) found.erase(life);
  }
  displaced_ = std::move(found);
  co_return ok();
}

const SlotRecord* EndedLives::record_of(Incarnation life) const {
  const SlotRecord& present = registry_.peer(life.slot).record;
  if (present.number <= life.number) return &present;
  const auto found = displaced_.find(life);
  if (found == displaced_.end()) return nullptr;
  return found->second ? &*found->second : &present;
}

std::string EndedLives::name_of(Incarnation life) const {
  const SlotRecord* last = record_of(life);
  return last ? last->name : "";
}

bool EndedLives::outlasts(LockedRange lock, Incarnation ended) const {
  if (lock.exclusive || !lock.range.overlaps(snapshot_bytes) || lock.range == second_guest_byte)
    return false;
  const SlotRecord* last = record_of(ended);
  if (!last) return true;
  const Whereabouts host = whereabouts_of(*last, registry_);
  return host == Whereabouts::returning ||
         (host == Whereabouts::away && lock.range.first < second_guest_byte.first);
}

Task<Result<std::string>> find_host_with(ByteRange byte, LeaseContext& context, FileId file,
                                         Incarnation except) {
  for (const Duration deadline = context.deadline(wait_for_a_guests_end);;) {
    CO_ASSIGN(const std::string host, co_await look_for_host_with(byte, context, file, except));
    if (host.empty() || context.has_passed(deadline)) co_return host;
    CO_TRY(co_await context.session.sleep(gap_between_looks));
  }
}

}  // namespace atsfs
