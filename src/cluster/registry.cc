#include "cluster/registry.h"

#include "base/hooks.h"

namespace atsfs {
namespace {

// Joiners take the lowest free slot, so the table is read only a little past its last used one.
constexpr uint32_t read_margin = 8;
constexpr uint64_t full_read_period = 16;
constexpr uint32_t janitor_silence_ticks = 3;
// An array may end commands in silence, and a host takes this long to find out.
constexpr Duration cost_of_a_reset = 2s;
// Enough for a takeover that goes well, also when many hosts have failed together.
constexpr Duration wait_for_takeover = 5s;

}  // namespace

Registry::Registry(HostSession& session) : session_(session) {
  for (uint32_t slot = 0; slot < session.geometry().slot_count(); ++slot) {
    peers_.push_back({.slot = {uint16_t(slot)}});
  }
}

const Peer* Registry::find_live(std::string_view name) const {
  const auto found = std::ranges::find_if(peers_, [&](const Peer& peer) {
    return peer.is_live() && !peer.record.is_joining && peer.record.name == name;
  });
  return found == peers_.end() ? nullptr : &*found;
}

std::string Registry::name_of(Incarnation incarnation) const {
  const Peer& known = peer(incarnation.slot);
  if (known.incarnation() == incarnation) return known.record.name;
  return fmt::format("the host in slot {}", incarnation.slot);
}

bool Registry::has_ended(Incarnation incarnation) const {
  const SlotRecord& record = peer(incarnation.slot).record;
  if (!incarnation || record.number > incarnation.number) return true;
  if (record.number < incarnation.number) return !guard("old_copy_voids_nothing");
  return record.is_reusable() || (record.drained && !guard("claims_wait_for_replay"));
}

bool Registry::is_being_fenced(Incarnation incarnation) const {
  const Peer& known = peer(incarnation.slot);
  return known.incarnation() == incarnation && known.record.state == SlotState::fencing;
}

bool Registry::is_drained(Incarnation incarnation) const {
  return has_ended(incarnation) ||
         (is_being_fenced(incarnation) && peer(incarnation.slot).record.drained);
}

bool Registry::is_past_its_grace(const Peer& peer) const {
  const Duration interval = session_.beat_interval(), grace = session_.superblock().grace();
  // The first tick may have been late, so ticks alone can fall short of the time.
  const bool has_passed =
      peer.silent_ticks * interval >= grace && session_.runtime().now() - peer.changed_at >= grace;
  // One reset postpones no takeover, unless the grace is short. A storm of them does (P8).
  return peer.is_live() && peer.incarnation() != session_.self() && has_passed &&
         peer.unexplained_ticks * interval > grace / 2;
}

bool Registry::is_answering(Incarnation host) const {
  const Peer& known = peer(host.slot);
  return known.incarnation() == host && known.is_live() && !is_past_its_grace(known);
}

bool Registry::is_stale(const Peer& peer) const {
  const bool is_past_the_window =
      peer.watched_ticks * session_.beat_interval() > session_.superblock().stale_window;
  return is_past_its_grace(peer) &&
         (peer.is_needed || is_past_the_window || !guard("takeover_waits_for_a_need"));
}

void Registry::need(Incarnation host) {
  Peer& peer = peers_[host.slot.value];
  if (peer.incarnation() != host || peer.is_needed) return;
  if (!is_past_its_grace(peer) && guard("early_need_is_forgotten")) return;
  if (!guard("need_ends_the_wait")) return;
  reached("silent_host_needed");
  peer.is_needed = true;
  if (on_need_) on_need_();
}

void Registry::need_everyone() {
  for (const Peer& peer : peers_) need(peer.incarnation());
}

bool Registry::is_going_for_silence(Incarnation host) const {
  const Peer& known = peer(host.slot);
  if (!is_being_fenced(host)) return known.incarnation() == host && is_stale(known);
  return known.record.reason == TakeoverReason::stale &&
         session_.runtime().now() - known.changed_at < wait_for_takeover;
}

Task<Result<bool>> Registry::need_and_await(Incarnation host) {
  need(host);
  const Instant deadline = session_.runtime().now() + wait_for_takeover;
  Backoff backoff(session_, 2ms, 50ms);
  while (is_going_for_silence(host) && session_.runtime().now() < deadline &&
         guard("need_awaits_its_takeover")) {
    CO_TRY(co_await backoff.pause());
    CO_TRY(co_await refresh(host));
  }
  co_return has_ended(host);
}

bool Registry::has_free_slot() const {
  return std::ranges::any_of(
      peers_, [](const Peer& peer) { return peer.intact && peer.record.is_reusable(); });
}

bool Registry::is_janitor() const {
  for (const Peer& peer : peers_) {
    if (peer.slot == session_.self().slot) break;
    if (peer.is_live() && peer.silent_ticks < janitor_silence_ticks) return false;
  }
  return true;
}

Task<Status> Registry::refresh() {
  bool full = refreshes_++ % full_read_period == 0;
  for (uint32_t done = 0;;) {
    uint32_t wanted = peers_.size();
    while (!full && wanted > 0 && peers_[wanted - 1].record.state == SlotState::empty) --wanted;
    if (done > wanted || done == peers_.size()) co_return ok();
    wanted = std::min<uint32_t>(wanted + read_margin, peers_.size());
    CO_TRY(co_await read_slots(done, wanted - done));
    done = wanted;
  }
}

Task<Status> Registry::refresh(Incarnation incarnation) {
  if (has_ended(incarnation)) co_return ok();
  co_return co_await read_slots(incarnation.slot.value, 1);
}

Task<Status> Registry::read_slots(uint32_t first, uint32_t count) {
  const Geometry& geometry = session_.geometry();
  CO_ASSIGN(Bytes table,
            co_await session_.read_table(geometry.slot_table + first, count, Lane::control));
  for (uint32_t index = 0; index < count; ++index) {
    Peer& peer = peers_[first + index];
    auto slot = decode<SlotRecord>(sector_at(table, index), geometry, geometry.slot(peer.slot));
    peer.intact = slot.has_value();
    if (slot) note(peer.slot, slot->record, slot->stamp.version);
  }
  co_return ok();
}

void Registry::note(SlotIndex slot, const SlotRecord& record, uint64_t version) {
  Peer& peer = peers_[slot.value];
  if (version <= peer.version) return;
  peer = {slot, record, version, true};
  peer.changed_at = session_.runtime().now();
}

bool Registry::follows_a_reset() {
  const Instant now = session_.runtime().now();
  const uint64_t resets = session_.device().info().resets_noticed;
  if (std::exchange(resets_noticed_, resets) != resets) reset_felt_until_ = now + cost_of_a_reset;
  return now < reset_felt_until_;
}

bool Registry::may_share_our_stall(const Peer& peer) const {
  if (!guard("stalls_postpone_only_so_long")) return true;
  return peer.watched_ticks * session_.beat_interval() < session_.superblock().grace() &&
         guard("stall_gives_a_new_grace");
}

void Registry::tick(Punctuality punctuality) {
  const bool is_explained = follows_a_reset() && guard("resets_explain_silence");
  if (!guard("silence_counts_only_when_punctual")) punctuality = Punctuality::punctual;
  for (Peer& peer : peers_) {
    if (std::exchange(peer.changed_since_tick, false)) {
      peer.watched_ticks = peer.silent_ticks = peer.unexplained_ticks = 0;
      peer.is_needed = false;
    } else if (punctuality == Punctuality::stalled) {
      if (may_share_our_stall(peer)) peer.silent_ticks = peer.unexplained_ticks = 0;
      peer.is_needed = false;
    } else if (punctuality == Punctuality::punctual && peer.intact) {
      ++peer.watched_ticks;
      ++peer.silent_ticks;
      peer.unexplained_ticks += !is_explained;
    }
  }
}

}  // namespace atsfs
