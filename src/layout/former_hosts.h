// Copies of slots that were reused while their hosts might still have writes on their way. Whoever
// gets such a host's initiator name finds it here: see device/name_handover.h.
//
// The table is a place that the tables of no shape reach. A sector with no slot in it is free.
#pragma once

#include "layout/marks.h"
#include "layout/slot.h"
#include "layout/status_page.h"

namespace atsfs {

inline constexpr uint64_t former_hosts = 112;
inline constexpr Sector former_host_table{format_mark_address.value - former_hosts};
static_assert(status_page_table.value + most_slots <= former_host_table.value);

// A version that does not know the feature has not said which name it had.
inline bool may_have_left_a_name(const SlotRecord& slot) {
  return slot.state == SlotState::recovered &&
         (slot.initiator != 0 || !slot.known_features.has(Feature::initiator_names));
}

}  // namespace atsfs
