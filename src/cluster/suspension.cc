#include "cluster/suspension.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <list>

#include "base/hooks.h"
#include "claim/fencing.h"

namespace atsfs {
namespace {

// Fewer hosts cost few resets. Nor do they then register under an old key to learn of a takeover.
constexpr ptrdiff_t least_fleet = 8;
constexpr size_t least_suspects = 2;
// An array may hold up every command during each change of keys.
constexpr size_t hosts_preempted_at_once = 4;

using Slot = Claim<SlotRecord>;

// A repair sets its mark before it preempts, and ends the slot before it clears the mark.
// It marks the superblock's copy too by then, and a format has wiped both.
std::vector<Witness> witnesses_of(const Geometry& geometry, Incarnation life) {
  auto has_no_repair = [geometry](Sector address, const SectorBytes& bytes) -> std::optional<bool> {
    const auto volume = decode_superblock(bytes, address);
    if (!volume) return std::nullopt;
    return volume->geometry.volume_id == geometry.volume_id &&
           (require_no_repair(volume->superblock) || !guard("returning_host_heeds_a_repair"));
  };
  auto was_suspended = [geometry, life](Sector address,
                                        const SectorBytes& bytes) -> std::optional<bool> {
    const auto slot = decode<SlotRecord>(bytes, geometry, address);
    if (!slot) return std::nullopt;
    return (slot->record.number == life.number && slot->record.state == SlotState::live &&
            slot->record.suspension >= Suspension::begun) ||
           !guard("returning_host_reads_its_slot");
  };
  const Sector copy =
      guard("returning_host_reads_the_copy") ? superblock_copy_address : superblock_address;
  return {{superblock_address, has_no_repair, copy}, {geometry.slot(life.slot), was_suspended}};
}

bool can_be_suspended(const SlotRecord& slot) {
  return slot.state == SlotState::live &&
         (slot.suspension == Suspension::allowed || slot.suspension == Suspension::over);
}

// It stops where another recoverer was quicker, so that one of them has the rest.
Task<Result<std::list<Slot>>> begin_suspensions(HostSession& session, Registry& registry,
                                                const std::vector<Peer>& suspects) {
  std::list<Slot> begun;
  if (suspects.empty()) co_return begun;
  CO_ASSIGN(const auto keys, session.watch(co_await session.device().registered_keys()));
  for (const Peer& peer : suspects) {
    // Its next life has replaced them, and needs no reset.
    if (!std::ranges::binary_search(keys, Key{peer.record.key})) continue;
    Slot slot(session, session.geometry().slot(peer.slot), Lane::control);
    Result<bool> won = false;
    const Status loaded = co_await slot.load();
    if (loaded && slot.version() == peer.version && can_be_suspended(slot.record())) {
      SlotRecord next = slot.record();
      next.suspension = Suspension::begun;
      won = co_await slot.try_write(next);
    }
    if (!loaded || !won) continue;
    registry.note(peer.slot, slot.record(), slot.version());
    if (*won) {
      begun.push_back(slot);
    } else if (slot->is_suspended()) {
      break;
    }
  }
  co_return begun;
}

// A takeover's first step may have come between, but nothing that the host has written.
Task<> mark_drained(Registry& registry, Slot& slot) {
  const uint64_t begun_in = slot.version();
  const Status marked = co_await slot.update([&](SlotRecord& next) {
    const bool is_ours = slot.version() == begun_in + (next.state == SlotState::fencing);
    if (!is_ours || next.suspension != Suspension::begun) return Decision::leave;
    next.suspension = Suspension::drained;
    return Decision::write;
  });
  if (marked) (void)co_await registry.learn_from(slot);
}

Task<Status> remove_keys(HostSession& session, Key key) {
  CO_TRY(session.watch(co_await session.device().preempt(key)));
  co_return ok();
}

Task<> suspend_by_preemption(HostSession& session, Registry& registry, Slot& slot) {
  const auto outcome = session.watch(co_await session.device().preempt({slot->key}, slot->paths));
  if (outcome == Preemption::drained) co_await mark_drained(registry, slot);
}

}  // namespace

Suspension suspension_after_a_beat(HostSession& session, const Registry& registry,
                                   Suspension last) {
  if (last >= Suspension::begun)
    return guard("heartbeat_ends_a_suspension") ? Suspension::over : last;
  const bool is_allowed =
      last == Suspension::allowed ||
      (session.fencing().keeps_a_reservation() &&
       std::ranges::count_if(registry.peers(), &Peer::is_live) >= least_fleet &&
       session.device().outlive_the_keys(witnesses_of(session.geometry(), session.self())));
  return is_allowed ? Suspension::allowed : Suspension::refused;
}

// A host that takes over its own last boot may follow a power cut, after which the old keys leave
// the others no room. So it suspends even where that saves no reset.
std::vector<Peer> choose_suspects(const HostSession& session, const Registry& registry,
                                  Incarnation victim) {
  const Peer& needed = registry.peer(victim.slot);
  if (!session.self() || needed.incarnation() != victim || !registry.is_past_its_grace(needed) ||
      needed.record.is_suspended() || !guard("silent_hosts_are_suspended")) {
    return {};
  }
  const bool is_own_last_boot = needed.record.name == registry.name_of(session.self());
  if (session.device().info().preemption_drains && !is_own_last_boot) return {};
  std::vector<Peer> suspects;
  std::ranges::copy_if(registry.peers(), std::back_inserter(suspects), [&](const Peer& peer) {
    return peer.slot != victim.slot && peer.slot != session.self().slot && peer.intact &&
           can_be_suspended(peer.record) &&
           peer.silent_ticks * session.beat_interval() >=
               silence_before_suspension(session.superblock().deadlines());
  });
  if (suspects.size() < least_suspects) suspects.clear();
  return suspects;
}

Task<Status> drain_and_suspend(HostSession& session, Registry& registry, SlotRecord victim,
                               std::vector<Peer> suspects, IsWanted is_wanted) {
  CO_ASSIGN(std::list<Slot> slots, co_await begin_suspensions(session, registry, suspects));
  if (slots.empty()) co_return co_await session.fencing().drain(session, victim, is_wanted);
  spdlog::info("suspending {} more silent hosts; each can still come back", slots.size());
  TaskGroup group(session.runtime());
  if (session.device().info().preemption_drains) {
    group.spawn(session.fencing().drain(session, victim, is_wanted));
    for (Slot& slot : slots) {
      co_await group.wait_until_fewer_than(hosts_preempted_at_once);
      group.spawn(suspend_by_preemption(session, registry, slot));
    }
    co_return co_await group.join();
  }

  group.spawn(remove_keys(session, {victim.key}));
  for (const Slot& slot : slots) {
    co_await group.wait_until_fewer_than(hosts_preempted_at_once);
    group.spawn(remove_keys(session, {slot->key}));
  }
  CO_TRY(co_await group.join());
  CO_TRY(session.watch(co_await session.device().is_reserved()));  // which fences if it is not
  if (guard("suspension_takes_a_reset"))
    CO_TRY(session.watch(co_await session.device().reset(is_wanted)));
  for (Slot& slot : slots) group.spawn(mark_drained(registry, slot));
  co_return co_await group.join();
}

}  // namespace atsfs
