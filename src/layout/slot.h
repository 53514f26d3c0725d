// A host's slot in the registry. Rewriting it is the heartbeat, and it is also the only way in
// which a host tells the others anything.
//
//   empty, left, recovered --join--> live --unmount--> left
//                                     '--stale or evicted--> fencing --replayed--> recovered
#pragma once

#include <string>
#include <vector>

#include "layout/envelope.h"
#include "layout/features.h"

namespace atsfs {

inline constexpr size_t max_host_name_bytes = 63;
inline constexpr size_t max_version_bytes = 23;
inline constexpr size_t max_wanted_regions = 64;
// A host asks for fewer, which leaves 66 bytes of its slot for the fields that features add.
inline constexpr size_t regions_wanted_at_once = 48;

enum class SlotState : uint8_t { empty, live, fencing, recovered, left };
// `stuck` is no longer written.
enum class TakeoverReason : uint8_t { stale, evicted, restarted, stuck };
// A silent host may lose its keys and yet stay live. See cluster/suspension.h.
enum class Suspension : uint8_t { refused, allowed, begun, drained, over };

// A host asks all the others about a damaged page. See mend/roll_call.h.
struct MendingCall {
  uint32_t number = 0;  // random; 0 is no call
  uint32_t page = 0;    // from the start of the LUN
  bool has_drafts = false;

  bool operator==(const MendingCall&) const = default;
  static void fields(auto& codec, auto& self) { codec(self.number, self.page, self.has_drafts); }
};

struct MendingAnswer {
  uint32_t number = 0;  // of the call
  bool can_read = false;
  uint8_t remembered =
      0;  // a bit for each sector of the page that is an inode of which it has a copy

  bool operator==(const MendingAnswer&) const = default;
  static void fields(auto& codec, auto& self) {
    codec(self.number, self.can_read, self.remembered);
  }
};

// A mender that cannot count the used space makes the slots' shares add up to this, which no volume
// could use. So the sum itself says that it is unknown, to every host, until a recount corrects it.
inline constexpr int64_t uncounted_blocks = -(int64_t(1) << 40);
constexpr bool is_uncounted(int64_t blocks) {
  return blocks < uncounted_blocks / 2 || blocks > -uncounted_blocks / 2;
}

// What a host announces with each heartbeat.
struct Bulletin {
  // Replay starts here. It may be overwritten only below the value that is on the disk.
  Sequence journal_tail;
  // Blocks allocated less blocks freed by all of this slot's incarnations, by the records before
  // the tail and by all records. The sum over the slots is the volume's used space.
  int64_t used_at_tail = 0;
  int64_t used = 0;
  uint64_t held_blocks = 0;    // free, in regions that it owns
  uint64_t pending_frees = 0;  // discarded blocks that it means to free, as far as it knows
  bool tidying = false;        // it has space to give back that pending_frees may not count
  bool hungry = false;         // it can find no space: please give back regions that have some
  // Regions with free blocks that it has just given back to hungry hosts,
  // each as its index plus 1. Stored apart.
  std::array<uint32_t, 3> offered{};
  std::vector<RegionIndex> wanted;  // it has blocks to free in these: please give them back
  // For how many heartbeats a step of a takeover has waited beyond its patience. Stored apart.
  uint16_t overdue_beats = 0;
  // Whoever writes a file whose index, modulo 32, has its bit here: please read its lease. Also
  // apart.
  uint32_t handed_off = 0;
  // From the tail up to here, each place of the journal has held an intact page. Also apart.
  Sequence filled_end;
  // Also apart.
  MendingCall call;
  MendingAnswer answer;
  // With Feature::lone_pages, and apart: a page before this may have only one copy.
  Sequence lone_end;
  // With Feature::advice, and apart: see demand.h. `wanted` is cut short to make room for it.
  std::vector<uint8_t> advice;

  bool operator==(const Bulletin&) const = default;
  static void fields(auto& codec, auto& self) {
    codec(self.journal_tail, self.used_at_tail, self.used, self.held_blocks, self.pending_frees,
          self.tidying, self.hungry, self.wanted);
  }
};

struct SlotRecord {
  static constexpr Magic magic{'H', 'O', 'S', 'T'};
  static constexpr const char* title = "host slot";
  static constexpr bool may_be_blank = false;

  SlotState state = SlotState::empty;
  uint32_t number = 0;  // of the incarnation
  uint64_t key = 0;     // its reservation key
  uint64_t machine_id = 0;
  WallTime joined;
  WallTime beat_at;    // its own clock at its last heartbeat; only for display
  uint64_t beats = 0;  // heartbeat intervals that it has lived through

  // While fencing. Only `recoverer` may replay, and none means that the job is open.
  Incarnation recoverer;
  bool drained = false;      // no command of the victim can land any more
  bool mute = false;         // nor can it answer from memory
  bool cost_a_host = false;  // a recoverer was lost to this takeover, or this is that recoverer
  // `restarted` only while no recoverer has been anything but a later life of the same host.
  TakeoverReason reason = TakeoverReason::stale;

