// How a Device tells that the LUN has gone back in time: by an incarnation's slot, and by the
// versions of its claims.
#pragma once

#include "device/device.h"
#include "layout/geometry.h"
#include "layout/slot.h"

namespace atsfs {

// `version` is the slot's last that is known to be durable.
inline RollbackMark rollback_mark_of(const Geometry& geometry, Incarnation life, uint64_t version) {
  const Sector sector = geometry.slot(life.slot);
  auto has_gone_back = [sector, version, geometry](const SectorBytes& bytes) {
    const auto slot = decode<SlotRecord>(bytes, geometry, sector);
    return slot && slot->stamp.version < version;
  };
  auto keeps_claims = [number = life.number](const SectorBytes& bytes) {
    const SlotRecord slot = slot_in(bytes);
    return slot.number == number && slot.state == SlotState::live;
  };
  // A guest may write anything into its disk, and so also what looks like a record.
  auto version_of = [geometry](Sector at, const SectorBytes& bytes) {
    const bool is_data = at.value * sector_bytes >= geometry.first_data_block.value * block_bytes;
    if (is_data) return std::optional<uint64_t>();
    const auto envelope = open_envelope(bytes);
    const bool is_record = envelope && envelope->volume_id == geometry.volume_id;
    return std::optional(is_record ? envelope->stamp.version : UINT64_MAX);  // damage shows nothing
  };
  return {sector, has_gone_back, keeps_claims, version_of};
}

}  // namespace atsfs
