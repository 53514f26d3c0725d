#include "cluster/feature_switch.h"

#include "base/hooks.h"
#include "claim/fencing.h"

namespace atsfs {
namespace {

constexpr int max_proposals = 16;

Task<Status> require_of_every_host(HostSession& session, Features wanted) {
  CO_ASSIGN(const std::vector<Stamped<SlotRecord>> slots, co_await read_every_slot(session));
  std::vector<std::string> older;
  for (const auto& slot : slots) {
    if (slot.record.is_reusable() || !(wanted - slot.record.known_features)) continue;
    older.push_back(fmt::format("{} (atsfs {})", slot.record.name, slot.record.version));
  }
  const bool must_wait = !older.empty() && guard("feature_waits_for_every_host");
  if (!must_wait) co_return ok();
  co_return fail(Code::busy,
                 "{} cannot go on while these hosts lack it: {}; install the new atsfs there and "
                 "restart it, or evict a host that is dead",
                 to_string(wanted), fmt::join(older, ", "));
}

// Or a mender would finish the upgrade from the copy. `copy` must be older than this look at the
// original, since another upgrade proposes before it writes the copy.
Task<Status> take_back(Claim<Superblock>& superblock, Claim<Superblock>& copy, Features wanted) {
  CO_TRY(co_await superblock.load());
  Superblock next = copy.record();
  next.features = next.features - (wanted - superblock->features - superblock->proposed);
  if (next.features != copy->features) CO_TRY(co_await copy.try_write(next));
  co_return ok();
}

// False if somebody else has written to the superblock meanwhile.
Task<Result<bool>> propose_and_commit(HostSession& session, Claim<Superblock>& superblock,
                                      Features wanted, const HostCheck& check_hosts) {
  ATSFS_ASSERT(wanted && !(wanted & superblock->features));
  CO_TRY(co_await check_hosts(wanted));  // so that a refusal writes nothing
  Superblock next = superblock.record();
  next.proposed = wanted;
  CO_ASSIGN(const bool is_proposed, co_await superblock.try_write(next));
  if (!is_proposed) co_return false;
  if (guard("switcher_looks_after_proposing")) {
    CO_TRY(co_await check_hosts(wanted));
  }

  // The copy first: a repair from it must never switch off what is in use. It is written even if
  // it has them, so that take_back() loses to this.
  Claim<Superblock> copy(session, superblock_copy_address);
  CO_TRY(co_await copy.load_and_update([&](Superblock& next_copy) {
    next_copy.features = next_copy.features | wanted;
    return Decision::write;
  }));
  next.features = next.features | std::exchange(next.proposed, {});
  CO_ASSIGN(const bool is_on, co_await superblock.try_write(next));
  if (!is_on) CO_TRY(co_await take_back(superblock, copy, wanted));
  co_return is_on;
}

Task<Status> wait_until_all_have_heard(HostSession& session, Registry& registry,
                                       Heartbeat& heartbeat, Features wanted) {
  const Duration deadline = heartbeat.healthy_time() + session.patience();
  auto has_not_heard = [&](const Peer& peer) {
    return peer.is_live() && !registry.is_past_its_grace(peer) &&
           bool(wanted - peer.record.features_in_use);
  };
  heartbeat.announce_soon();
  for (;;) {
    const auto slow = std::ranges::find_if(registry.peers(), has_not_heard);
    if (slow == registry.peers().end()) co_return ok();
    if (heartbeat.healthy_time() > deadline) {
      co_return fail(Code::not_ready, "the features are on, but {} has not noticed; read its log",
                     slow->record.name);
    }
    CO_TRY(co_await heartbeat.next_tick());
  }
}

Task<Status> require_no_hosts(HostSession& session) {
  CO_ASSIGN(const Bytes table,
            co_await session.read_table({any_slot_table}, most_slots, Lane::metadata));
  const std::vector<std::string> hosts = mounted_hosts(table);
  const bool must_wait = !hosts.empty() && guard("pace_changes_only_when_idle");
  if (!must_wait) co_return ok();
  co_return fail(Code::busy,
                 "this grace would change the heartbeat or the timed fencing, which cannot be done "
                 "under {}; unmount or evict every host, and give the LUN's URL",
                 fmt::join(hosts, ", "));
}

// False if somebody else has written to the superblock meanwhile.
Task<Result<bool>> try_deadlines(HostSession& session, Claim<Superblock>& superblock,
                                 Deadlines wanted) {
  Superblock next = superblock.record();
  if (!Fencing::of(next).have_one_pace(next.deadlines(), wanted)) {
    CO_TRY(co_await require_no_hosts(session));  // so that a refusal writes nothing
    next.is_retiming = true;
    CO_ASSIGN(const bool is_proposed, co_await superblock.try_write(next));
    if (!is_proposed) co_return false;
    if (guard("retimer_looks_after_proposing")) CO_TRY(co_await require_no_hosts(session));
  }
  next.is_retiming = false;
  next.set_deadlines(wanted);
  co_return co_await superblock.try_write(next);
}

std::unexpected<Error> keeps_changing() {
  return fail(Code::not_ready, "the superblock keeps changing; try again");
}

// Whoever writes the copy last has looked at the original afterwards.
Task<Status> copy_deadlines(HostSession& session, Claim<Superblock>& superblock) {
  Claim<Superblock> copy(session, superblock_copy_address);
  for (int attempt = 0; attempt < max_proposals; ++attempt) {
    CO_TRY(co_await copy.load_and_update([&](Superblock& next) {
      next.set_deadlines(superblock->deadlines());
      return Decision::write;
    }));
    CO_TRY(co_await superblock.load());
    if (copy->deadlines() == superblock->deadlines()) co_return ok();
  }
  co_return keeps_changing();
}

}  // namespace

Task<Result<Deadlines>> change_deadlines(HostSession& session, Deadlines asked) {
  Claim<Superblock> superblock(session, superblock_address);
  CO_TRY(co_await superblock.load());
  for (int attempt = 0; attempt <= max_proposals; ++attempt) {
    CO_TRY(require_no_repair(superblock.record()));
    // Anew each time, since somebody else may have changed the one that is to be kept.
    Deadlines wanted = asked;
    if (asked.stale_window == 0s) wanted.stale_window = superblock->stale_window;
    if (asked.grace == 0s) wanted.grace = std::min(superblock->grace(), wanted.stale_window);
    CO_TRY(wanted.check());
    if (superblock->deadlines() != wanted) {
      CO_ASSIGN(const bool is_set, co_await try_deadlines(session, superblock, wanted));
      if (!is_set) continue;
    }
    CO_TRY(co_await copy_deadlines(session, superblock));
    co_return wanted;
  }
  co_return keeps_changing();
}

Task<Status> confirm_features(HostSession& session) {
  ATSFS_ASSERT(session.self());  // it writes before it reads
  const Features known = session.known_features();
  // Nothing can be proposed or switched on while the superblock is damaged.
  Claim<Superblock> original(session, superblock_address, Lane::control);
  Claim<Superblock> copy(session, superblock_copy_address, Lane::control);
  bool is_still_damaged = session.began_from_copy();
  if (is_still_damaged) {
    const Status loaded = co_await original.load();
    is_still_damaged = !loaded;
    // It was only misread, and the copy is ahead by a grow that never ended.
    if (loaded && original->shape.regions < session.geometry().regions &&
        guard("joiner_checks_the_size_of_the_copy")) {
      co_return fail(Code::not_ready, "the superblock was misread; try again");
    }
  }
  Claim<Superblock>& superblock = is_still_damaged ? copy : original;
  CO_TRY(co_await superblock.load_and_update([&](Superblock& next) -> Result<Decision> {
    if (guard("joiner_looks_after_joining")) TRY(require_features(next.features, known));
    TRY(require_no_repair(next));  // with timed fencing, nothing else keeps a slow joiner out
    const bool is_out_of_pace =
        !session.has_the_pace_of(next.deadlines()) && guard("joiner_checks_its_pace");
    if (is_out_of_pace)
      return fail(Code::not_ready, "the volume's grace has just changed; try again");
    const bool stops_a_retiming =
        std::exchange(next.is_retiming, false) && guard("joiner_stops_a_retiming");
    const bool strikes_out_a_proposal =
        next.proposed - known && guard("joiner_strikes_out_a_proposal");
    if (!strikes_out_a_proposal) return stops_a_retiming ? Decision::write : Decision::leave;
    reached("joiner_struck_out_a_proposal");
    next.proposed = {};
    return Decision::write;
  }));
  // The copy may be ahead, after an upgrade that met an older host and gave up.
  if (is_still_damaged && session.damage_watch())
    CO_TRY(co_await require_of_every_host(session, superblock->features));
  session.hear_of(session.superblock().features & superblock->features);  // joining has flushed
  co_return ok();
}

Task<Result<std::vector<Stamped<SlotRecord>>>> read_every_slot(HostSession& session) {
  const Geometry& geometry = session.geometry();
  CO_ASSIGN(const Bytes table, co_await session.read_table(geometry.slot_table,
                                                           geometry.slot_count(), Lane::metadata));
  std::vector<Stamped<SlotRecord>> slots;
  for (SlotIndex index; index.value < geometry.slot_count(); ++index) {
    CO_ASSIGN(auto slot,
              decode<SlotRecord>(sector_at(table, index.value), geometry, geometry.slot(index)));
    slots.push_back(std::move(slot));
  }
  co_return slots;
}

Task<Result<Features>> switch_on_if(HostSession& session, Features wanted, HostCheck check_hosts) {
  Claim<Superblock> superblock(session, superblock_address);
  CO_TRY(co_await superblock.load());
  const Features were_off = wanted - superblock->features;
  Backoff backoff(session, 1ms, 1s);
  for (int attempt = 0; wanted - superblock->features; ++attempt) {
    if (attempt == max_proposals) co_return keeps_changing();
    CO_ASSIGN(const bool is_on,
              co_await propose_and_commit(session, superblock, wanted - superblock->features,
                                          check_hosts));
    if (is_on) break;
    CO_TRY(co_await backoff.pause());
    CO_TRY(co_await superblock.load());
  }
  co_return were_off;
}

Task<Result<Features>> switch_on(HostSession& session, Registry& registry, Heartbeat& heartbeat,
                                 Features wanted) {
  const HostCheck check_hosts = std::bind_front(require_of_every_host, std::ref(session));
  CO_ASSIGN(const Features were_off, co_await switch_on_if(session, wanted, check_hosts));
  CO_TRY(co_await session.reread_superblock());
  CO_TRY(co_await registry.refresh());
  CO_TRY(co_await wait_until_all_have_heard(session, registry, heartbeat, wanted));
  co_return were_off;
}

bool is_behind_on_features(const HostSession& session, const Registry& registry) {
  return std::ranges::any_of(registry.peers(), [&](const Peer& peer) {
    return bool(peer.record.features_in_use - session.features());
  });
}

}  // namespace atsfs
