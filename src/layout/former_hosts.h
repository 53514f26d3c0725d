// Copies of slots that were reused while their hosts might still have writes on their way. Whoever
// gets such a host's initiator name finds it here: see device/name_handover.h.
//
// The table is a place that the tables of no shape reach. A sector with no slot in it is free.
// Each record is in two of its pages, so that one bad page loses nothing.
#pragma once

#include "layout/marks.h"
#include "layout/slot.h"
#include "layout/status_page.h"
#include "layout/superblock.h"

namespace atsfs {

inline constexpr uint64_t former_hosts = 112;
inline constexpr Sector former_host_table{format_mark_address.value - former_hosts};
static_assert(status_page_table.value + most_slots <= former_host_table.value);

// A command that joins has this and a random number for its name, which says nothing of its
// machine.
inline constexpr std::string_view commands_name_prefix = "atsfs-tool-";

// A converted volume still has slots of the releases that did not know the whole format.
inline bool is_of_an_older_release(const SlotRecord& slot) {
  return !slot.known_features.has_the_format();
}

// The oldest of those did not say which name they had. A joiner has yet to say what it uses.
inline bool records_its_name(const SlotRecord& slot) {
  constexpr Features initiator_names{1 << 11};
  return bool((slot.is_joining ? slot.known_features : slot.features_in_use) & initiator_names);
}

inline bool may_have_left_a_name(const SlotRecord& slot) {
  return slot.state == SlotState::recovered && (slot.initiator != 0 || !records_its_name(slot));
}

// 3b9bbe59 does not enter itself in the table if it unmounts with a path down.
inline bool may_have_left_sessions(const SlotRecord& slot) {
  return slot.state == SlotState::left && slot.initiator != 0 && is_of_an_older_release(slot);
}

// A slot that was mended or repaired with no copy to go by, or a loss_up_to() in the table.
inline bool is_lost(const SlotRecord& slot) {
  return slot.state != SlotState::empty && slot.key == 0 && !records_its_name(slot);
}

// For the table: lives that began no later than `last` have lost their records.
inline SlotRecord loss_up_to(Incarnation last) {
  return {.state = SlotState::recovered, .number = last.number, .recoverer = last};
}

// The last byte of Superblock::reserved, unless the volume is from c9a541fd.
inline constexpr uint8_t names_were_always_recorded = 2;

inline bool has_always_recorded_names(const Superblock& superblock) {
  return superblock.reserved.back() == names_were_always_recorded;
}

// Which sessions the volume's records may be silent about. It is the last byte but one of
// Superblock::reserved.
enum class Forerunners : uint8_t {
  older_versions,  // one may have used the volume, and they leave out some of their sessions
  none,
  at_unknown_ports,    // of an earlier volume on this LUN
  with_unknown_isids,  // likewise
};

inline Forerunners forerunners_of(const Superblock& superblock) {
  return Forerunners(superblock.reserved.rbegin()[1]);
}

inline void set_forerunners(Superblock& superblock, Forerunners forerunners) {
  superblock.reserved.rbegin()[1] = uint8_t(forerunners);
}

// A sector of the table, or of the slots, that is neither blank nor a slot may have been any slot.
inline bool is_garbled_slot(std::span<const uint8_t> sector) {
  if (is_all_zeros(sector)) return false;
  const auto envelope = open_envelope(sector);
  return !envelope || envelope->magic != SlotRecord::magic;
}

}  // namespace atsfs
