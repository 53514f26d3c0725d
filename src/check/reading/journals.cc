#include "check/reading/journals.h"

#include <algorithm>

#include "base/hooks.h"
#include "base/task_group.h"

namespace atsfs::check {
namespace {

constexpr Duration poll_interval = 100ms;
constexpr uint64_t first_read_pages = 4, max_read_pages = 128;

// Nothing if the journal can be replayed from `tail`.
Task<Result<std::optional<Error>>> flaw_from(const Reader& reader, Incarnation host,
                                             Sequence tail) {
  JournalScan scan(reader.geometry(), host, tail);
  while (const uint32_t pages = scan.pages_wanted()) {
    CO_ASSIGN(const auto run, co_await JournalRun::read(reader, host.slot, scan.next(), pages));
    for (uint32_t page = 0; page < pages; ++page) {
      if (Status taken = scan.take(run.copies(page)); !taken) co_return taken.error();
    }
  }
  co_return std::nullopt;
}

template <typename Map>
Records look_up(const Map& records, const typename Map::key_type& claim) {
  auto found = records.find(claim);
  const bool has_records = found != records.end() && guard("check_applies_journals");
  return has_records ? found->second : Records();
}

}  // namespace

Task<Result<JournalRun>> JournalRun::read(const Reader& reader, SlotIndex slot, Sequence first,
                                          uint32_t pages) {
  JournalRun run;
  TaskGroup reads(reader.runtime());
  for (int copy : {0, 1}) {
    run.bytes_[copy].resize(pages * page_bytes);
    reads.spawn(read_sectors(reader.device(), reader.geometry().journal(slot, first, copy),
                             run.bytes_[copy]));
  }
  CO_TRY(co_await reads.join());
  co_return run;
}

JournalCopies JournalRun::copies(uint32_t page) const {
  JournalCopies copies;
  for (int copy : {0, 1}) {
    const auto bytes = std::span(bytes_[copy]).subspan(page * page_bytes, page_bytes);
    if (!is_unreadable(bytes)) copies[copy] = bytes;
  }
  return copies;
}

Task<Status> Journals::begin() {
  cursors_.resize(reader_.geometry().host_slots);
  CO_TRY(co_await poll());
  at_start_ = latest_;
  has_begun_ = true;
  co_return ok();
}

Records Journals::of_file(FileIndex file, const Found<LeaseRecord>& lease) const {
  if (!lease) return {};
  return look_up(by_file_, {file.value, lease->record.writer, lease->record.tenure});
}

Records Journals::of_region(RegionIndex region, const RegionRecord& claim) const {
  return look_up(by_region_, {region.value, claim.owner, claim.tenure});
}

std::optional<uint64_t> Journals::used_at_start() const {
  uint64_t used = used_change_;
  for (const Found<SlotRecord>& slot : at_start_.slots) {
    if (!slot) return std::nullopt;
    const Bulletin& bulletin = slot->record.bulletin;
    used += slot->record.is_reusable() ? bulletin.used : bulletin.used_at_tail;
  }
  return used;
}

Task<Status> Journals::follow() {
  while (!stopping_) {
    co_await stop_requested_.wait_for(poll_interval);
    if (!stopping_) CO_TRY(co_await poll());
  }
  // The second shows whether the first stopped at a journal's end or at an overwritten page.
  CO_TRY(co_await poll());
  co_return co_await poll();
}

void Journals::stop() {
  stopping_ = true;
  stop_requested_.notify_all();
}

std::vector<Block> Journals::changed_blocks() const {
  std::vector<Block> blocks;
  for (const auto& [block, was_used] : later_blocks_) blocks.push_back(block);
  if (has_gaps()) blocks.insert(blocks.end(), earlier_blocks_.begin(), earlier_blocks_.end());
  return blocks;
}

Task<Status> Journals::poll() {
  CO_ASSIGN(Registry registry, co_await Registry::read(reader_));
  for (SlotIndex slot; has_begun_ && slot.value < cursors_.size(); ++slot) {
    const SlotRecord *before = latest_.slot(slot), *now = registry.slot(slot);
    bool same = before && now
                    ? before->number == now->number && before->is_reusable() == now->is_reusable()
                    : before == now;
    if (!same) gaps_.insert(slot);
  }
  latest_ = std::move(registry);
  IndexedWork work = [this](uint64_t slot) { return catch_up({uint16_t(slot)}); };
  co_return co_await for_each_index(reader_.runtime(), cursors_.size(), work);
}

Task<Status> Journals::catch_up(SlotIndex slot) {
  const Geometry& geometry = reader_.geometry();
  const SlotRecord* record = latest_.slot(slot);
  if (!record || record->is_reusable()) co_return ok();
  const Incarnation host{slot, record->number};
  const Sequence tail = record->bulletin.journal_tail;
  Cursor& cursor = cursors_[slot.value];
  if (cursor.host != host) cursor = {host, tail};

  uint64_t wanted = first_read_pages;
  for (uint64_t budget = 2 * geometry.journal_capacity; budget > 0;) {
    const uint32_t count = geometry.journal_run(cursor.next, std::min(wanted, budget));
    CO_ASSIGN(const auto run, co_await JournalRun::read(reader_, slot, cursor.next, count));
    for (uint32_t index = 0; index < count; ++index) {
      // find_damage() reports a page that makes no sense.
      const auto page = look_up_journal_page(run.copies(index), geometry, host, cursor.next)
                            .page.value_or(std::nullopt);
      if (!page && cursor.next >= tail) co_return ok();
      if (!page) {
        reached("check_missed_journal_records");
        gaps_.insert(slot);
        cursor.next = tail;
        break;
      }
      for (const JournalRecord& change : page->records) note(host, {cursor.next, change});
      ++cursor.next;
    }
    budget -= count;
    wanted = std::min(4 * wanted, max_read_pages);
  }
  gaps_.insert(slot);  // it writes faster than we read
  co_return ok();
}

void Journals::note(Incarnation host, const SequencedRecord& sequenced) {
  const JournalRecord& record = sequenced.record;
  if (has_begun_) {
    if (!guard("check_follows_journals")) return;
    changed_files_.insert(record.file.value);
    if (record.used_change() != 0) later_blocks_.emplace(record.block, record.used_change() < 0);
    return;
  }
  ++record_count_;
  used_change_ += record.used_change();
  by_file_[{record.file.value, host, record.file_tenure}].push_back(sequenced);
  if (record.used_change() == 0) return;
  earlier_blocks_.push_back(record.block);
  const RegionIndex region = reader_.geometry().region_of(record.block);
  by_region_[{region.value, host, record.region_tenure}].push_back(sequenced);
}

Task<Result<std::optional<Error>>> Journals::find_damage(Incarnation host) const {
  const Geometry& geometry = reader_.geometry();
  if (host.slot.value >= geometry.host_slots) co_return std::nullopt;
  // A journal that has grown past its first gap had no damage there, only a write under way.
  const Sequence end = cursors_[host.slot.value].next;
  CO_ASSIGN(const auto flaw, co_await flaw_from(reader_, host, end));
  if (!flaw) co_return std::nullopt;

  CO_ASSIGN(const auto again, co_await flaw_from(reader_, host, end));
  CO_ASSIGN(Registry registry, co_await Registry::read(reader_));
  if (!registry.is_active(host) || registry.slot(host.slot)->bulletin.journal_tail > end) {
    co_return std::nullopt;
  }
  if (!again || again->message != flaw->message) co_return std::nullopt;
  co_return flaw;
}

}  // namespace atsfs::check
