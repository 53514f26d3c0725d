#include "map/wide_planes.h"

#include <mutex>

#include "base/hooks.h"

namespace atsfs {
namespace {

Task<Status> read_into(PageCopies& copies, HostSession& session, PageAddress first, uint32_t count,
                       Lane lane) {
  CO_ASSIGN(copies, co_await PageCopies::read(session, first, count, lane));
  co_return ok();
}

}  // namespace

Task<Status> WidePlanes::load_headers(Lane lane) {
  while (!has_headers()) {
    if (std::exchange(are_headers_loading_, true)) {
      CO_TRY(co_await commons_.session.wait(commons_.loaded));
      continue;
    }
    Status status = co_await read_headers(lane);
    // Our two reads can each have met one of a peer's two writes.
    if (failed_with(status, Code::damaged)) status = co_await read_headers(lane);
    are_headers_loading_ = false;
    commons_.loaded.notify_all();
    CO_TRY(status);
  }
  co_return ok();
}

Task<Status> WidePlanes::read_headers(Lane lane) {
  HostSession& session = commons_.session;
  const uint32_t count = root_.planes;
  PageCopies copies, uses;
  TaskGroup reads(session.runtime());
  reads.spawn(read_into(copies, session, root_.header_address({1}), count, lane));
  if (root_.use_pages > 0)
    reads.spawn(read_into(uses, session, root_.use_address(0), root_.use_pages, lane));
  CO_TRY(co_await reads.join());
  std::vector<std::unique_ptr<OnePlane>> found;
  for (uint32_t index = 0; index < count; ++index) {
    CO_ASSIGN(const auto chosen, copies.choose<PlaneHeader>(index, session.geometry(), root_.file));
    found.push_back(std::make_unique<OnePlane>(commons_, used_, chosen, OnePlane::Birth::over));
  }
  std::scoped_lock lock(commons_.mutex);
  ATSFS_ASSERT(planes_.empty());
  planes_ = std::move(found);
  const Status adopted = used_.adopt(uses, session.geometry(), root_,
                                     std::bind_front(&WidePlanes::exists_in_any_plane, this));
  if (!adopted) planes_.clear();
  co_return adopted;
}

bool WidePlanes::exists_in_any_plane(LeafIndex leaf) const {
  return std::ranges::any_of(planes_,
                             [&](const auto& plane) { return plane->header.has_leaf(leaf); });
}

bool WidePlanes::keep_use_of(LeafIndex leaf) {
  if (!used_.covers(leaf) && commons_.session.has(Feature::leaf_use))
    used_.cover(leaf, root_, std::bind_front(&WidePlanes::exists_in_any_plane, this));
  return used_.covers(leaf);
}

void WidePlanes::review_use(LeafIndex leaf) {
  ATSFS_ASSERT(has_headers());
  std::scoped_lock lock(commons_.mutex);
  if (!keep_use_of(leaf)) return;
  used_.mend_copies();
  uint64_t latest = 0;
  for (const auto& plane : planes_) {
    const std::optional<uint64_t> version = plane->leaves.version_if_empty(leaf);
    if (!version) return;
    latest = std::max(latest, *version);
  }
  used_.note_empty(leaf, latest);
}

std::optional<WideEntry> WidePlanes::entry(ThreadId thread, Plane plane, LogicalBlock logical) {
  if (!reaches(plane, logical)) return WideEntry{};
  if (!has_headers()) return std::nullopt;
  const WideEntries* entries = at(plane).leaves.find(thread, wide_leaf_of(logical));
  return entries ? std::optional(entries->at(logical)) : std::nullopt;
}

bool WidePlanes::is_loaded(Plane plane, LogicalBlock logical) const {
  return has_headers() &&
         (!reaches(plane, logical) || at(plane).leaves.is_loaded(wide_leaf_of(logical)));
}

Task<Status> WidePlanes::load(Plane plane, LogicalBlock logical, Lane lane) {
  CO_TRY(co_await load_headers(lane));
  if (!reaches(plane, logical)) co_return ok();
  co_return co_await at(plane).leaves.load(wide_leaf_of(logical), lane);
}

const Stretches<max_wide_stretches>& WidePlanes::header(Plane plane) const {
  static constexpr Stretches<max_wide_stretches> blank;
  ATSFS_ASSERT(has_headers());
  if (plane.value > root_.planes) return blank;
  return at(plane).header;
}

LogicalBlock WidePlanes::skip_absent_leaves(Plane plane, LogicalBlock first) const {
  const auto& stretches = header(plane);
  while (first < wide_end) {
    const LeafIndex leaf = wide_leaf_of(first);
    if (stretches.has_leaf(leaf) && used_.may_have_entries_in_group_of(leaf)) {
      if (used_.may_have_entries(leaf)) return first;
      first = wide_leaf_end(first);
      continue;
    }
    const bool has_no_group = stretches.leaf_groups[stretch_of(leaf)] == 0;
    first = first_wide_logical(has_no_group ? first_leaf(stretch_of(leaf) + 1)
                                            : first_of_group(leaf) + leaves_per_group);
  }
  return logical_end;
}

bool WidePlanes::is_cached(Plane plane, LogicalBlock logical) const {
  return reaches(plane, logical) && at(plane).leaves.is_cached(wide_leaf_of(logical));
}

void WidePlanes::apply(const JournalRecord& record, const RecordEffect& effect) {
  ATSFS_ASSERT(root_.has_index() && planes_.size() == root_.planes);
  for (; root_.planes < record.plane.value; ++root_.planes) {
    const ChosenPage<PlaneHeader> empty{{.file = root_.file}, PlaneHeader::first_version};
    planes_.push_back(
        std::make_unique<OnePlane>(commons_, used_, empty, OnePlane::Birth::not_on_the_disk));
  }
  OnePlane& plane = at(record.plane);
  const LeafIndex leaf = wide_leaf_of(record.logical);
  plane.is_changed |= effect.entries == 0 || !plane.header.has_leaf(leaf);
  if (record.change == Change::add_map_block) {
    plane.header.map_blocks[record.map_block_index()] = record.block;
  } else if (record.change == Change::free_map_block) {
    plane.header.drop_map_block(record.map_block_index());
  } else {
    if (keep_use_of(leaf)) {
      if (!used_.may_have_entries(leaf)) {  // the rest of the step needs it loaded in every plane
        for (const auto& each : planes_) each->leaves.remember_as_blank(leaf);
      }
      used_.note_change(leaf);
    }
    WideEntries& entries = plane.leaves.change(leaf);
    entries.set(record.logical, effect.over(entries.at(record.logical)));
  }
}

bool WidePlanes::has_changes() const {
  return used_.has_changes() || std::ranges::any_of(planes_, [](const auto& plane) {
           return plane->is_changed || plane->leaves.has_changes();
         });
}

Task<> WidePlanes::add_changed_leaves(std::vector<PageWrite>& into) {
  // A plane can be added during the loop.
  for (Plane plane{1}; plane.value <= planes_.size(); ++plane) {
    co_await at(plane).leaves.add_changed_leaves(into);
  }
}

void WidePlanes::add_changed_headers(std::vector<PageWrite>& into) {
  using enum OnePlane::Birth;
  used_.note_head_encoded(root_);
  for (Plane number{1}; number.value <= planes_.size(); ++number) {
    OnePlane& plane = at(number);
    plane.leaves.note_head_encoded();
    if (plane.birth != over) plane.birth = guard("root_counts_only_written_headers") ? due : over;
    plane.is_being_written = std::exchange(plane.is_changed, false);
    if (!plane.is_being_written) continue;
    into.push_back(
        plane.stored.next_write(commons_.session, plane.header, root_.header_address(number)));
  }
}

void WidePlanes::add_new_pages(std::vector<PageWrite>& into, size_t most, uint64_t roots_version) {
  used_.add_new_pages(commons_.session, root_, roots_version, into);
  for (Plane number{1}; number.value <= planes_.size(); ++number) {
    OnePlane& plane = at(number);
    plane.leaves.add_new_groups(into, most);
    if (plane.birth != OnePlane::Birth::due) continue;
    plane.birth = OnePlane::Birth::being_written;
    into.push_back(page_write(commons_.session, PlaneHeader{.file = root_.file},
                              root_.header_address(number), PlaneHeader::first_version));
  }
}

void WidePlanes::note_new_pages_written() {
  used_.note_new_pages_written();
  for (const auto& plane : planes_) {
    plane->leaves.note_new_groups_written();
    if (plane->birth == OnePlane::Birth::being_written) plane->birth = OnePlane::Birth::over;
  }
}

void WidePlanes::finish_checkpoint(PagesWritten progress) {
  used_.finish_checkpoint();
  for (const auto& plane : planes_) {
    plane->leaves.finish_checkpoint(progress);
    if (!std::exchange(plane->is_being_written, false)) continue;
    plane->stored.note_write(progress);
    plane->is_changed |= progress != PagesWritten::both_copies;
  }
}

}  // namespace atsfs
