// The lives whose initiator names and ports the volume does not record. A joiner with a given name
// cannot end their sessions, so it needs other proof: see device/name_handover.h.
//
// A machine notes the lives that it sees while it has the name (lives_seen.h). A newcomer has seen
// none. Any other life may have had the name since. So the joiner is refused if such a life may
// have been in a record that is damaged or was lost, or may be from before names were recorded.
//
// An older release says nothing if it unmounts with a path down, and keeps one copy of a former
// host. A format keeps none. Those sessions share no ISID with the joiner's, so they matter only if
// the array's keys go by name. Then it is also refused for each of these, unless it has had the
// name since the last older release went:
//
// | Such a life                                                   | If a key admits its name at |
// |---------------------------------------------------------------|-----------------------------|
// | unmounted under an older version, with no name in its slot    | the same port               |
// | has no record, and no event of a restart or a present unmount | any port (1)                |
// | was of an earlier volume, and may have left a session         | any port (1)                |
//
// (1) Or the same port, if that volume has not always recorded names.
//
// An older version's format does not say whether there was an earlier volume. So where the array
// keeps one key for a whole name, a machine that has no notes of such a volume is refused too.
#pragma once

#include "daemon/lives_seen.h"
#include "device/open.h"
#include "layout/former_hosts.h"

namespace atsfs {

struct NameHistory {
  bool has_always_recorded_names = true;
  uint32_t host_slots = 0;
  std::vector<SlotRecord> slots;  // `most_slots` by their indexes, and then the former hosts
  std::vector<EventRecord> events;
  LivesSeen seen;           // by the joiner's machine
  bool has_notes = false;   // that machine, of this volume
  bool is_damaged = false;  // a slot, or both copies of a former host, may be missing from `slots`
  uint64_t volume_id = 0;
  Duration grace{};
  Forerunners forerunners = Forerunners::none;
};

// What stands in the joiner's way, in words for the operator.
std::optional<std::string> find_doubt(const NameHistory& history, uint64_t machine_id,
                                      const NameInUse& use);

// The same, for the second table.
std::optional<std::string> find_doubt_by_name(const NameHistory& history, uint64_t machine_id,
                                              const NameInUse& use, KeyReach reach);

bool may_follow_an_unnoted_volume(const NameHistory& history, uint64_t machine_id,
                                  const NameInUse& use);

}  // namespace atsfs
