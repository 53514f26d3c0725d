#include "check/repair/salvage.h"

namespace atsfs::check {
namespace {

using Sectors = std::map<Sequence, JournalSector>;

// By the number of the incarnation that wrote them.
Task<Result<std::map<uint32_t, Sectors>>> read_ring(const Reader& reader, SlotIndex slot) {
  const Geometry& geometry = reader.geometry();
  const Extent ring{geometry.journal(slot, {}), 2 * geometry.journal_capacity};
  std::map<uint32_t, Sectors> lives;
  Reader::SectorVisitor keep = [&](Sector sector, std::span<const uint8_t> bytes) {
    const Sector address = ring.first + round_down(sector - ring.first, 2);
    auto found = decode<JournalSector>(bytes, geometry, address);
    if (!found || found->stamp.author.slot != slot) return;
    const Sequence sequence{found->stamp.version};
    if (geometry.journal(slot, sequence) != address) return;
    lives[found->stamp.author.number][sequence] = found->record;
  };
  CO_TRY(co_await reader.scan(ring, keep));
  co_return lives;
}

SalvagedJournal salvage(Incarnation host, const Sectors& sectors, std::optional<Sequence> tail) {
  Sequence durable_end;
  for (const auto& [sequence, sector] : sectors) {
    durable_end = std::max(durable_end, std::min(sector.durable_end, sequence));
  }
  // To start too early does no harm, as long as the run is unbroken from there to its end.
  Sequence next = tail.value_or(durable_end);
  while (!tail && next.value > 0 && sectors.contains({next.value - 1})) --next.value;

  SalvagedJournal journal{host};
  for (auto found = sectors.lower_bound(next); found != sectors.end(); ++found) {
    const auto& [sequence, sector] = *found;
    if (sequence != next && sequence > durable_end && next >= durable_end) break;
    journal.is_broken |= sequence != next;
    next = sequence + 1;
    for (const JournalRecord& record : sector.records) {
      journal.records[{record.file, record.file_tenure}].push_back({sequence, record});
    }
  }
  return journal;
}

}  // namespace

Task<Result<std::map<SlotIndex, SalvagedJournal>>> salvage_journals(const Reader& reader,
                                                                    const Registry& registry) {
  std::map<SlotIndex, SalvagedJournal> journals;
  for (SlotIndex index; index.value < reader.geometry().host_slots; ++index) {
    const SlotRecord* slot = registry.slot(index);
    if (slot && slot->is_reusable()) continue;
    CO_ASSIGN(auto lives, co_await read_ring(reader, index));
    if (slot) {
      journals[index] =
          salvage({index, slot->number}, lives[slot->number], slot->bulletin.journal_tail);
    } else if (!lives.empty()) {
      const auto& [number, sectors] = *lives.rbegin();
      journals[index] = salvage({index, number}, sectors, std::nullopt);
    }
  }
  co_return journals;
}

}  // namespace atsfs::check
