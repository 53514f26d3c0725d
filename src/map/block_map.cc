#include "map/block_map.h"

#include "base/hooks.h"

namespace atsfs {
namespace {

constexpr uint32_t run_leaves = 8;  // are read together
static_assert(leaves_per_group % run_leaves == 0);
constexpr uint64_t min_cache_leaves = 4 * run_leaves;
constexpr size_t groups_per_batch = 16;
constexpr size_t pages_between_yields = 16;
constexpr std::array<MapEntry, leaf_entries> no_entries{};

uint32_t offset_in_leaf(LogicalBlock logical) { return logical - first_logical(leaf_of(logical)); }

uint32_t offset_in_stretch(LeafIndex leaf) { return leaf.value % leaves_per_stretch; }

}  // namespace

MapCache::MapCache(uint64_t limit_bytes)
    : limit_(std::max(limit_bytes / page_bytes, min_cache_leaves)) {}

BlockMap::BlockMap(HostSession& session, MapCache& cache, const ChosenPage<RootPage>& root)
    : session_(session),
      cache_(cache),
      root_(root.page),
      root_version_(root.version),
      root_spare_copy_(root.spare_copy),
      root_is_stored_(root.version != 0),
      loaded_(session.runtime()) {}

BlockMap::~BlockMap() {
  for (auto& [index, leaf] : leaves_) {
    if (leaf.evictable) cache_.evictable_.erase(*leaf.evictable);
  }
  cache_.leaves_ -= leaves_.size();
}

RootPage& BlockMap::amend_root() {
  root_changed_ = true;
  return root_;
}

bool BlockMap::has_page(LogicalBlock logical) const {
  return is_direct(logical) || root_.has_blocks_for(leaf_of(logical));
}

LogicalBlock BlockMap::skip_absent_pages(LogicalBlock first) const {
  while (first < logical_end && !has_page(first)) {
    first = first_logical(first_leaf(stretch_of(leaf_of(first)) + 1));
  }
  return std::min(first, logical_end);
}

bool BlockMap::is_blank(LeafIndex leaf) const {
  if (!root_.has_leaf(leaf)) return true;
  auto found = blank_.find(stretch_of(leaf));
  return found != blank_.end() && found->second[offset_in_stretch(leaf)];
}

bool BlockMap::is_loaded(LogicalBlock logical) const {
  return is_direct(logical) || leaves_.contains(leaf_of(logical)) || is_blank(leaf_of(logical));
}

std::span<const MapEntry> BlockMap::entries(LogicalBlock first) {
  ATSFS_ASSERT(first < logical_end);
  if (is_direct(first)) return std::span(root_.entries).subspan(first.value);
  const uint32_t count = std::min(page_end(first), logical_end) - first;
  auto found = leaves_.find(leaf_of(first));
  if (found == leaves_.end()) {
    return std::span(no_entries).first(is_blank(leaf_of(first)) ? count : 0);
  }
  note_use(the_core, found->second);
  return std::span(found->second.stored.page.entries).subspan(offset_in_leaf(first), count);
}

std::optional<MapEntry> BlockMap::entry(ThreadId thread, LogicalBlock logical) {
  ATSFS_ASSERT(logical < logical_end);
  if (is_direct(logical)) return root_.entries[logical.value];
  auto found = leaves_.find(leaf_of(logical));
  if (found == leaves_.end()) {
    return is_blank(leaf_of(logical)) ? std::optional(MapEntry{}) : std::nullopt;
  }
  note_use(thread, found->second);
  return found->second.stored.page.entries[offset_in_leaf(logical)];
}

void BlockMap::note_use(ThreadId thread, Leaf& leaf) {
  if (thread != the_core) {
    leaf.was_used_by_a_worker = true;
  } else if (leaf.evictable) {
    cache_.evictable_.splice(cache_.evictable_.end(), cache_.evictable_, *leaf.evictable);
  }
}

Task<Status> BlockMap::load(LogicalBlock logical, Lane lane) {
  while (!is_loaded(logical)) {
    // One read of a run at a time, or a slow one could bring back a leaf that has changed since.
    const LeafIndex run{uint32_t(round_down(leaf_of(logical).value, run_leaves))};
    if (!runs_loading_.insert(run).second) {
      CO_TRY(co_await session_.wait(loaded_));
      continue;
    }
    Status status = co_await read_run(run, leaf_of(logical), lane);
    // Our two reads can each have met one of a peer's two writes.
    if (failed_with(status, Code::damaged)) {
      status = co_await read_run(run, leaf_of(logical), lane);
    }
    runs_loading_.erase(run);
    loaded_.notify_all();
    CO_TRY(status);
  }
  co_return ok();
}

Task<Status> BlockMap::read_run(LeafIndex first, LeafIndex wanted, Lane lane) {
  ATSFS_ASSERT(runs_loading_.contains(first));
  std::vector<LeafIndex> missing;
  for (LeafIndex leaf = first; leaf < first + run_leaves; ++leaf) {
    if (!leaves_.contains(leaf) && !is_blank(leaf)) missing.push_back(leaf);
  }
  const PageAddress address = root_.leaf_address(first);
  CO_ASSIGN(PageCopies copies, co_await PageCopies::read(session_, address, run_leaves, lane));

  make_room(missing.size());
  Status status;
  for (LeafIndex index : missing) {
    auto page = copies.choose<LeafPage>(index - first, session_.geometry(), root_.file);
    std::scoped_lock lock(mutex_);
    if (!page) {
      if (index == wanted) status = fail(page.error());
    } else if (page->version == LeafPage::first_version && page->page.entries == no_entries &&
               copies.are_equal(index - first)) {
      blank_[stretch_of(index)].set(offset_in_stretch(index));
    } else {
      ++cache_.leaves_;
      let_evict(index, leaves_[index] = {*page});
    }
  }
  co_return status;
}

void BlockMap::make_room(uint64_t leaves) {
  MapCache::Evictable& line = cache_.evictable_;
  size_t reprieves = line.size();
  while (cache_.leaves_ + leaves > cache_.limit_ && !line.empty()) {
    auto [map, index] = line.front();
    std::scoped_lock lock(map->mutex_);
    if (reprieves > 0 && std::exchange(map->leaves_.at(index).was_used_by_a_worker, false)) {
      --reprieves;
      line.splice(line.end(), line, line.begin());
      continue;
    }
    reached("map_leaf_evicted");
    ATSFS_ASSERT(!map->changed_.contains(index) && !map->being_written_.contains(index));
    map->leaves_.erase(index);
    line.pop_front();
    --cache_.leaves_;
  }
}

void BlockMap::let_evict(LeafIndex index, Leaf& leaf) {
  ATSFS_ASSERT(!leaf.evictable);
  leaf.evictable = cache_.evictable_.insert(cache_.evictable_.end(), {this, index});
}

void BlockMap::add_group_of(LeafIndex leaf) {
  const LeafIndex first = first_of_group(leaf);
  root_.add_group_of(first);
  new_groups_.insert(first);
  for (LeafIndex member = first; member < first + leaves_per_group; ++member) {
    blank_[stretch_of(member)].set(offset_in_stretch(member));
  }
}

std::span<MapEntry> BlockMap::entries_to_change(LogicalBlock first) {
  ATSFS_ASSERT(has_page(first) && is_loaded(first));
  if (is_direct(first)) return std::span(root_.entries).subspan(first.value);
  const LeafIndex index = leaf_of(first);
  if (!root_.has_leaf(index)) add_group_of(index);
  if (!leaves_.contains(index)) {
    ++cache_.leaves_;
    leaves_[index].stored = {.page = {.file = root_.file}, .version = LeafPage::first_version};
    blank_[stretch_of(index)].reset(offset_in_stretch(index));
  }
  Leaf& leaf = leaves_[index];
  if (leaf.evictable) cache_.evictable_.erase(*std::exchange(leaf.evictable, std::nullopt));
  changed_.insert(index);
  return std::span(leaf.stored.page.entries).subspan(offset_in_leaf(first));
}

bool BlockMap::changes_entries(const JournalRecord& record) {
  return record.change == Change::map || record.change == Change::revive ||
         record.change == Change::discard || record.change == Change::free;
}

void BlockMap::apply(const JournalRecord& record, bool in_root) {
  root_changed_ = true;
  if (changes_entries(record) && !is_direct(record.logical) &&
      !leaves_.contains(leaf_of(record.logical))) {
    make_room(1);
  }
  std::scoped_lock lock(mutex_);
  if (changes_entries(record)) apply_to_entries(record);
  if (!in_root) apply_to_root(record);
}

// Replayed in order over a page of any later state, these end in the same entries.
void BlockMap::apply_to_entries(const JournalRecord& record) {
  std::span<MapEntry> entries = entries_to_change(record.logical);
  if (record.change == Change::discard) {
    for (MapEntry& entry : entries.first(record.count)) {
      if (entry.is_live()) entry = MapEntry::discarded(entry.block());
    }
  } else {
    entries[0] = record.change == Change::free ? MapEntry{} : MapEntry::live(record.block);
  }
}

void BlockMap::apply_to_root(const JournalRecord& record) {
  switch (record.change) {
    case Change::revive:
      --root_.discarded_blocks;
      [[fallthrough]];
    case Change::map:
      ++root_.live_blocks;
      root_.mapped_end = std::max(root_.mapped_end, record.logical + 1);
      break;
    case Change::discard:
      root_.live_blocks -= record.value;
      root_.discarded_blocks += record.value;
      break;
    case Change::free:
      --root_.discarded_blocks;
      break;
    case Change::add_map_block:
      root_.map_blocks[record.map_block_index()] = record.block;
      break;
    case Change::free_map_block:
      root_.drop_map_block(record.map_block_index());
      break;
    case Change::resize:
      root_.size = record.value;
      break;
    case Change::touch:
      root_.written_at = WallTime(Duration(record.value));
      ++root_.write_count;
      root_.unclean = true;
      break;
  }
}

Task<> BlockMap::begin_checkpoint(Tenure tenure, std::function<Sequence()> end,
                                  std::vector<PageWrite>& into) {
  ATSFS_ASSERT(!writing_ && being_written_.empty());
  writing_ = true;
  being_written_ = changed_;
  for (LeafIndex index : being_written_) {
    changed_.erase(index);
    ChosenPage<LeafPage>& leaf = leaves_.at(index).stored;
    into.push_back(page_write(session_, leaf.page, root_.leaf_address(index), ++leaf.version,
                              leaf.spare_copy));
    if (into.size() % pages_between_yields == 0) co_await session_.runtime().yield();
  }
  // A leaf that changed again meanwhile is behind the root. That is no different from a crash in
  // the middle of the writes: its records are in the journal, and it is still marked as changed.
  root_changed_ = false;
  if (guard("root_names_only_written_leaves")) groups_due_ = new_groups_;
  root_.applied_tenure = tenure;
  root_.applied_sequence = end();
  into.push_back(page_write(session_, root_, root_address(session_.geometry(), root_.file.index),
                            ++root_version_, root_spare_copy_));
}

Task<Status> BlockMap::write_new_groups(Lane lane) {
  ATSFS_ASSERT(writing_);
  const LeafPage empty{.file = root_.file};
  // In batches: a guest that touches all of 64 TiB in a second makes 260 MiB of these.
  while (!groups_due_.empty()) {
    std::vector<LeafIndex> batch;
    std::vector<PageWrite> pages;
    while (!groups_due_.empty() && batch.size() < groups_per_batch) {
      const LeafIndex first = batch.emplace_back(groups_due_.extract(groups_due_.begin()).value());
      for (LeafIndex leaf = first; leaf < first + leaves_per_group; ++leaf) {
        pages.push_back(
            page_write(session_, empty, root_.leaf_address(leaf), LeafPage::first_version));
      }
    }
    PagesWritten progress;
    CO_TRY(co_await write_pages(session_, pages, lane, progress));
    for (LeafIndex first : batch) new_groups_.erase(first);
  }
  co_return ok();
}

void BlockMap::finish_checkpoint(PagesWritten progress) {
  ATSFS_ASSERT(writing_);
  writing_ = false;
  const bool failed = progress != PagesWritten::both_copies;
  ATSFS_ASSERT(failed || groups_due_.empty());
  auto next_spare = [&](uint8_t spare) {
    return uint8_t(failed ? spare ^ (progress == PagesWritten::spare_copy) : 0);
  };
  root_changed_ |= failed;
  root_is_stored_ |= !failed;
  root_spare_copy_ = next_spare(root_spare_copy_);
  for (LeafIndex index : std::exchange(being_written_, {})) {
    Leaf& leaf = leaves_.at(index);
    leaf.stored.spare_copy = next_spare(leaf.stored.spare_copy);
    if (failed) changed_.insert(index);
    if (!changed_.contains(index)) let_evict(index, leaf);
  }
}

}  // namespace atsfs
