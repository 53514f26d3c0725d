#include "cluster/membership.h"

#include <spdlog/spdlog.h>

#include "base/hooks.h"
#include "claim/damage_watch.h"
#include "claim/fencing.h"
#include "cluster/feature_switch.h"
#include "cluster/former_hosts.h"
#include "cluster/reservation.h"
#include "layout/former_hosts.h"

namespace atsfs {
namespace {

constexpr uint32_t spare_join_attempts = 8;
constexpr int max_tries_to_evict = 8;
constexpr int ticks_before_telling_of_a_wait = 3;

// A damaged slot may be that of a namesake, which has yet to write it again.
Task<Status> outwait_damaged_slots(HostSession& session, Registry& registry) {
  DamageWatch* watch = session.damage_watch();
  if (!watch || !guard("joiner_outwaits_damaged_slots")) co_return ok();
  const Duration deadline = watch->deadline();
  for (const Peer& peer : registry.peers()) {
    const Sector address = session.geometry().slot(peer.slot);
    for (bool is_hopeful = true; !peer.intact && is_hopeful;) {
      is_hopeful = co_await watch->await_news(address, deadline);
      CO_TRY(co_await registry.refresh_all());
    }
  }
  co_return ok();
}

bool has_slots_to_mend(HostSession& session, const Registry& registry) {
  return session.damage_watch() && session.fencing().keeps_a_reservation() &&
         guard("joiner_outwaits_damaged_slots") &&
         !std::ranges::all_of(registry.peers(), &Peer::intact);
}

}  // namespace

Membership::Membership(HostSession& session, LastingMemory* memory, Replay replay,
                       InheritedFiles inherited_files)
    : session_(session),
      registry_(session),
      succession_(session, registry_, memory),
      heartbeat_(
          session, registry_, [this] { succession_.note_own_slot(); },
          [this] { succession_.note_gone_back(); }),
      takeovers_(session, registry_, heartbeat_, succession_, std::move(replay),
                 std::move(inherited_files)) {}

bool Membership::is_predecessor(const Peer& peer) const {
  const bool is_elsewhere =
      peer.record.machine_id != identity_.machine_id && guard("predecessor_is_same_machine");
  return peer.record.name == identity_.name && peer.record.key != identity_.key.value &&
         !is_elsewhere;
}

// Only the predecessor's slot shows that the LUN has not gone back, and a peer's copy can restore
// it. This host waits for that in a slot of its own, since a mender shuts out every key that has
// none.
bool Membership::is_last_slot_to_be_mended() const {
  const Incarnation last = succession_.predecessor();
  return last && session_.geometry().has_slot(last) && !registry_.peer(last.slot).intact &&
         session_.damage_watch() && guard("restart_awaits_its_mended_slot");
}

Task<Status> Membership::join(HostIdentity identity) {
  ATSFS_ASSERT(!session_.self());
  identity_ = std::move(identity);
  CO_TRY(co_await registry_.refresh());
  bool has_read_the_record = !is_last_slot_to_be_mended();
  if (has_read_the_record) CO_TRY(co_await succession_.read_record(identity_));

  // In a crowd, each slot that comes free may go to another joiner.
  const uint32_t attempts = spare_join_attempts + session_.geometry().slot_count();
  Incarnation kept;
  bool has_had_its_name = false;
  for (uint32_t attempt = 0; attempt < attempts; ++attempt) {
    CO_ASSIGN(bool joined, co_await heartbeat_.join(identity_, std::exchange(kept, {})));
    if (!joined) {
      CO_TRY(co_await free_a_rescue_slot());
      continue;
    }
    if (Status confirmed = co_await confirm_features(session_); !confirmed) {
      (void)co_await heartbeat_.leave();
      co_return confirmed;
    }
    takeovers_.start();
    if (!std::exchange(has_read_the_record, true)) {
      CO_TRY(co_await outwait_damaged_slots(session_, registry_));
      CO_TRY(co_await succession_.read_record(identity_));
    }
    has_had_its_name |= std::ranges::any_of(registry_.peers(), [&](const Peer& peer) {
      return is_predecessor(peer) && peer.is_live() && !peer.record.is_joining;
    });
    CO_TRY(co_await recover_predecessors());
    if (session_.self().slot.value < session_.geometry().host_slots) {
      if (!has_had_its_name) CO_TRY(co_await outwait_damaged_slots(session_, registry_));
      if (!has_had_its_name && has_slots_to_mend(session_, registry_)) {
        CO_TRY(co_await leave([] { return true; }));  // its journal has not begun
        co_return fail(
            Code::not_ready,
            "some host slots are damaged and could not be mended, and one may be of another "
            "host named '{}'; try again, or run 'atsfs check'",
            identity_.name);
      }
      CO_TRY(co_await take_name(has_had_its_name));
      co_await clear_former_owners();
      succession_.begin();
      CO_TRY(session_.alive());
      if (session_.fencing().keeps_a_reservation()) {
        session_.background().spawn(watch_reservation(session_, registry_, heartbeat_));
      }
      co_return ok();
    }
    reached("joined_through_rescue_slot");
    Status freed = co_await wait_for_host_slot();
    co_await takeovers_.stop();
    kept = co_await takeovers_.pass_to_next_life();
    co_await succession_.note_clean_exit();
    CO_TRY(co_await heartbeat_.leave());
    session_.become_nobody();
    if (!kept) CO_TRY(freed);
  }
  co_return fail(registry_full());
}

Task<Status> Membership::leave(std::function<bool()> is_checkpointed) {
  co_await takeovers_.stop();
  CO_TRY(co_await remember_loose_sessions(session_, registry_.peer(session_.self().slot).record));
  CO_TRY(co_await session_.quiesce());
  if (!is_checkpointed()) {
    co_return fail(Code::not_ready,
                   "the journal has records that are not checkpointed; a peer or the next mount "
                   "will replay them");
  }
  co_await succession_.note_clean_exit();
  co_return co_await heartbeat_.leave();
}

// Each joiner writes its slot before it reads the others, so of two with one name at least one sees
// the other. See journal/host-names.md.
Task<Status> Membership::take_name(bool is_a_restart) {
  ATSFS_ASSERT(session_.self().slot.value < session_.geometry().host_slots);
  CO_TRY(co_await registry_.refresh());
  const std::vector<Peer> at_first = registry_.peers();
  // Two machines with one initiator name get this far only if they began to mount together.
  auto has_our_initiator = [&](const Peer& peer) {
    return peer.is_live() && has_our_initiator_name(peer.record) &&
           peer.record.name != identity_.name;
  };
  // Where two hosts cannot share the volume, all count as having one name. A restart adds no
  // host, and to refuse it would end its guests.
  const bool is_for_one_host = !session_.fencing().keeps_a_reservation() &&
                               session_.device().info().has_lios_own_backstore &&
                               guard("timed_volume_on_lio_has_one_host");
  if (is_for_one_host) spdlog::warn("{}; {}", for_one_host, leave_lios_backstore);
  const bool must_be_alone = is_for_one_host && !is_a_restart;
  auto is_namesake = [&](const Peer& peer) {
    const bool has_or_asks_for_it =
        !peer.record.is_joining || guard("joiners_respect_each_others_name");
    return peer.is_live() &&
           (peer.record.name == identity_.name || has_our_initiator(peer) || must_be_alone) &&
           peer.slot != session_.self().slot && has_or_asks_for_it;
  };
  // One that is silent may be dead or only stalled, and nothing but its takeover settles that.
  auto has_the_better_claim = [&](const Peer& peer) {
    return is_namesake(peer) && peer.changed_in != at_first[peer.slot.value].changed_in &&
           (!peer.record.is_joining || peer.slot < session_.self().slot);
  };

  const Duration deadline = heartbeat_.healthy_time() + session_.patience();
  for (int ticks = 0; std::ranges::any_of(registry_.peers(), is_namesake); ++ticks) {
    if (std::ranges::any_of(registry_.peers(), has_the_better_claim) ||
        heartbeat_.healthy_time() > deadline) {
      const bool is_about_initiator = std::ranges::any_of(registry_.peers(), has_our_initiator);
      CO_TRY(co_await leave([] { return true; }));  // its journal has not begun
      if (must_be_alone) {
        co_return fail(Code::exists, "another host has this volume mounted, and {}; {}",
                       for_one_host, leave_lios_backstore);
      }
      if (is_about_initiator) {
        co_return fail(Code::exists,
                       "another machine has this volume mounted with the same initiator name; give "
                       "each its own");
      }
      co_return fail(Code::exists,
                     "another machine has this volume mounted as '{}'; choose a "
                     "different name with --host",
                     identity_.name);
    }
    if (ticks == ticks_before_telling_of_a_wait) {
      if (!guard("silent_namesake_is_taken_over_first")) break;
      spdlog::info("waiting until a silent host {}has been taken over",
                   must_be_alone ? "" : fmt::format("that is also named {} ", identity_.name));
    }
    for (const Peer& peer : registry_.peers()) {
      if (!is_namesake(peer)) continue;
      if (guard("joiner_needs_its_namesake")) registry_.need(peer.incarnation());
    }
    CO_TRY(co_await heartbeat_.next_tick());
  }
  co_return co_await heartbeat_.take_name();
}

bool Membership::has_our_initiator_name(const SlotRecord& record) const {
  return record.initiator != 0 && record.initiator == session_.device().initiator().name;
}

// This host has ended their sessions, or names their ports itself. So the next machine to get the
// initiator name need not reach a port that only they had.
Task<> Membership::clear_former_owners() {
  auto is_former_owner = [&](const SlotRecord& record) {
    return (record.state == SlotState::recovered || may_have_left_sessions(record)) &&
           has_our_initiator_name(record);
  };
  std::vector<Sector> places = co_await find_former_owners(session_);
  for (const Peer& peer : registry_.peers()) {
    if (is_former_owner(peer.record)) places.push_back(session_.geometry().slot(peer.slot));
  }
  for (const Sector place : places) {
    Claim<SlotRecord> slot(session_, place, Lane::metadata);
    (void)co_await slot.load_and_update([&](SlotRecord& next) {
      if (!is_former_owner(next)) return Decision::leave;
      next.initiator = next.ports = 0;
      return Decision::write;
    });
  }
}

Task<Status> Membership::recover_predecessors() {
  // Each earlier life may have died as the recoverer of another, which can be taken only after it.
  for (bool has_ended_one = true; std::exchange(has_ended_one, false);) {
    for (const Peer& peer : registry_.peers()) {
      if (!is_predecessor(peer) || peer.record.is_reusable()) continue;
      const Incarnation victim = peer.incarnation();
      reached("recovering_own_predecessor");
      Status status = co_await takeovers_.advance(victim, TakeoverReason::restarted);
      CO_TRY(session_.alive());
      if (!status) spdlog::error("cannot recover the last mount: {}", status.error().message);
      has_ended_one |= registry_.has_ended(victim);
    }
  }
  co_return ok();
}

Task<Status> Membership::wait_until_ended(Incarnation victim) {
  const Duration deadline = heartbeat_.healthy_time() + session_.patience();
  while (!registry_.has_ended(victim)) {
    if (heartbeat_.healthy_time() > deadline) {
      co_return fail(Code::not_ready, "another host is still recovering {}; see 'atsfs status'",
                     registry_.name_of(victim));
    }
    CO_TRY(co_await heartbeat_.next_tick());
  }
  co_return ok();
}

Task<Status> Membership::outwait_earlier_lives() {
  for (const Peer& peer : registry_.peers()) {
    const Incarnation life = peer.incarnation();
    if (peer.record.name != identity_.name || !registry_.is_being_fenced(life)) continue;
    CO_TRY(co_await wait_until_ended(life));
  }
  co_return ok();
}

Task<Status> Membership::wait_for_host_slot() {
  ATSFS_ASSERT(session_.self().slot.value >= session_.geometry().host_slots);
  const std::vector<Peer> at_first = registry_.peers();
  const Duration deadline = heartbeat_.healthy_time() + session_.patience();
  while (heartbeat_.healthy_time() < deadline) {
    if (takeovers_.has_next_life()) co_return ok();
    bool all_beating = true;
    Incarnation silent;  // one slot is enough
    for (const Peer& peer : std::span(registry_.peers()).first(session_.geometry().host_slots)) {
      if (!peer.intact) continue;
      if (peer.record.is_reusable()) co_return ok();
      all_beating &= peer.is_live() && peer.changed_in != at_first[peer.slot.value].changed_in;
      if (registry_.is_past_its_grace(peer)) silent = peer.incarnation();
    }
    if (all_beating) break;
    if (guard("joiner_needs_a_slot")) registry_.need(silent);
    CO_TRY(co_await heartbeat_.next_tick());
  }
  co_return fail(registry_full());
}

// A rescue slot has no journal, so a host with no slot at all may take it over.
Task<Status> Membership::free_a_rescue_slot() {
  ATSFS_ASSERT(!session_.self());
  const std::vector<Peer> at_first = registry_.peers();
  // With no heartbeat of our own, punctual reads are what shows that the array was working (P8).
  const Duration interval = session_.beat_interval();
  for (Duration watched{}; watched <= session_.superblock().grace();) {
    const Instant began = session_.runtime().now();
    CO_TRY(co_await session_.sleep(interval));
    CO_TRY(co_await registry_.refresh());
    if (session_.runtime().now() - began > 2 * interval) co_return ok();  // the caller looks again
    // The janitor spares our key only while every slot is taken.
    const bool must_join_now =
        registry_.has_free_slot() && guard("joiner_takes_a_free_slot_at_once");
    if (must_join_now) co_return ok();
    watched += interval;
  }
  // All at once: with timed fencing each is a long wait.
  TaskGroup group(session_.runtime());
  for (const Peer& peer : std::span(registry_.peers()).subspan(session_.geometry().host_slots)) {
    if (peer.intact && peer.version == at_first[peer.slot.value].version) {
      reached("rescue_slot_taken_over");
      group.spawn(takeovers_.advance(peer.incarnation(), TakeoverReason::stale));
    }
  }
  co_return co_await group.join();
}

Task<Status> Membership::evict(std::string name) {
  CO_TRY(co_await registry_.refresh());
  std::vector<Incarnation> victims;
  for (const Peer& peer : registry_.peers()) {
    if (peer.record.name != name || peer.record.is_reusable()) continue;
    if (peer.incarnation() == session_.self()) {
      co_return fail(Code::invalid,
                     "{} cannot evict itself; unmount it, or evict it from another "
                     "host",
                     name);
    }
    victims.push_back(peer.incarnation());
  }
  // A peer may have been quicker, and then there is nothing left to do.
  auto has_the_name = [&](const Peer& peer) { return peer.record.name == name; };
  if (name.empty() || std::ranges::none_of(registry_.peers(), has_the_name)) {
    co_return fail(Code::not_found, "no host named '{}' is mounted; see 'atsfs hosts'", name);
  }
  for (Incarnation victim : victims) {
    Status advanced = co_await takeovers_.advance(victim, TakeoverReason::evicted);
    // The slots may be destroyed again as soon as they have been mended.
    for (int tries = 1; tries < max_tries_to_evict && session_.damage_watch(); ++tries) {
      if (!failed_with(advanced, Code::damaged) && !failed_with(advanced, Code::io)) break;
      CO_TRY(co_await registry_.refresh_all());
      CO_TRY(co_await outwait_damaged_slots(session_, registry_));
      advanced = co_await takeovers_.advance(victim, TakeoverReason::evicted);
    }
    if (!was_recalled(advanced)) CO_TRY(advanced);  // another host goes on with it, or a later try
    CO_TRY(co_await wait_until_ended(victim));
  }
  // A life that began after our first look may have been quicker too, and has inherited the leases.
  bool may_have_passed = false;
  for (Incarnation victim : victims) {
    const std::optional<EventRecord> ending = co_await ending_of(victim);
    may_have_passed |= !ending || (ending->reason == TakeoverReason::restarted &&
                                   std::ranges::count(victims, ending->recoverer) == 0);
  }
  if (!may_have_passed) co_return ok();
  CO_TRY(co_await registry_.refresh());
  auto is_an_heir = [&](const Peer& peer) {
    return has_the_name(peer) && !peer.record.is_reusable();
  };
  if (std::ranges::none_of(registry_.peers(), is_an_heir)) co_return ok();
  co_return fail(Code::not_ready,
                 "{} has just restarted, and may have kept its images; evict it again", name);
}

// Its recoverer and the reason, unless both its slot and its event have been reused. A rescuer that
// leaves may have passed its leases on, and has no event.
Task<std::optional<EventRecord>> Membership::ending_of(Incarnation victim) {
  const Peer& peer = registry_.peer(victim.slot);
  if (peer.incarnation() == victim && peer.record.state == SlotState::recovered)
    co_return EventRecord{.recoverer = peer.record.recoverer, .reason = peer.record.reason};
  Claim<EventRecord> event(session_, session_.geometry().event(victim), Lane::recovery);
  const Status loaded = co_await event.load();
  if (!loaded || event->victim != victim) co_return std::nullopt;
  co_return event.record();
}

Error Membership::registry_full() const {
  return {Code::no_space, fmt::format("all {} host slots are in use; unmount or evict a host first",
                                      session_.geometry().host_slots)};
}

}  // namespace atsfs
