#include "check/reading/journals.h"

#include <algorithm>

#include "base/hooks.h"

namespace atsfs::check {
namespace {

constexpr Duration poll_interval = 100ms;
constexpr uint64_t first_read_sectors = 4, max_read_sectors = 512;

std::optional<JournalSector> intact_copy(std::span<const uint8_t> pair, const Geometry& geometry,
                                         Incarnation host, Sequence sequence) {
  for (auto bytes : {pair.first(sector_bytes), pair.last(sector_bytes)}) {
    auto found = decode<JournalSector>(bytes, geometry, geometry.journal(host.slot, sequence));
    if (found && found->stamp == Stamp{sequence.value, host}) return found->record;
  }
  return std::nullopt;
}

template <typename Map>
Records look_up(const Map& records, const typename Map::key_type& claim) {
  auto found = records.find(claim);
  return found == records.end() || !guard("check_applies_journals") ? Records() : found->second;
}

}  // namespace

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

Task<Status> Journals::follow() {
  while (!stopping_) {
    co_await stop_requested_.wait_for(poll_interval);
    if (!stopping_) CO_TRY(co_await poll());
  }
  // The second shows whether the first stopped at a journal's end or at an overwritten sector.
  CO_TRY(co_await poll());
  co_return co_await poll();
}

void Journals::stop() {
  stopping_ = true;
  stop_requested_.notify_all();
}

std::vector<Block> Journals::changed_blocks() const {
  std::vector<Block> blocks = later_blocks_;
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

  uint64_t wanted = first_read_sectors;
  for (uint64_t budget = 2 * geometry.journal_capacity; budget > 0;) {
    uint64_t to_ring_end =
        geometry.journal_capacity - cursor.next.value % geometry.journal_capacity;
    const uint64_t count = std::min({wanted, to_ring_end, budget});
    Bytes bytes(2 * count * sector_bytes);
    CO_TRY(co_await read_sectors(reader_.device(), geometry.journal(slot, cursor.next), bytes));
    for (uint64_t index = 0; index < count; ++index) {
      auto pair = std::span(bytes).subspan(2 * index * sector_bytes, 2 * sector_bytes);
      auto sector = intact_copy(pair, geometry, host, cursor.next);
      if (!sector && cursor.next >= tail) co_return ok();
      if (!sector) {
        reached("check_missed_journal_records");
        gaps_.insert(slot);
        cursor.next = tail;
        break;
      }
      for (const JournalRecord& change : sector->records) note(host, {cursor.next, change});
      ++cursor.next;
    }
    budget -= count;
    wanted = std::min(4 * wanted, max_read_sectors);
  }
  gaps_.insert(slot);  // it writes faster than we read
  co_return ok();
}

void Journals::note(Incarnation host, const SequencedRecord& sequenced) {
  const JournalRecord& record = sequenced.record;
  if (has_begun_) {
    if (!guard("check_follows_journals")) return;
    changed_files_.insert(record.file.value);
    if (record.used_change() != 0) later_blocks_.push_back(record.block);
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
  Bytes ring(2 * geometry.journal_capacity * sector_bytes);
  CO_TRY(co_await read_sectors(reader_.device(), geometry.journal(host.slot, {}), ring));
  auto records = parse_journal(ring, geometry, host, end);
  if (records) co_return std::nullopt;

  CO_TRY(co_await read_sectors(reader_.device(), geometry.journal(host.slot, {}), ring));
  CO_ASSIGN(Registry registry, co_await Registry::read(reader_));
  if (!registry.is_active(host) || registry.slot(host.slot)->bulletin.journal_tail > end) {
    co_return std::nullopt;
  }
  auto again = parse_journal(ring, geometry, host, end);
  if (again || again.error().message != records.error().message) co_return std::nullopt;
  co_return records.error();
}

}  // namespace atsfs::check
