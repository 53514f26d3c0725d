#include "cluster/former_hosts.h"

#include <spdlog/spdlog.h>

#include <bitset>
#include <set>

#include "claim/claim.h"
#include "claim/damage_watch.h"
#include "claim/fencing.h"
#include "layout/former_hosts.h"
#include "layout/locks.h"

namespace atsfs {
namespace {

constexpr size_t copies = 2;
static_assert(former_host_table.value % page_sectors == 0 && former_hosts % page_sectors == 0);
using Pages = std::bitset<former_hosts / page_sectors>;

bool is_same_life(const SlotRecord& one, const SlotRecord& other) {
  return one.key == other.key && one.number == other.number && one.initiator == other.initiator &&
         (one.key != 0 || one.recoverer == other.recoverer);
}

Task<Result<Bytes>> read_the_table(HostSession& session) {
  return session.read_table(former_host_table, former_hosts, Lane::metadata);
}

Pages pages_where(const Bytes& table, auto condition) {
  Pages pages;
  for (uint64_t index = 0; index < former_hosts; ++index) {
    if (condition(sector_at(table, index))) pages.set(index / page_sectors);
  }
  return pages;
}

// The record of an unmount only repeats its event, so it gives way to any other.
bool is_spare(const SlotRecord& record) {
  return record.state == SlotState::empty || record.state == SlotState::left;
}

// Whether that host has had a later life of so many heartbeats, or nobody waits for it.
bool has_returned(const SlotRecord& record, uint64_t beats, const Bytes& table,
                  std::span<const Peer> peers) {
  auto is_later = [&](const SlotRecord& life) {
    return life.name == record.name && life.joined > record.joined &&
           (life.beats >= beats || life.state == SlotState::left);
  };
  return record.is_forgotten || record.name.starts_with(commands_name_prefix) ||
         std::ranges::any_of(peers, is_later, &Peer::record) ||
         pages_where(table, [&](auto bytes) { return is_later(slot_in(bytes)); }).any();
}

// The numbers of the ended lives that have a snapshot's lock. The table does not know their slots.
struct Holders {
  std::set<uint32_t> numbers;
  bool are_unknown = false;  // a lock record is damaged
};

Task<Result<Holders>> find_holders(HostSession& session, std::span<const Peer> peers) {
  constexpr uint32_t files_per_read = 2048;
  const Geometry& geometry = session.geometry();
  Holders holders;
  for (uint32_t first = 0; first < geometry.files; first += files_per_read) {
    const uint32_t count = std::min(files_per_read, geometry.files - first);
    CO_ASSIGN(const Bytes table,
              co_await session.read_table(geometry.directory({first}), count, Lane::metadata));
    for (uint32_t step = 0; step < count; ++step) {
      const auto locks =
          decode<LockRecord>(sector_at(table, step), geometry, geometry.directory({first + step}));
      holders.are_unknown |= !locks;
      if (!locks) continue;
      for (const Incarnation life : locks->record.hosts_with(snapshot_bytes)) {
        if (peers.empty() || peers[life.slot.value].shows_ended(life))
          holders.numbers.insert(life.number);
      }
    }
  }
  co_return holders;
}

// The record of a host that is still away lets its guests resume, so it gives way last.
enum class Room { if_blank, if_spare, if_settled, if_returned, if_free, at_any_cost };

// What shows which records may give way.
struct Evidence {
  std::span<const Peer> peers;
  Holders holders{.are_unknown = true};  // only a table that is full is worth reading them for

