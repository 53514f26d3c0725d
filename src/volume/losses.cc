#include "volume/losses.h"

#include "base/hooks.h"
#include "lease/file_records.h"
#include "map/block_io.h"

namespace atsfs {
namespace {

constexpr size_t parallel_reads = 32;

// What is not on the LUN as it was written. The recoverer, a tidier or the slot's next host may
// have changed it with every right.
struct Differences {
  std::set<Block> blocks;
  std::optional<SequencedRecord> last_record;
};

class Comparison {
 public:
  Comparison(HostSession& session, const Registry& registry, HostTag host, Incarnation victim)
      : session_(session), registry_(registry), host_(host), victim_(victim) {}

  Task<Result<std::vector<FileIndex>>> run(std::span<const Piece> saved);

 private:
  struct Page {
    std::vector<JournalRecord> records;
    bool is_there = false;  // in either copy
  };

  bool is_in_journal(Sector sector) const;
  bool is_overwritten(Sector sector, std::span<const uint8_t> found) const;
  Task<Status> compare_data(Piece piece);
  Task<Status> compare_pages(Piece piece);
  void note_missing_records();
  Task<Status> judge_file(FileIndex index, const Differences& differences);
  Task<Result<bool>> is_excused(FileIndex index, const Differences& differences);
  Task<Result<bool>> uses_any(const ChosenPage<RootPage>& root, const std::set<Block>& blocks);

