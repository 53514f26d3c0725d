#include "check/repair/salvage.h"

#include "check/reading/journals.h"

namespace atsfs::check {
namespace {

constexpr uint32_t pages_per_read = 256;

// Nothing for a page that is intact, but makes no sense.
using Pages = std::map<Sequence, std::optional<JournalPage>>;

struct Ring {
  std::map<uint32_t, Pages> lives;  // by the number of the incarnation that wrote them
  std::set<Sector> unreadable;      // in either copy, by the address of the first
  std::set<Sector> intact;          // likewise, whichever life wrote the page
  std::set<Sector> filled;  // those that are intact, and those with an empty page of no life
};

Task<Result<Ring>> read_ring(const Reader& reader, SlotIndex slot) {
  const Geometry& geometry = reader.geometry();
  Ring ring;
  for (Sequence first; first.value < geometry.journal_capacity; first = first + pages_per_read) {
    const uint32_t count = geometry.journal_run(first, pages_per_read);
    CO_ASSIGN(const auto run, co_await JournalRun::read(reader, slot, first, count));
    for (uint32_t index = 0; index < 2 * count; ++index) {
      auto bytes = run.copies(index / 2)[index % 2];
      const auto mended = mend_journal_page(bytes, geometry);
      if (mended) bytes = *mended;
      if (bytes.empty()) ring.unreadable.insert(geometry.journal(slot, first + index / 2));
      if (is_intact_journal_page(bytes, geometry, slot, first + index / 2))
        ring.filled.insert(geometry.journal(slot, first + index / 2));
      const auto envelope = bytes.empty() ? std::nullopt : open_envelope(bytes);
      if (!envelope || !envelope->stamp.author || envelope->stamp.author.slot != slot) continue;
      const Incarnation host = envelope->stamp.author;
      const Sequence sequence{envelope->stamp.version};
      if (geometry.journal(slot, sequence) != geometry.journal(slot, first + index / 2)) continue;
      const auto page = decode_journal_page(bytes, geometry, host, sequence);
      if (failed_with(page, Code::unsupported)) co_return fail(page.error());
      if (!page || *page) ring.lives[host.number][sequence] = page.value_or(std::nullopt);
      if (page && *page) ring.intact.insert(geometry.journal(slot, sequence));
    }
  }
  co_return ring;
}

std::map<FileIndex, Tenure> highest_tenures_in(const Ring& ring) {
  std::map<FileIndex, Tenure> highest;
  for (const auto& [life, pages] : ring.lives) {
    for (const auto& [sequence, page] : pages) {
      if (!page) continue;
      for (const JournalRecord& record : page->records) {
        highest[record.file] = std::max(highest[record.file], record.file_tenure);
      }
    }
  }
  return highest;
}

Sequence durable_end_of(const Pages& pages) {
  Sequence durable_end;
  for (const auto& [sequence, page] : pages) {
    if (page) durable_end = std::max(durable_end, std::min(page->durable_end, sequence));
  }
  return durable_end;
}

// To start too early does no harm, as long as the run is unbroken from there to its end.
Sequence start_of_run(const Pages& pages) {
  Sequence start = durable_end_of(pages);
  while (start.value > 0 && pages.contains({start.value - 1})) --start.value;
  return start;
}

SalvagedJournal salvage(const Geometry& geometry, Ring& ring, Incarnation host,
                        std::optional<Sequence> tail) {
  const Pages& pages = ring.lives[host.number];
  const Sequence durable_end = durable_end_of(pages);
  Sequence next = tail.value_or(start_of_run(pages));

  SalvagedJournal journal{.host = host, .highest_tenures = highest_tenures_in(ring)};
  // A restarted daemon begins in the middle of a ring, and may go round its end.
  auto is_intact = [&](Sequence at) {
    return ring.intact.contains(geometry.journal(host.slot, at));
  };
  journal.may_be_wiped =
      !tail && (!is_intact({}) || (next.value > 0 && !is_intact({next.value - 1})));
  for (auto found = pages.lower_bound(next); found != pages.end(); ++found) {
    const auto& [sequence, page] = *found;
    if (sequence != next && sequence > durable_end && next >= durable_end) break;
    journal.is_broken |= sequence != next || !page;
    next = sequence + 1;
    if (!page) continue;
    for (const JournalRecord& record : page->records) {
      if (record.is_release()) continue;
      journal.records[{record.file, record.file_tenure}].push_back({sequence, record});
      if (record.used_change() == 0) continue;
      journal.bitmap_changes[{geometry.region_of(record.block), record.region_tenure}].push_back(
          record);
    }
  }
  // Not knowing is not the same as a gap: the records might be there.
  journal.is_broken |= ring.unreadable.contains(geometry.journal(host.slot, next));
  if (!ring.filled.contains(geometry.journal(host.slot, next))) journal.ruined_end = next;
  return journal;
}

}  // namespace

Task<Result<LastRun>> find_last_run(const Reader& reader, SlotIndex slot) {
  CO_ASSIGN(const Ring ring, co_await read_ring(reader, slot));
  if (!ring.unreadable.empty()) co_return fail(Code::io, "the array cannot read its journal");
  if (ring.lives.empty()) co_return LastRun{};
  const auto& [life, pages] = *ring.lives.rbegin();
  co_return LastRun{life, start_of_run(pages)};
}

Task<Result<std::map<SlotIndex, SalvagedJournal>>> salvage_journals(const Reader& reader,
                                                                    Registry& registry) {
  const Geometry& geometry = reader.geometry();
  std::map<SlotIndex, SalvagedJournal> journals;
  for (SlotIndex index; index.value < geometry.host_slots; ++index) {
    CO_ASSIGN(Ring ring, co_await read_ring(reader, index));
    const uint32_t latest = ring.lives.empty() ? 0 : ring.lives.rbegin()->first;
    // Not if the slot has come from a backup, as a part of the ring then may have.
    const bool is_whole = !registry.slot(index) && ring.unreadable.empty() &&
                          ring.filled.size() == geometry.journal_capacity;
    if (registry.slot(index) && registry.slot(index)->number < latest) {
      registry.slots[index.value] = fail(
          damaged_record(SlotRecord::title, geometry.slot(index), "is older than its journal"));
    }
    const SlotRecord* slot = registry.slot(index);
    if (slot && !slot->is_reusable()) {
      journals[index] = salvage(geometry, ring, {index, slot->number}, slot->bulletin.journal_tail);
    } else if (latest != 0 || is_whole) {
      journals[index] = salvage(geometry, ring, {index, latest}, std::nullopt);
      journals[index].is_whole = is_whole;
      journals[index].may_be_wiped &= !is_whole;
      journals[index].was_replayed = slot != nullptr;
    }
  }
  co_return journals;
}

}  // namespace atsfs::check
