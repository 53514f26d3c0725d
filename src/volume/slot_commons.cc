#include "volume/slot_commons.h"

#include "space/search.h"

namespace atsfs {
namespace {

constexpr uint32_t ticks_until_a_demand_lapses = 2;

}  // namespace

void SlotCommons::start(Scheduler& scheduler) {
  session_.background().spawn(pass_on_heartbeats(scheduler));
  session_.background().spawn(scheduler.watch_chores());
  session_.background().spawn(scheduler.keep_probing());
  session_.background().spawn(scheduler.keep_listening());
}

Task<> SlotCommons::pass_on_heartbeats(Scheduler& scheduler) {
  do {
    scheduler.note_heartbeat(registry_.last_read_took());
  } while (co_await heartbeat_.next_tick());
}

FleetDemand SlotCommons::fleet() const {
  FleetDemand fleet;
  fleet.is_mute = !session_.has(Feature::advice);
  fleet.is_hungry = heartbeat_.bulletin().hungry || is_any_peer_hungry(registry_, session_.self());
  for (const Peer& peer : registry_.peers()) {
    if (!peer.is_live() || peer.slot == session_.self().slot ||
        peer.watched_ticks > ticks_until_a_demand_lapses)
      continue;
    const Bulletin& bulletin = peer.record.bulletin;
    fleet.add(fleet.is_mute
                  ? Demand{.has_guests = true, .chore_window = {bulletin.pending_frees > 0}}
                  : decode_demand(bulletin.advice));
  }
  return fleet;
}

void SlotCommons::publish(const Demand& demand) {
  if (session_.has(Feature::advice)) heartbeat_.bulletin().advice = encode_demand(demand);
}

void SlotCommons::beat_soon() { heartbeat_.announce_soon(); }

Task<> SlotCommons::read_slots() { (void)co_await registry_.refresh(); }

// No host changes that sector by compare-and-write as a matter of course, so the read waits for no
// lock.
Task<Status> SlotCommons::probe() {
  SectorBytes any;
  co_return co_await session_.read(superblock_copy_address, any, Lane::metadata);
}

std::optional<uint64_t> policy_stamp(const Registry& registry, Features features) {
  if (!features.has(Feature::advice)) return std::nullopt;
  uint64_t stamp = 0;
  for (const Peer& peer : registry.peers()) {
    if (peer.is_live() && peer.watched_ticks > 1) return std::nullopt;
    const SlotRecord& slot = peer.record;
    const uint64_t changes = decode_demand(slot.bulletin.advice).policy_changes;
    for (const uint64_t part : {uint64_t(slot.number), uint64_t(slot.state), changes})
      stamp = stamp * 0x9E37'79B9'7F4A'7C15 + part;
  }
  return stamp;
}

}  // namespace atsfs