  HostSession& session_;
  const Registry& registry_;
  const HostTag host_;
  const Incarnation victim_;
  std::vector<Piece> in_doubt_;
  std::map<Sequence, Page> pages_;
  std::map<FileIndex, Differences> files_;
  std::set<FileIndex> lost_;
};

bool has_sector(const Piece& piece, Sector sector, std::span<const uint8_t> found) {
  if (sector < piece.extent.first || sector - piece.extent.first >= piece.extent.sectors) {
    return false;
  }
  if (!piece.data) return is_all_zeros(found);
  const uint8_t* written = piece.data + (sector - piece.extent.first) * sector_bytes;
  return std::ranges::equal(found, std::span(written, sector_bytes));
}

Task<Result<std::vector<FileIndex>>> Comparison::run(std::span<const Piece> saved) {
  // What we then read stays, although the recoverer may not have got as far as its own flush.
  const bool must_flush = !saved.empty() && guard("flush_before_comparing");
  if (must_flush) CO_TRY(co_await session_.flush(Lane::metadata));
  std::ranges::copy_if(saved, std::back_inserter(in_doubt_), &Piece::is_in_doubt);
  TaskGroup group(session_.runtime());
  for (const Piece& piece : newest_content(saved)) {
    co_await group.wait_until_fewer_than(parallel_reads);
    // The rest are map pages, which the journal covers, and zeros for blocks that are in no file.
    const bool is_data = piece.label != Label{} && guard("unflushed_data_is_compared");
    const bool is_journal =
        is_in_journal(piece.extent.first) && guard("unflushed_journal_is_compared");
    if (is_data) {
      group.spawn(compare_data(piece));
    } else if (is_journal) {
      group.spawn(compare_pages(piece));
    }
  }
  CO_TRY(co_await group.join());
  note_missing_records();
  for (const auto& [index, differences] : files_) {
    co_await group.wait_until_fewer_than(parallel_reads);
    group.spawn(judge_file(index, differences));
  }
  CO_TRY(co_await group.join());
  co_return std::vector(lost_.begin(), lost_.end());
}

bool Comparison::is_in_journal(Sector sector) const {
  const Geometry& geometry = session_.geometry();
  return std::ranges::any_of(std::array{0, 1}, [&](int copy) {
    const Sector first = geometry.journal(victim_.slot, {}, copy);
    return sector >= first && sector - first < geometry.journal_capacity * page_sectors;
  });
}

// By a write that failed with the fence. Its guest knows that it may have landed.
bool Comparison::is_overwritten(Sector sector, std::span<const uint8_t> found) const {
  return std::ranges::any_of(in_doubt_,
                             [&](const Piece& piece) { return has_sector(piece, sector, found); });
}

Task<Status> Comparison::compare_data(Piece piece) {
  const Sector end = piece.extent.first + piece.extent.sectors;
  for (Sector first = piece.extent.first; first < end;) {
    const Block block{uint32_t(first.value / block_sectors)};
    const uint64_t count = std::min(end, first_sector(block + 1)) - first;
    Bytes found(count * sector_bytes);
    const Status read = co_await session_.read(first, found, Lane::metadata);
    for (uint64_t index = 0; index < count; ++index) {
      const auto sector = sector_at(found, index);
      if (read &&
          (has_sector(piece, first + index, sector) || is_overwritten(first + index, sector)))
        continue;
      files_[file_of(piece.label)].blocks.insert(block);
      break;
    }
    first = first + count;
  }
  co_return session_.alive();
}

Task<Status> Comparison::compare_pages(Piece piece) {
  const auto unknown = fail(Code::damaged, "a saved write of the journal is not whole pages");
  if (!piece.data || piece.extent.sectors % page_sectors != 0) co_return unknown;
  CO_ASSIGN(const Bytes found,
            co_await session_.read_table(piece.extent.first, piece.extent.sectors, Lane::metadata));
  for (uint64_t at = 0; at < found.size(); at += page_bytes) {
    const std::span written(piece.data + at, page_bytes);
    const std::optional<Envelope> envelope = open_envelope(written);
    if (!envelope) co_return unknown;
    const Sequence sequence{envelope->stamp.version};
    CO_ASSIGN(auto page, decode_journal_page(written, session_.geometry(), victim_, sequence));
    if (!page) co_return unknown;
    pages_[sequence].records = std::move(page->records);
    pages_[sequence].is_there |=
        std::ranges::equal(written, std::span(found).subspan(at, page_bytes));
  }
  co_return ok();
}

// A replay ends at the first gap.
void Comparison::note_missing_records() {
  bool is_past_a_gap = false;
  for (const auto& [sequence, page] : pages_) {
    is_past_a_gap |= !page.is_there;
    if (!is_past_a_gap) continue;
    for (const JournalRecord& record : page.records) {
      files_[record.file].last_record = {sequence, record};
    }
  }
}

Task<Status> Comparison::judge_file(FileIndex index, const Differences& differences) {
  if (index.value >= session_.geometry().files) co_return fail(file_is_gone());
  const Result<bool> excused = co_await is_excused(index, differences);
  if (excused != true) lost_.insert(index);
  co_return session_.alive();
}

Task<Result<bool>> Comparison::is_excused(FileIndex index, const Differences& differences) {
  // Until then its map lacks what only the journal knows.
  const bool awaits_replay = !registry_.has_ended(victim_) && guard("only_a_replayed_map_excuses");
  if (awaits_replay) co_return false;
  Claim<LeaseRecord> lease(session_, session_.geometry().lease(index));
  CO_TRY(co_await lease.load());
  if (!lease->in_use || lease->last_holder != host_) co_return true;
  CO_ASSIGN(const auto root,
            co_await read_root(session_, {index, lease->generation}, lease->has_root));
  if (const auto& last = differences.last_record) {
    const bool was_replayed = root.page.applied_tenure == last->record.file_tenure &&
                              root.page.applied_sequence > last->sequence;
    if (!was_replayed) co_return false;
  }
  CO_ASSIGN(const bool is_used, co_await uses_any(root, differences.blocks));
  co_return !is_used;
}

// A block that was discarded since may hold anything.
Task<Result<bool>> Comparison::uses_any(const ChosenPage<RootPage>& root,
                                        const std::set<Block>& blocks) {
  MapCache cache(MiB);
  BlockMap map(session_, cache, root);
  for (LogicalBlock page; !blocks.empty() && page < root.page.mapped_end;
       page = map.skip_absent_pages(page_end(page))) {
    CO_TRY(co_await map.load(page));
    for (const MapEntry& entry : map.entries(page)) {
      if (entry.is_live() && blocks.contains(entry.block())) co_return true;
    }
  }
  co_return false;
}

}  // namespace

Task<Result<std::vector<FileIndex>>> find_losses(HostSession& session, const Registry& registry,
                                                 HostTag host, Incarnation victim,
                                                 std::span<const Piece> saved) {
  Comparison comparison(session, registry, host, victim);
  co_return co_await comparison.run(saved);
}

}  // namespace atsfs
