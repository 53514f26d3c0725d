#include "cluster/registry.h"

#include "base/hooks.h"
#include "claim/damage_watch.h"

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

bool Registry::is_past_its_grace(const Peer& peer) const {
  return peer.incarnation() != session_.self() &&
         peer.is_past_its_grace(deadlines(), session_.runtime().now());
}

bool Registry::is_answering(Incarnation host) const {
  const Peer& known = peer(host.slot);
  return known.incarnation() == host && known.is_live() && !is_past_its_grace(known);
}

bool Registry::has_missed_a_beat(Incarnation host) const {
  const Duration silence = session_.runtime().now() - peer(host.slot).changed_at;
  return is_being_fenced(host) || silence > session_.beat_interval() * 3 / 2;
}

bool Registry::is_stale(const Peer& peer) const {
  return peer.incarnation() != session_.self() &&
         peer.is_stale(deadlines(), session_.runtime().now());
}

void Registry::need(Incarnation host) {
  ATSFS_ASSERT(host.slot.value < peers_.size());
  Peer& peer = peers_[host.slot.value];
  if (peer.incarnation() != host || peer.is_needed) return;
  const bool is_too_early = !is_past_its_grace(peer) && guard("early_need_is_forgotten");
  if (is_too_early) return;
  if (!guard("need_ends_the_wait")) return;
  reached("silent_host_needed");
  peer.is_needed = true;
  if (on_need_) on_need_();
}

std::vector<Peer> Registry::silent_with(const Peer& silent) const {
  std::vector<Peer> company;
  std::ranges::copy_if(peers_, std::back_inserter(company), [&](const Peer& peer) {
    return peer.incarnation() != session_.self() && peer.fell_silent_with(silent, deadlines());
  });
  return company;
}

void Registry::on_need(std::function<void()> call) {
  ATSFS_ASSERT(!on_need_);
  on_need_ = std::move(call);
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
  if (!guard("need_awaits_its_takeover")) co_return has_ended(host);
  const Instant deadline = session_.runtime().now() + wait_for_takeover;
  Backoff backoff(session_, 2ms, 50ms);
  while (is_going_for_silence(host) && session_.runtime().now() < deadline) {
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
  CO_TRY(co_await refresh_once(incarnation));
  DamageWatch* watch = session_.damage_watch();
  auto is_unknown = [&] { return !peer(incarnation.slot).intact && !has_ended(incarnation); };
  if (!watch || incarnation == session_.self() || !is_unknown()) co_return ok();
  const Duration deadline = watch->deadline();
  for (bool is_hopeful = guard("rivals_slot_is_mended_first"); is_hopeful && is_unknown();) {
    is_hopeful = co_await watch->await_news(session_.geometry().slot(incarnation.slot), deadline);
    CO_TRY(co_await refresh_once(incarnation));
  }
  co_return ok();
}

Task<Status> Registry::refresh_once(Incarnation incarnation) {
  if (has_ended(incarnation)) co_return ok();
  co_return co_await read_slots(incarnation.slot.value, 1);
}

Task<Status> Registry::learn_from(const Claim<SlotRecord>& slot) {
  const SlotIndex index{uint16_t(slot.address() - session_.geometry().slot_table)};
  if (slot.lane() != Lane::control) co_return co_await read_slots(index.value, 1);
  note(index, slot.record(), slot.version());
  co_return ok();
}

Task<Status> Registry::read_slots(uint32_t first, uint32_t count) {
  ATSFS_ASSERT(count > 0 && first + count <= peers_.size());
  const Geometry& geometry = session_.geometry();
  const Instant sent = session_.runtime().now();
  CO_ASSIGN(Bytes table,
            co_await session_.read_table(geometry.slot_table + first, count, Lane::control));
  last_read_took_ = session_.runtime().now() - sent;
  for (uint32_t index = 0; index < count; ++index) {
    Peer& peer = peers_[first + index];
    auto slot = decode<SlotRecord>(sector_at(table, index), geometry, geometry.slot(peer.slot));
    peer.intact = slot.has_value();
    if (slot) note(peer.slot, slot->record, slot->stamp.version);
  }
  co_return ok();
}

void Registry::note(SlotIndex slot, const SlotRecord& record, uint64_t version) {
  ATSFS_ASSERT(slot.value < peers_.size());
  Peer& peer = peers_[slot.value];
  if (version <= peer.version) return;
  const Instant now = session_.runtime().now();
  if (peer.is_only_suspended_in(record)) {
    peer.record = record;
    peer.version = version;
    peer.intact = true;
  } else {
    peer = {slot, record, version, true};
    peer.changed_at = now;
    peer.changed_in = version;
    if (record.is_suspended()) peer.count_silence_before_suspension(deadlines());
  }
  if (record.is_suspended()) peer.suspended_at = now;
}

bool Registry::follows_a_reset() {
  const Instant now = session_.runtime().now();
  const uint64_t resets = session_.device().info().resets_noticed;
  if (std::exchange(resets_noticed_, resets) != resets) reset_felt_until_ = now + cost_of_a_reset;
  return now < reset_felt_until_;
}

void Registry::tick(Punctuality punctuality) {
  const bool is_explained = follows_a_reset() && guard("resets_explain_silence");
  if (!guard("silence_counts_only_when_punctual")) punctuality = Punctuality::punctual;
  for (Peer& peer : peers_) peer.tick(punctuality, is_explained, deadlines());
}

}  // namespace atsfs
