#include "tests/simulation/damage_excuses.h"

#include <algorithm>

namespace atsfs::sim {
namespace {

constexpr Duration between_looks = 100ms;

}  // namespace

bool is_mended(SimulatedCluster& cluster, Sector page) {
  if (cluster.array().is_spoilt({page.value, page_sectors})) return false;
  for (Sector address = page; address < page + page_sectors; ++address) {
    SectorBytes bytes;
    cluster.array().peek(address, bytes);
    if (mend::is_damaged(bytes, cluster.geometry(), address)) return false;
  }
  return true;
}

DamageExcuses::~DamageExcuses() {
  if (timer_) cluster_.world().cancel(*timer_);
}

void DamageExcuses::note(san::SectorRange sectors, bool is_unreadable) {
  const Duration now = cluster_.world().elapsed();
  damages_.push_back({sectors, mend::kind_at(cluster_.geometry(), {sectors.first}), is_unreadable,
                      now, now + between_looks});
  if (!timer_) timer_ = cluster_.world().schedule(between_looks, [this] { look(); });
}

void DamageExcuses::look() {
  timer_.reset();
  for (Damage& damage : damages_) {
    damage.is_over = damage.is_over || is_mended(cluster_, mend::page_of({damage.sectors.first}));
    if (damage.is_over) continue;
    damage.seen = cluster_.world().elapsed() + between_looks;
    if (!timer_) timer_ = cluster_.world().schedule(between_looks, [this] { look(); });
  }
}

Sector DamageExcuses::slot_of(Life& life) const {
  return cluster_.geometry().slot(life.volume().incarnation().slot);
}

bool DamageExcuses::holds_up(Life& life, FileId file, Interval request, bool may_need_space) const {
  return std::ranges::any_of(damages_, [&](const Damage& damage) {
    if (request.ended.time < damage.began || request.began.time > damage.seen) return false;
    if (damage.kind == mend::Kind::regions) return may_need_space;
    return damage.covers(cluster_.geometry().lease(file.index)) ||
           (damage.is_unreadable && damage.covers(slot_of(life)));
  });
}

Duration DamageExcuses::slot_damaged_until(Life& life) const {
  Duration until = -1h;
  for (const Damage& damage : damages_) {
    const bool is_hit =
        life.has_mounted() ? damage.covers(slot_of(life)) : damage.kind == mend::Kind::slots;
    if (is_hit) until = std::max(until, damage.seen);
  }
  return until;
}

// Its slot shows a call with drafts for that page.
bool DamageExcuses::is_mending(const Life& life, const Damage& damage) const {
  const Geometry& geometry = cluster_.geometry();
  for (SlotIndex index; index.value < geometry.slot_count(); ++index) {
    SectorBytes bytes;
    cluster_.array().peek(geometry.slot(index), bytes);
    const SlotRecord slot = slot_in(bytes);
    const MendingCall call = slot.bulletin.call;
    if (slot.name == life.machine().mount.host_name && call.has_drafts &&
        call.page == damage.sectors.first / page_sectors)
      return true;
  }
  return false;
}

bool DamageExcuses::excuses_reset(const Life& sender, Duration sent,
                                  std::span<const Duration> faults, bool is_beside_a_takeover) {
  for (Damage& damage : damages_) {
    if (damage.kind != mend::Kind::slots || sent < damage.began || sent > damage.seen ||
        !is_mending(sender, damage))
      continue;
    auto is_meanwhile = [&](Duration time) { return damage.began <= time && time <= sent; };
    auto has_ended_meanwhile = [&](const Life& life) {
      return life.fate.ended.has_come() && is_meanwhile(life.fate.ended.time);
    };
    const ptrdiff_t retries = std::ranges::count_if(faults, is_meanwhile) +
                              std::ranges::count_if(cluster_.lives(), has_ended_meanwhile);
    ptrdiff_t& resets = is_beside_a_takeover ? damage.resets_beside_takeovers : damage.resets;
    if (resets > retries) continue;
    ++resets;
    return true;
  }
  return false;
}

}  // namespace atsfs::sim
