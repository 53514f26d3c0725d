// Before Feature::initiator_names no slot says which initiator name its host had, or at which
// ports. A joiner with a given name cannot show that it has ended the sessions of such a host.
//
// A machine notes the lives that it sees while it has the name (lives_seen.h). A newcomer has seen
// none. Any other life may have had the name:
//
// | Such a life                                            | The joiner                         |
// |--------------------------------------------------------|------------------------------------|
// | unmounted, restarted, or was a command's               | mounts                             |
// | was fenced, and is known to have used the feature (1)  | mounts: see device/name_handover.h |
// | was fenced otherwise                                   | is refused                         |
// | has left neither a slot nor an event                   | is refused                         |
//
// (1) Its slot says so, or the volume was formatted with it, or the joiner has seen it on.
//
// An older version notes nothing, and must restart into this one with no operator. At that one
// mount a machine goes by clocks and host names instead (L31). It is refused only for a life that
// began after it gave the name up, with a host name that is not its own and has not come back.
#pragma once

#include "daemon/lives_seen.h"
#include "device/open.h"
#include "layout/slot.h"

namespace atsfs {

struct NameHistory {
  enum class Recorded { never, since_an_upgrade, always };
  Recorded recorded = Recorded::always;
  uint32_t host_slots = 0;
  std::vector<SlotRecord> slots;  // `most_slots` by their indexes, and then the former hosts
  std::vector<EventRecord> events;
  std::optional<LivesSeen> seen;  // by the joiner's machine

  // Only then does an older version take the slot of a fenced host with another host name.
  bool has_no_empty_slot() const;
};

// The name of a host that stands in the joiner's way. It is empty if even that is lost.
std::optional<std::string> find_unrecorded_host(const NameHistory& history, const std::string& host,
                                                uint64_t machine_id, const NameInUse& use);

}  // namespace atsfs
