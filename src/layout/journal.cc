#include "layout/journal.h"

#include <algorithm>

#include "base/hooks.h"

namespace atsfs {

std::optional<JournalSector> decode_journal_sector(std::span<const uint8_t> copies,
                                                   const Geometry& geometry, Incarnation owner,
                                                   Sequence sequence) {
  Sector address = geometry.journal(owner.slot, sequence);
  for (uint64_t copy : {0, 1}) {
    auto bytes = copies.subspan(copy * sector_bytes, sector_bytes);
    Envelope envelope;
    Decoder{bytes}(envelope);
    if (envelope.stamp.version != sequence.value) continue;
    if (guard("journal_ignores_earlier_lives") && envelope.stamp.author != owner) continue;
    if (auto sector = decode<JournalSector>(bytes, geometry, address)) return sector->record;
  }
  return std::nullopt;
}

bool JournalRecord::is_valid(const Geometry& geometry) const {
  if (file.value >= geometry.files || logical >= logical_end) return false;
  switch (change) {
    case Change::map:
    case Change::revive:
    case Change::free:
      return geometry.is_data_block(block);
    case Change::add_map_block:
    case Change::free_map_block:
      return geometry.is_data_block(block) && !is_direct(logical);
    case Change::discard:
      return count <= page_end(logical) - logical && value <= count;
    case Change::resize:
      return value <= max_file_bytes;
    case Change::touch:
      return true;
  }
  return false;
}

int JournalRecord::used_change() const {
  if (change == Change::map || change == Change::add_map_block) return 1;
  if (change == Change::free || change == Change::free_map_block) return -1;
  return 0;
}

bool JournalSector::is_valid(const Geometry& geometry) const {
  return records.size() <= records_per_sector &&
         std::ranges::all_of(records, [&](auto& record) { return record.is_valid(geometry); });
}

Result<std::vector<SequencedRecord>> parse_journal(std::span<const uint8_t> ring,
                                                   const Geometry& geometry, Incarnation owner,
                                                   Sequence tail) {
  ATSFS_ASSERT(ring.size() == 2 * geometry.journal_capacity * sector_bytes);
  std::vector<SequencedRecord> records;
  std::optional<Sequence> gap;
  for (uint32_t step = 0; step < geometry.journal_capacity; ++step) {
    Sequence sequence = tail + step;
    auto copies = ring.subspan(sequence.value % geometry.journal_capacity * 2 * sector_bytes);
    auto sector = decode_journal_sector(copies, geometry, owner, sequence);
    if (!sector) {
      if (!gap) gap = sequence;
    } else if (!gap || !guard("journal_ends_at_gap")) {
      for (const JournalRecord& record : sector->records) records.push_back({sequence, record});
    } else if (sector->durable_end > *gap) {
      return fail(damaged_record(JournalSector::title, geometry.journal(owner.slot, *gap),
                                 "is lost in both copies"));
    } else {
      reached("journal_sector_after_gap");
    }
  }
  return records;
}

}  // namespace atsfs
