#include "map/block_map.h"

#include "base/footprint.h"
#include "base/hooks.h"
#include "map/origin.h"

namespace atsfs {
namespace {

// A guest that touches all of 64 TiB in a second makes 260 MiB of new leaves.
constexpr size_t new_pages_per_batch = size_t(16) * leaves_per_group;

uint32_t offset_in_leaf(LogicalBlock logical) { return logical - first_logical(leaf_of(logical)); }

}  // namespace

BlockMap::BlockMap(HostSession& session, MapCache& cache, const ChosenPage<RootPage>& root)
    : commons_{session, cache},
      root_(root.page),
      root_stored_{root.version, root.spare_copy},
      root_is_stored_(root.version != 0) {
  if (root_.planes > 0) cache.note_versions();
}

RootPage& BlockMap::amend_root() {
  root_changed_ = true;
  return root_;
}

bool BlockMap::has_page(LogicalBlock logical, Plane plane) const {
  if (plane != Plane{}) return wide_.header(plane).has_blocks_for(wide_leaf_of(logical));
  return is_direct(logical) || root_.has_blocks_for(leaf_of(logical));
}

LogicalBlock BlockMap::skip_absent_pages(LogicalBlock first) const {
  while (first < logical_end && !has_page(first)) {
    first = first_logical(first_leaf(stretch_of(leaf_of(first)) + 1));
  }
  return std::min(first, logical_end);
}

LogicalBlock BlockMap::skip_blank_pages(LogicalBlock first) const {
  if (is_direct(first)) return first;
  if (first >= logical_end) return logical_end;
  return std::clamp(first_logical(leaves_.skip_blank(leaf_of(first))), first, logical_end);
}

LogicalBlock BlockMap::skip_absent_wide_leaves(LogicalBlock first) const {
  LogicalBlock nearest = logical_end;
  for (Plane plane{1}; plane.value <= root_.planes && nearest > first; ++plane) {
    nearest = std::min(nearest, wide_.skip_absent_leaves(plane, first));
  }
  return nearest;
}

LogicalBlock BlockMap::next_leaf_after(LogicalBlock logical) const {
  return std::min({skip_absent_pages(page_end(logical)),
                   skip_absent_wide_leaves(wide_leaf_end(logical)),
                   origin_ ? origin_->next_leaf_after(logical) : logical_end});
}

bool BlockMap::is_loaded(LogicalBlock logical) const {
  return is_own_loaded(logical) && (!origin_ || origin_->is_loaded(logical));
}

bool BlockMap::is_own_loaded(LogicalBlock logical) const {
  for (Plane plane; plane.value <= root_.planes; ++plane) {
    if (!is_loaded(plane, logical)) return false;
  }
  return epochs_.is_loaded();
}

bool BlockMap::is_loaded(Plane plane, LogicalBlock logical) const {
  if (plane != Plane{}) return wide_.is_loaded(plane, logical);
  return is_direct(logical) || leaves_.is_loaded(leaf_of(logical));
}

WideEntry BlockMap::loaded_entry(Plane plane, LogicalBlock logical) {
  const std::optional<WideEntry> found = wide_.entry(the_core, plane, logical);
  ATSFS_ASSERT(found);
  return *found;
}

std::span<const MapEntry> BlockMap::entries(LogicalBlock first) {
  ATSFS_ASSERT(first < logical_end);
  if (is_direct(first)) return std::span(root_.entries).subspan(first.value);
  const NarrowEntries* leaf = leaves_.find(the_core, leaf_of(first));
  if (!leaf) return {};
  const uint32_t count = std::min(page_end(first), logical_end) - first;
  return std::span(leaf->all).subspan(offset_in_leaf(first), count);
}

std::optional<MapEntry> BlockMap::entry(ThreadId thread, LogicalBlock logical) {
  ATSFS_ASSERT(logical < logical_end);
  if (is_direct(logical)) return root_.entries[logical.value];
  const NarrowEntries* leaf = leaves_.find(thread, leaf_of(logical));
  note_use(&commons_, &commons_.cache, leaf ? &leaf->all[offset_in_leaf(logical)] : nullptr);
  return leaf ? std::optional(leaf->all[offset_in_leaf(logical)]) : std::nullopt;
}

Task<Status> BlockMap::load_index(Lane lane) {
  if (epochs_.is_loaded() && wide_.has_headers()) co_return ok();
  TaskGroup group(commons_.session.runtime());
  group.spawn(epochs_.load(lane));
  group.spawn(wide_.load_headers(lane));
  co_return co_await group.join();
}

Task<Status> BlockMap::load(LogicalBlock logical, Lane lane) {
  return origin_ ? load_with_origin(logical, lane) : load_own(logical, lane);
}

Task<Status> BlockMap::load_with_origin(LogicalBlock logical, Lane lane) {
  const std::shared_ptr<Origin> origin = origin_;  // a flattening may end meanwhile
  const auto pin = commons_.pinned.insert(logical);
  Status status;
  if (!is_own_loaded(logical) && !origin->is_loaded(logical)) {
    TaskGroup both(commons_.session.runtime());
    both.spawn(load_own(logical, lane));
    both.spawn(origin->load(logical, lane));
    status = co_await both.join();
  }
  // The origin's pages are pinned only while they are being loaded, so they come last.
  while (status && !is_loaded(logical)) {
    status = co_await load_own(logical, lane);
    if (status) status = co_await origin->load(logical, lane);
  }
  commons_.pinned.erase(pin);
  co_return status;
}

Task<Status> BlockMap::load_own(LogicalBlock logical, Lane lane) {
  // The file can gain its first plane during the wait.
  while (!is_own_loaded(logical)) {
    CO_TRY(co_await load_index(lane));
    CO_TRY(
        co_await (root_.planes == 0 ? load({}, logical, lane) : load_every_plane(logical, lane)));
  }
  co_return ok();
}

Task<Status> BlockMap::load(Plane plane, LogicalBlock logical, Lane lane) {
  if (plane != Plane{}) co_return co_await wide_.load(plane, logical, lane);
  if (is_direct(logical)) co_return ok();
  co_return co_await leaves_.load(leaf_of(logical), lane);
}

// Without the pin, the leaves of many planes could evict each other for ever.
Task<Status> BlockMap::load_every_plane(LogicalBlock logical, Lane lane) {
  const auto pin = commons_.pinned.insert(logical);
  TaskGroup group(commons_.session.runtime());
  for (Plane plane; plane.value <= root_.planes; ++plane) group.spawn(load(plane, logical, lane));
  const Status loaded = co_await group.join();
  commons_.pinned.erase(pin);
  co_return loaded;
}

// The rest of the step may need the other planes' leaves at `logical`.
void BlockMap::make_room_to_change(Plane plane, LogicalBlock logical) {
  const bool is_cached = plane == Plane{}
                             ? is_direct(logical) || leaves_.is_cached(leaf_of(logical))
                             : wide_.is_cached(plane, logical);
  if (!is_cached) make_room_beside(logical);
}

void BlockMap::make_room_beside(LogicalBlock logical) {
  const auto pin = commons_.pinned.insert(logical);
  if (origin_ && origin_->is_open()) {
    origin_->map().make_room_beside(logical);
  } else {
    commons_.cache.make_room(page_bytes);
  }
  commons_.pinned.erase(pin);
}

void BlockMap::resize_without_a_record(uint64_t size) {
  RootPage& root = amend_root();
  std::scoped_lock lock(commons_.mutex);
  root.resize(size, true);
  ++root.write_count;
}

void BlockMap::replay(const JournalRecord& record, bool in_root) {
  apply(record, in_root);
  // The dead host may have written only one copy of a header that names this record's leaf.
  if (record.is_wide() && guard("replay_rewrites_headers")) wide_.rewrite_header(record.plane);
}

void BlockMap::apply(const JournalRecord& record, bool in_root) {
  const RecordEffect effect = RecordEffect::of(record);
  root_changed_ = true;
  if (effect.entries > 0) make_room_to_change(record.plane, record.logical);
  std::scoped_lock lock(commons_.mutex);
  if (record.is_wide()) {
    commons_.cache.note_versions();
    wide_.apply(record, effect);
  } else if (effect.entries > 0) {
    apply_to_plane_0(record.logical, effect);
  }
  if (!in_root) apply_to_root(record, effect);
}

// Replayed in order over a page of any later state, records end in the same entries.
void BlockMap::apply_to_plane_0(LogicalBlock first, const RecordEffect& effect) {
  const std::span<MapEntry> entries =
      is_direct(first)
          ? std::span(root_.entries).subspan(first.value)
          : std::span(leaves_.change(leaf_of(first)).all).subspan(offset_in_leaf(first));
  for (MapEntry& entry : entries.first(effect.entries)) entry = effect.over(entry);
}

void BlockMap::apply_to_root(const JournalRecord& record, const RecordEffect& effect) {
  root_.live_blocks += effect.live;
  root_.discarded_blocks += effect.discarded;
  if (effect.leaves_a_live_block()) {
    root_.mapped_end = std::max(root_.mapped_end, record.logical + 1);
  }
  if (effect.size) root_.resize(*effect.size, commons_.session.has(Feature::dated_sizes));

  if (record.is_wide()) {
    root_.newest_epoch = std::max(root_.newest_epoch, effect.epoch);
  } else if (record.change == Change::add_map_block) {
    root_.map_blocks[record.map_block_index()] = record.block;
  } else if (record.change == Change::free_map_block) {
    root_.drop_map_block(record.map_block_index());
  } else if (record.change == Change::add_index_block) {
    root_.index_blocks[record.count] = record.block;
  } else if (record.change == Change::free_index_block) {
    root_.drop_index_block(record.count);
  } else if (record.change == Change::touch) {
    root_.written_at = WallTime(Duration(record.value));
    ++root_.write_count;
    root_.unclean = true;
  }
}

Task<> BlockMap::begin_checkpoint(Tenure tenure, std::function<Sequence()> end,
                                  std::vector<PageWrite>& into) {
  ATSFS_ASSERT(!writing_);
  writing_ = true;
  co_await leaves_.add_changed_leaves(into);
  co_await wide_.add_changed_leaves(into);
  // A leaf that changed again meanwhile is behind the root. That is no different from a crash in
  // the middle of the writes: its records are in the journal, and it is still marked as changed.
  wide_.add_changed_headers(into);
  root_changed_ = false;
  leaves_.note_head_encoded();
  root_.applied_tenure = tenure;
  root_.applied_sequence = end();
  const PageAddress address = root_address(commons_.session.geometry(), root_.file.index);
  into.push_back(root_stored_.next_write(commons_.session, root_, address));
}

Task<Status> BlockMap::write_new_pages(Lane lane) {
  ATSFS_ASSERT(writing_);
  for (;;) {
    std::vector<PageWrite> pages;
    leaves_.add_new_groups(pages, new_pages_per_batch);
    wide_.add_new_pages(pages, new_pages_per_batch, root_stored_.version);
    if (pages.empty()) co_return ok();
    PagesWritten progress;
    CO_TRY(co_await write_pages(commons_.session, pages, lane, progress));
    leaves_.note_new_groups_written();
    wide_.note_new_pages_written();
  }
}

void BlockMap::finish_checkpoint(PagesWritten progress) {
  ATSFS_ASSERT(writing_);
  writing_ = false;
  const bool failed = progress != PagesWritten::both_copies;
  root_changed_ |= failed;
  root_is_stored_ |= !failed;
  root_stored_.note_write(progress);
  leaves_.finish_checkpoint(progress);
  wide_.finish_checkpoint(progress);
}

}  // namespace atsfs
