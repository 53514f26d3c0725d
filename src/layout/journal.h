// A host's redo journal: a ring of sectors, each written once and stored twice side by side. A
// sector's stamp is its sequence and its incarnation, so older laps and older lives never match.
//
// The journal is the unbroken run of sectors from the slot's tail. Nothing is acknowledged until
// every sector before it has been written, so a gap hides nothing that a flush vouched for.
#pragma once

#include <vector>

#include "layout/envelope.h"
#include "layout/pages.h"

namespace atsfs {

// A record has a file half and, where it names a region tenure, a region half. Replay applies each
// half only while that object's claim still shows the same incarnation and tenure.
enum class Change : uint8_t {
  map,             // the hole at `logical` becomes `block`, which becomes used
  add_map_block,   // `block` becomes used, and holds the leaf that covers `logical`
  revive,          // the discarded `block` at `logical` has been zeroed, and is live again
  discard,         // live entries among `count` from `logical`, `value` of them, become discarded
  free,            // the discarded `block` at `logical` becomes a hole, and free in its region
  free_map_block,  // the map block `block`, which covers `logical`, becomes free
  resize,          // the size becomes `value`
  touch,           // this tenure's first change, at wall time `value`
};

struct JournalRecord {
  Change change = Change::map;
  FileIndex file;
  Tenure file_tenure;
  LogicalBlock logical;
  uint32_t count = 0;
  Block block;
  Tenure region_tenure;
  uint64_t value = 0;

  static void fields(auto& codec, auto& self) {
    codec(self.change, self.file, self.file_tenure, self.logical, self.count, self.block,
          self.region_tenure, self.value);
  }
  bool is_valid(const Geometry& geometry) const;
  // +1 if it takes `block` from its region, -1 if it gives it back, else 0.
  int used_change() const;
};

inline constexpr size_t records_per_sector = 13;

struct JournalSector {
  static constexpr Magic magic{'R', 'E', 'D', 'O'};
  static constexpr const char* title = "journal sector";
  static constexpr bool may_be_blank = false;

  // Every sector before this one was durable when this was sent: a gap below it is damage.
  Sequence durable_end;
  std::vector<JournalRecord> records;

  static void fields(auto& codec, auto& self) { codec(self.durable_end, self.records); }
  bool is_valid(const Geometry& geometry) const;
};

// From the two copies at its place in the ring. Nothing unless one of them is that very sector.
std::optional<JournalSector> decode_journal_sector(std::span<const uint8_t> copies,
                                                   const Geometry& geometry, Incarnation owner,
                                                   Sequence sequence);

struct SequencedRecord {
  Sequence sequence;
  JournalRecord record;
};

// The records of `owner` from `tail` on. `ring` is the slot's whole journal area, with zeros for
// what could not be read. Code::damaged if a sector that was durable is gone in both copies.
Result<std::vector<SequencedRecord>> parse_journal(std::span<const uint8_t> ring,
                                                   const Geometry& geometry, Incarnation owner,
                                                   Sequence tail);

}  // namespace atsfs