  // Such a record never gives way.
  bool keeps_a_snapshot(const SlotRecord& record, const Bytes& table) const {
    return record.state == SlotState::recovered && !record.name.empty() &&
           (holders.are_unknown || holders.numbers.contains(record.number)) &&
           !has_returned(record, beats_to_lock_anew, table, peers) &&
           guard("record_that_keeps_a_snapshot_stays");
  }
};

// Whether two pages have the record afterwards. `table` may be out of date.
Task<Result<bool>> store(HostSession& session, const Bytes& table, SlotRecord record, Room room,
                         Evidence evidence = {}) {
  auto gives_way = [&](const SlotRecord& old) {
    if (is_spare(old)) return true;
    if (room <= Room::if_spare || evidence.keeps_a_snapshot(old, table)) return false;
    if (room == Room::at_any_cost) return !is_lost(old) || is_lost(record);
    if (may_have_left_a_name(old)) return false;
    return room == Room::if_free ||
           has_returned(old, room == Room::if_settled ? beats_to_lock_anew : 0, table,
                        evidence.peers) ||
           !guard("absent_hosts_record_gives_way_last");
  };
  Pages have_it =
      pages_where(table, [&](auto bytes) { return is_same_life(slot_in(bytes), record); });
  Pages bad = pages_where(table, is_unreadable);
  for (uint64_t step = 0; step < former_hosts && have_it.count() < copies; ++step) {
    const uint64_t index = (record.key + step) % former_hosts, page = index / page_sectors;
    if (have_it[page] || bad[page]) continue;
    const auto there = sector_at(table, index);
    if (room == Room::if_blank && !is_all_zeros(there)) continue;
    if (room == Room::if_spare && (!is_spare(slot_in(there)) || is_garbled_slot(there))) continue;
    if (!gives_way(slot_in(there))) continue;
    // ed8c2640 cannot replace what an earlier volume has left, so half is kept for it.
    if (record.state == SlotState::left && index % 2 == 0) continue;
    if (slot_in(there).state == SlotState::left &&
        !is_record_of(there, session.geometry(), former_host_table + index)) {
      SectorBytes foreign;
      std::ranges::copy(there, foreign.begin());
      const SectorBytes blank{};
      (void)co_await session.compare_and_write(former_host_table + index, foreign, blank,
                                               Lane::metadata);
    }
    Claim<SlotRecord> place(session, former_host_table + index);
    Result<bool> written = co_await place.try_write(record, ClaimedSector::Damage::overwrite);
    if (written == false && gives_way(place.record())) written = co_await place.try_write(record);
    bad[page] = failed_with(written, Code::io);
    // With Code::damaged, some other record has strayed there.
    if (bad[page] || failed_with(written, Code::damaged)) continue;
    CO_TRY(written);
    have_it[page] = is_same_life(place.record(), record);
  }
  co_return have_it.count() >= copies;
}

std::unexpected<Error> has_no_room() {
  return fail(Code::no_space,
              "too many hosts that were taken over are still away, and may have snapshots in use; "
              "run 'atsfs host forget' for those that will not return");
}

// It speaks for the records that it replaces too.
Task<Status> note_loss(HostSession& session, const Bytes& table, Incarnation newest,
                       const Evidence& evidence) {
  CO_ASSIGN(const bool is_stored,
            co_await store(session, table, loss_up_to(newest), Room::at_any_cost, evidence));
  if (is_stored) co_return ok();
  if (pages_where(table, is_unreadable).none()) co_return has_no_room();
  co_return fail(Code::io, "cannot write the table of former hosts; check the array");
}

// `next` is the life that will replace the record in its slot.
Task<Status> remember(HostSession& session, SlotRecord record, Incarnation next,
                      std::vector<Peer> peers = {}) {
  Evidence evidence{peers};
  Bytes table;
  bool keeps_a_snapshot = false;
  for (const Room room :
       {Room::if_spare, Room::if_settled, Room::if_returned, Room::if_free, Room::at_any_cost}) {
    if (room == Room::if_returned) {
      CO_ASSIGN(evidence.holders, co_await find_holders(session, peers));
      keeps_a_snapshot = !peers.empty() && evidence.keeps_a_snapshot(record, table);
    }
    if (room == Room::if_free && !keeps_a_snapshot && !may_have_left_a_name(record)) co_return ok();
    if (room == Room::at_any_cost) {
      CO_TRY(co_await note_loss(session, table, next, evidence));
      if (!keeps_a_snapshot) co_return ok();
    }
    CO_ASSIGN(table, co_await read_the_table(session));
    CO_ASSIGN(const bool is_stored, co_await store(session, table, record, room, evidence));
    if (is_stored) co_return ok();
  }
  co_return has_no_room();
}

// Its guests can then be resumed although its event is lost. Nothing waits for a failure here.
Task<> remember_unmount(HostSession& session, SlotRecord record) {
  // An older version's record would vouch for sessions that it does not name.
  if (!records_its_name(record) || is_of_an_older_release(record)) co_return;
  if (!session.damage_watch() || record.key == 0 || record.name.starts_with(commands_name_prefix) ||
      !guard("unmount_is_remembered"))
    co_return;
  record.initiator = record.ports = 0;
  for (const Room room : {Room::if_blank, Room::if_spare}) {
    const Result<Bytes> table = co_await read_the_table(session);
    if (!table) co_return;
    const Result<bool> is_stored = co_await store(session, *table, record, room);
    if (is_stored != false) co_return;
  }
}

// Zeros make a page readable again. Whoever writes them then looks for records with one copy, since
// another host may have been quicker, and have put one there.
Task<Status> mend(HostSession& session, Bytes& table) {
  const Pages bad = pages_where(table, is_unreadable);
  const Pages damaged = bad | pages_where(table, is_garbled_slot);
  if (damaged.count() >= copies) {
    Evidence evidence;
    CO_ASSIGN(evidence.holders, co_await find_holders(session, {}));
    CO_TRY(co_await note_loss(session, table, session.self(), evidence));
  }
  for (uint64_t index = 0; index < former_hosts; ++index) {
    if (bad[index / page_sectors] || !is_garbled_slot(sector_at(table, index))) continue;
    SectorBytes garbage;
    std::ranges::copy(sector_at(table, index), garbage.begin());
    const SectorBytes blank{};
    CO_TRY(co_await session.compare_and_write(former_host_table + index, garbage, blank,
                                              Lane::metadata));
  }
  for (uint64_t page = 0; page < bad.size(); ++page) {
    if (!bad[page]) continue;
    const Bytes zeros(page_bytes);
    CO_TRY(co_await session.write(former_host_table + page * page_sectors, zeros, Lane::metadata));
    spdlog::warn("a page of the table of former hosts could not be read, and is written again");
  }
  if (damaged.any()) {
    CO_ASSIGN(table, co_await read_the_table(session));
  }
  for (uint64_t index = 0; index < former_hosts; ++index) {
    const auto found =
        decode<SlotRecord>(sector_at(table, index), session.geometry(), former_host_table + index);
    if (!found || !may_have_left_a_name(found->record)) continue;
    auto has_it = [&](auto bytes) { return is_same_life(slot_in(bytes), found->record); };
    if (pages_where(table, has_it).count() >= copies) continue;
    CO_TRY(co_await store(session, table, found->record, Room::if_free));
    CO_ASSIGN(table, co_await read_the_table(session));
  }
  co_return ok();
}

}  // namespace

// A joiner has ended the sessions of its own name, and of its own machine.
Task<Status> remember_former_host(HostSession& session, std::vector<Peer> peers, SlotIndex index,
                                  uint64_t machine_id) {
  SlotRecord slot = peers[index.value].record;
  const bool is_its_own = slot.initiator != 0 ? slot.initiator == session.device().initiator().name
                                              : slot.machine_id == machine_id;
  if (may_have_left_sessions(slot) && !is_its_own) slot.state = SlotState::recovered;
  if (is_lost(slot)) slot = loss_up_to({index, slot.number});
  if (is_its_own) slot.initiator = slot.ports = 0;
  const bool may_resume = slot.state == SlotState::recovered &&
                          slot.reason != TakeoverReason::restarted &&
                          index.value < session.geometry().host_slots;
  const bool is_needed = may_have_left_a_name(slot) ? !is_its_own : may_resume;
  if (slot.state == SlotState::left && index.value < session.geometry().host_slots)
    co_await remember_unmount(session, slot);
  if (!is_needed) co_return session.alive();
  if (!guard("reused_slot_is_remembered")) co_return ok();
  co_return co_await remember(session, slot, {index, slot.number + 1}, std::move(peers));
}

Task<Status> remember_loose_sessions(HostSession& session, SlotRecord own) {
  const Initiator initiator = session.device().initiator();
  if (initiator.loose_sessions == 0) co_return ok();
  own.state = SlotState::recovered;
  own.initiator = initiator.name;
  own.ports = initiator.ports;
  co_return co_await remember(session, own, {session.self().slot, own.number + 1});
}

Task<bool> is_a_former_host(HostSession& session, uint64_t key, uint64_t beats) {
  const Result<Bytes> table =
      co_await session.read_table(former_host_table, former_hosts, Lane::control);
  co_return table&& pages_where(*table, [&](auto bytes) {
    const SlotRecord slot = slot_in(bytes);
    return slot.key == key && slot.beats >= beats && slot.drained;
  }).any();
}

Task<bool> is_known_to_have_left(HostSession& session, uint64_t key, WallTime farewell) {
  const Result<Bytes> table =
      co_await session.read_table(former_host_table, former_hosts, Lane::control);
  auto shows_it = [&](auto bytes) {
    const SlotRecord slot = slot_in(bytes);
    return slot.key == key && slot.state == SlotState::left && slot.beat_at >= farewell;
  };
  co_return table.has_value() && pages_where(*table, shows_it).any();
}

Task<Status> mend_former_hosts(HostSession& session) {
  CO_ASSIGN(Bytes table, co_await read_the_table(session));
  if (pages_where(table, is_garbled_slot).none()) co_return ok();
  // The array may only have stumbled, and zeros over two sound pages would lose records.
  CO_TRY(co_await session.sleep(session.beat_interval()));
  CO_ASSIGN(const Bytes again, co_await read_the_table(session));
  if (again != table || pages_where(table, is_garbled_slot).count() >= copies)
    co_return fail(Code::damaged, "it reads differently each time, or more than 4 KiB is damaged");
  co_return co_await mend(session, table);
}

Task<std::vector<Sector>> find_former_owners(HostSession& session) {
  std::vector<Sector> found;
  const uint64_t name = session.device().initiator().name;
  if (name == 0) co_return found;
  Result<Bytes> table = co_await read_the_table(session);
  if (table && session.damage_watch()) {
    if (const Status mended = co_await mend(session, *table); !mended)
      spdlog::warn("cannot mend the table of former hosts: {}", mended.error().message);
  }
  for (uint64_t index = 0; table && index < former_hosts; ++index) {
    if (slot_in(std::span(*table).subspan(index * sector_bytes, sector_bytes)).initiator == name)
      found.push_back(former_host_table + index);
  }
  co_return found;
}

}  // namespace atsfs