  // An ended incarnation may have left files half deleted; someone has yet to look.
  bool sweep_due = false;
  std::string name;
  Bulletin bulletin;
  uint16_t paths = 0;  // a bit for each path that may hold its changes; 0 if that is not known

  std::string version;  // of its atsfs
  Features known_features;
  Features features_in_use;          // those that it has heard to be on
  bool is_joining = false;           // the name is only asked for: another live slot may have it
  std::array<uint8_t, 5> padding{};  // only c9a541fd used it
  // The two fields of an Initiator (device/device.h).
  uint64_t initiator = 0, ports = 0;
  bool is_forgotten = false;  // it has ended, and is no longer listed
  Suspension suspension = Suspension::refused;
  uint16_t key_limit = 0;  // the LUN has refused a key while it held so many; 0 if it never has

  static void fields(auto& codec, auto& self) {
    codec(self.state, self.number, self.key, self.machine_id, self.joined, self.beat_at, self.beats,
          self.recoverer, self.drained, self.reason, self.sweep_due, self.name, self.bulletin);
    codec(self.version, self.known_features, self.features_in_use, self.mute);
    codec(self.is_joining, self.paths, self.cost_a_host, self.bulletin.overdue_beats);
    codec(self.bulletin.handed_off, self.padding);
    // Only a version that has none of the later fields wants more, which can leave no room for
    // them. The list is cut so that a takeover can write the slot.
    if constexpr (std::is_same_v<decltype(codec), Decoder&>) {
      const size_t count = self.bulletin.wanted.size();
      if (count > regions_wanted_at_once && count <= max_wanted_regions)
        return self.bulletin.wanted.resize(regions_wanted_at_once);
    }
    codec(self.bulletin.filled_end);
    codec(self.initiator, self.ports);
    codec(self.is_forgotten);
    codec(self.bulletin.call, self.bulletin.answer);
    codec(self.bulletin.offered);
    codec(self.suspension, self.key_limit);
    codec(self.bulletin.lone_end);
    codec(self.bulletin.advice);
  }
  bool is_valid(const Geometry& geometry) const {
    return state <= SlotState::left && (state == SlotState::empty) == (number == 0) &&
           geometry.has_slot(recoverer) && reason <= TakeoverReason::stuck &&
           name.size() <= max_host_name_bytes && version.size() <= max_version_bytes &&
           bulletin.wanted.size() <= max_wanted_regions && suspension <= Suspension::over;
  }
  bool is_suspended() const {
    return state == SlotState::live &&
           (suspension == Suspension::begun || suspension == Suspension::drained);
  }
  bool is_reusable() const { return state != SlotState::live && state != SlotState::fencing; }
};

// Where the slots of a volume of any shape are, in sectors.
inline constexpr uint64_t any_slot_table = 64 * KiB / sector_bytes;
inline constexpr uint64_t most_slots = max_host_slots + rescue_slots;

// An empty slot, if the sector holds none.
inline SlotRecord slot_in(std::span<const uint8_t> sector) {
  SlotRecord slot;
  const auto envelope = open_envelope(sector);
  if (envelope && envelope->magic == SlotRecord::magic)
    Decoder{sector.subspan(envelope_bytes)}(slot);
  return slot;
}

// The slots that these sectors show as mounted. It needs no superblock.
inline std::vector<SlotRecord> mounted_slots(std::span<const uint8_t> table) {
  std::vector<SlotRecord> slots;
  for (uint64_t index = 0; index < most_slots; ++index) {
    const SlotRecord slot = slot_in(table.subspan(index * sector_bytes, sector_bytes));
    if (!slot.is_reusable()) slots.push_back(slot);
  }
  return slots;
}

inline std::vector<std::string> mounted_hosts(std::span<const uint8_t> table) {
  std::vector<std::string> names;
  for (const SlotRecord& slot : mounted_slots(table)) names.push_back(slot.name);
  return names;
}

// A finished takeover, for operators; or a host's farewell, for its successor. It may be missing.
struct EventRecord {
  static constexpr Magic magic{'E', 'V', 'N', 'T'};
  static constexpr const char* title = "event";
  static constexpr bool may_be_blank = true;

  Incarnation victim, recoverer;
  TakeoverReason reason = TakeoverReason::stale;
  WallTime time;
  Duration took{};
  uint64_t records_replayed = 0;
  std::string victim_name, recoverer_name;
  std::string victim_version;
  uint64_t victim_key = 0, victim_beats = 0;  // from its slot
  // The journal ended at a page that was torn or destroyed in both copies. Nothing tells which.
  bool end_was_ruined = false;

  static void fields(auto& codec, auto& self) {
    codec(self.victim, self.recoverer, self.reason, self.time, self.took, self.records_replayed,
          self.victim_name, self.recoverer_name, self.victim_version);
    codec(self.victim_key, self.victim_beats, self.end_was_ruined);
  }
  bool is_valid(const Geometry&) const { return reason <= TakeoverReason::stuck; }
  bool is_farewell() const { return victim == recoverer; }
};

}  // namespace atsfs
