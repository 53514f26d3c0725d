#include "image/block_map.h"

#include "base/hooks.h"

namespace atsfs {
namespace {

constexpr uint32_t group_leaves = 8;
constexpr uint64_t min_cache_leaves = 4 * group_leaves;
constexpr size_t pages_between_yields = 16;
constexpr std::array<MapEntry, leaf_entries> no_entries{};

uint32_t offset_in_leaf(LogicalBlock logical) { return logical - first_logical(leaf_of(logical)); }

template <typename Page>
PageWrite page_write(const Session& session, const Page& page, PageAddress address,
                     uint64_t version, uint8_t spare_copy) {
  PageWrite write{address, spare_copy, Bytes(page_bytes)};
  encode(page, session.geometry(), address.copies[0], {version, session.self()}, write.bytes);
  return write;
}

}  // namespace

MapCache::MapCache(uint64_t limit_bytes)
    : limit_(std::max(limit_bytes / page_bytes, min_cache_leaves)) {}

BlockMap::BlockMap(Session& session, MapCache& cache, const ChosenPage<RootPage>& root)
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
  return is_direct(logical) || map_block(leaf_of(logical)) != Block{};
}

LogicalBlock BlockMap::skip_absent_pages(LogicalBlock first) const {
  while (first < logical_end && !has_page(first)) {
    first = first_logical({(map_block_of(leaf_of(first)) + 1) * leaves_per_map_block});
  }
  return std::min(first, logical_end);
}

bool BlockMap::is_blank(LeafIndex leaf) const {
  if (map_block(leaf) == Block{}) return true;
  auto found = blank_.find(map_block_of(leaf));
  return found != blank_.end() && found->second[leaf.value % leaves_per_map_block];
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
  Leaf& leaf = found->second;
  if (leaf.evictable) {
    cache_.evictable_.splice(cache_.evictable_.end(), cache_.evictable_, *leaf.evictable);
  }
  return std::span(leaf.stored.page.entries).subspan(offset_in_leaf(first), count);
}

Task<Status> BlockMap::load(LogicalBlock logical, Lane lane) {
  while (!is_loaded(logical)) {
    // One read of a group at a time, or a slow one could bring back a leaf that has changed since.
    const LeafIndex group{uint32_t(round_down(leaf_of(logical).value, group_leaves))};
    if (!groups_loading_.insert(group).second) {
      CO_TRY(co_await session_.wait(loaded_));
      continue;
    }
    Status status = co_await read_group(group, leaf_of(logical), lane);
    // Our two reads can each have met one of a peer's two writes.
    if (failed_with(status, Code::damaged)) {
      status = co_await read_group(group, leaf_of(logical), lane);
    }
    groups_loading_.erase(group);
    loaded_.notify_all();
    CO_TRY(status);
  }
  co_return ok();
}

Task<Status> BlockMap::read_group(LeafIndex first, LeafIndex wanted, Lane lane) {
  std::vector<LeafIndex> missing;
  for (LeafIndex leaf = first; leaf < first + group_leaves; ++leaf) {
    if (!leaves_.contains(leaf) && !is_blank(leaf)) missing.push_back(leaf);
  }
  const PageAddress address = leaf_address(map_block(first), first);
  CO_ASSIGN(PageCopies copies, co_await PageCopies::read(session_, address, group_leaves, lane));

  make_room(missing.size());
  Status status;
  for (LeafIndex index : missing) {
    if (copies.is_blank(index - first)) {
      blank_[map_block_of(index)].set(index.value % leaves_per_map_block);
    } else if (auto page =
                   copies.choose<LeafPage>(index - first, session_.geometry(), root_.file)) {
      ++cache_.leaves_;
      let_evict(index, leaves_[index] = {*page});
    } else if (index == wanted) {
      status = fail(page.error());
    }
  }
  co_return status;
}

void BlockMap::make_room(uint64_t leaves) {
  while (cache_.leaves_ + leaves > cache_.limit_ && !cache_.evictable_.empty()) {
    reached("map_leaf_evicted");
    auto [map, index] = cache_.evictable_.front();
    map->leaves_.erase(index);
    cache_.evictable_.pop_front();
    --cache_.leaves_;
  }
}

void BlockMap::let_evict(LeafIndex index, Leaf& leaf) {
  leaf.evictable = cache_.evictable_.insert(cache_.evictable_.end(), {this, index});
}

void BlockMap::note_blank_map_block(LogicalBlock logical) {
  blank_[map_block_of(leaf_of(logical))].set();
}

std::span<MapEntry> BlockMap::entries_to_change(LogicalBlock first) {
  ATSFS_ASSERT(has_page(first) && is_loaded(first));
  if (is_direct(first)) return std::span(root_.entries).subspan(first.value);
  const LeafIndex index = leaf_of(first);
  if (!leaves_.contains(index)) {
    make_room(1);
    ++cache_.leaves_;
    leaves_[index].stored.page.file = root_.file;
    blank_[map_block_of(index)].reset(index.value % leaves_per_map_block);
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
      root_.map_blocks[map_block_of(leaf_of(record.logical))] = record.block;
      break;
    case Change::free_map_block:
      root_.map_blocks[map_block_of(leaf_of(record.logical))] = {};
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

Task<> BlockMap::snapshot(Tenure tenure, std::function<Sequence()> end,
                          std::vector<PageWrite>& into) {
  ATSFS_ASSERT(!writing_);
  writing_ = true;
  being_written_ = changed_;
  for (LeafIndex index : being_written_) {
    changed_.erase(index);
    ChosenPage<LeafPage>& leaf = leaves_.at(index).stored;
    into.push_back(page_write(session_, leaf.page, leaf_address(map_block(index), index),
                              ++leaf.version, leaf.spare_copy));
    if (into.size() % pages_between_yields == 0) co_await session_.runtime().yield();
  }
  // A leaf that changed again meanwhile is behind the root. That is no different from a crash in
  // the middle of the writes: its records are in the journal, and it is still marked as changed.
  root_changed_ = false;
  root_.applied_tenure = tenure;
  root_.applied_sequence = end();
  into.push_back(page_write(session_, root_, root_address(session_.geometry(), root_.file.index),
                            ++root_version_, root_spare_copy_));
}

void BlockMap::finish_checkpoint(PagesWritten progress) {
  ATSFS_ASSERT(writing_);
  writing_ = false;
  const bool failed = progress != PagesWritten::both_copies;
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
