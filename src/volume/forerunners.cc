#include "volume/forerunners.h"

#include "claim/damage_watch.h"

namespace atsfs {
namespace {

bool has_a_sector(std::span<const uint8_t> table, auto condition) {
  for (uint64_t index = 0; index < table.size() / sector_bytes; ++index) {
    if (condition(table.subspan(index * sector_bytes, sector_bytes))) return true;
  }
  return false;
}

bool shows_a_life(std::span<const uint8_t> sector) {
  return slot_in(sector).state != SlotState::empty;
}

bool may_show_a_session(std::span<const uint8_t> sector) {
  const SlotRecord slot = slot_in(sector);
  return is_garbled_slot(sector) || is_lost(slot) ||
         (slot.initiator != 0 && slot.state != SlotState::left);
}

bool lacks_a_slot(const Bytes& slots, const Geometry& geometry) {
  for (SlotIndex index; index.value < geometry.slot_count(); ++index) {
    if (!is_record_of(sector_at(slots, index.value), geometry, geometry.slot(index))) return true;
  }
  return false;
}

}  // namespace

Task<Result<Forerunners>> find_forerunners(HostSession& session,
                                           const Result<VolumeDescription>& old, const Bytes& slots,
                                           bool is_reserved, std::optional<Forerunners> marked) {
  using enum Forerunners;
  const bool was_used = has_a_sector(slots, shows_a_life);
  if (!old && !was_used && marked) co_return *marked;
  if (!old) co_return was_used || is_reserved ? with_unknown_isids : none;

  const Forerunners earlier = forerunners_of(old->superblock);
  if (earlier > none) co_return earlier;
  CO_ASSIGN(const Bytes table,
            co_await session.read_table(former_host_table, former_hosts, Lane::control));
  const auto its_slots = std::span(slots).first(old->geometry.slot_count() * sector_bytes);
  const bool may_have_left_some =
      (earlier == older_versions && was_used) || lacks_a_slot(slots, old->geometry) ||
      has_a_sector(its_slots, may_show_a_session) || has_a_sector(table, may_show_a_session);
  if (!may_have_left_some) co_return none;
  co_return has_always_recorded_names(old->superblock) ? at_unknown_ports : with_unknown_isids;
}

}  // namespace atsfs
