#include "map/leaves.h"

#include <mutex>

#include "base/hooks.h"

namespace atsfs {
namespace {

static_assert(leaves_per_group % run_leaves == 0);

uint32_t offset_in_stretch(LeafIndex leaf) { return leaf.value % leaves_per_stretch; }

}  // namespace

template <typename Entries>
Leaves<Entries>::~Leaves() {
  for (auto& [index, leaf] : leaves_) {
    if (leaf.in_line) {
      commons_.cache.leave_line(*leaf.in_line);
    } else {
      commons_.cache.end_hold();
    }
  }
}

template <typename Entries>
bool Leaves<Entries>::is_blank(LeafIndex leaf) const {
  if (!head_.has_leaf(leaf) || (used_ && !used_->may_have_entries(leaf))) return true;
  auto found = blank_.find(stretch_of(leaf));
  return found != blank_.end() && found->second[offset_in_stretch(leaf)];
}

template <typename Entries>
LeafIndex Leaves<Entries>::skip_blank(LeafIndex leaf) const {
  while (stretch_of(leaf) < head_.leaf_groups.size()) {
    if (head_.leaf_groups[stretch_of(leaf)] == 0) {
      leaf = first_leaf(stretch_of(leaf) + 1);
    } else if (!head_.has_leaf(leaf)) {
      leaf = first_of_group(leaf) + leaves_per_group;
    } else if (!is_cached(leaf) && is_blank(leaf)) {
      ++leaf;
    } else {
      break;
    }
  }
  return leaf;
}

template <typename Entries>
Task<Status> Leaves<Entries>::load(LeafIndex leaf, Lane lane) {
  while (!is_loaded(leaf)) {
    // One read of a run at a time, or a slow one could bring back a leaf that has changed since.
    const LeafIndex run{uint32_t(round_down(leaf.value, run_leaves))};
    if (!runs_loading_.insert(run).second) {
      CO_TRY(co_await commons_.session.wait(commons_.loaded));
      continue;
    }
    Status status = co_await read_run(run, leaf, lane);
    // Our two reads can each have met one of a peer's two writes.
    if (failed_with(status, Code::damaged)) status = co_await read_run(run, leaf, lane);
    runs_loading_.erase(run);
    commons_.loaded.notify_all();
    CO_TRY(status);
  }
  co_return ok();
}

template <typename Entries>
Task<Status> Leaves<Entries>::read_run(LeafIndex first, LeafIndex wanted, Lane lane) {
  ATSFS_ASSERT(runs_loading_.contains(first));
  HostSession& session = commons_.session;
  std::vector<LeafIndex> missing;
  for (LeafIndex leaf = first; leaf < first + run_leaves; ++leaf) {
    if (!is_loaded(leaf)) missing.push_back(leaf);
  }
  ATSFS_ASSERT(!missing.empty());
  first = missing.front();
  const PageAddress address = head_.leaf_address(first);
  const uint32_t count = missing.back() - first + 1;
  CO_ASSIGN(const PageCopies copies, co_await PageCopies::read(session, address, count, lane));

  commons_.cache.make_room(missing.size() * page_bytes);
  Status status;
  for (LeafIndex index : missing) {
    const auto page = copies.choose<Page>(index - first, session.geometry(), head_.file);
    if (!page) {
      if (index == wanted) status = fail(page.error());
      continue;
    }
    Leaf leaf{Entries::of(page->page), {page->version, page->spare_copy}};
    const bool is_as_it_began = page->version == Page::first_version && leaf.entries.is_empty() &&
                                copies.are_equal(index - first);
    std::scoped_lock lock(commons_.mutex);
    if (is_as_it_began) {
      blank_[stretch_of(index)].set(offset_in_stretch(index));
    } else {
      let_evict(index, leaves_[index] = std::move(leaf));
    }
  }
  co_return status;
}

template <typename Entries>
bool Leaves<Entries>::try_evict(LeafIndex index, bool may_reprieve) {
  const auto pin = commons_.pinned.lower_bound(Entries::start_of(index));
  if (pin != commons_.pinned.end() && Entries::leaf_at(*pin) == index) {
    reached("pinned_leaf_stayed");
    return false;
  }
  std::scoped_lock lock(commons_.mutex);
  if (may_reprieve && std::exchange(leaves_.at(index).was_used_by_a_worker, false)) return false;
  reached("map_leaf_evicted");
  ATSFS_ASSERT(!changed_.contains(index) && !being_written_.contains(index));
  leaves_.erase(index);
  return true;
}

template <typename Entries>
void Leaves<Entries>::let_evict(LeafIndex index, Leaf& leaf) {
  ATSFS_ASSERT(!leaf.in_line);
  leaf.in_line = commons_.cache.join_line(*this, index, leaf.entries.bytes());
}

template <typename Entries>
void Leaves<Entries>::add_group_of(LeafIndex leaf) {
  const LeafIndex first = first_of_group(leaf);
  head_.add_group_of(first);
  new_groups_.insert(first);
  for (LeafIndex member = first; member < first + leaves_per_group; ++member) {
    blank_[stretch_of(member)].set(offset_in_stretch(member));
  }
}

template <typename Entries>
Entries& Leaves<Entries>::change(LeafIndex index) {
  ATSFS_ASSERT(head_.has_blocks_for(index) && is_loaded(index));
  if (!head_.has_leaf(index)) add_group_of(index);
  const auto [place, was_blank] = leaves_.try_emplace(index);
  Leaf& leaf = place->second;
  if (was_blank) blank_[stretch_of(index)].reset(offset_in_stretch(index));
  if (was_blank && used_) leaf.stored.version = used_->version_of_unread(index);
  if (was_blank || leaf.in_line) commons_.cache.hold();
  if (leaf.in_line) commons_.cache.leave_line(*leaf.in_line);
  leaf.in_line.reset();
  if (!std::exchange(leaf.is_changed, true)) changed_.insert(index);
  return leaf.entries;
}

template <typename Entries>
void Leaves<Entries>::remember_as_blank(LeafIndex index) {
  if (head_.has_leaf(index) && !is_cached(index))
    blank_[stretch_of(index)].set(offset_in_stretch(index));
}

template <typename Entries>
std::optional<uint64_t> Leaves<Entries>::version_if_empty(LeafIndex index) const {
  const auto found = leaves_.find(index);
  if (found == leaves_.end())
    return is_blank(index) ? std::optional(Page::first_version) : std::nullopt;
  const Leaf& leaf = found->second;
  const bool is_written = leaf.in_line || !guard("leaf_is_written_before_it_counts_as_empty");
  return is_written && leaf.entries.is_empty() ? std::optional(leaf.stored.version) : std::nullopt;
}

template <typename Entries>
Task<> Leaves<Entries>::add_changed_leaves(std::vector<PageWrite>& into) {
  constexpr size_t pages_between_yields = 16;
  ATSFS_ASSERT(being_written_.empty());
  being_written_ = changed_;
  for (LeafIndex index : being_written_) {
    changed_.erase(index);
    Leaf& leaf = leaves_.at(index);
    leaf.is_changed = false;
    into.push_back(leaf.stored.next_write(commons_.session, leaf.entries.page(head_.file),
                                          head_.leaf_address(index)));
    if (into.size() % pages_between_yields == 0) co_await commons_.session.runtime().yield();
  }
}

template <typename Entries>
void Leaves<Entries>::note_head_encoded() {
  if (guard("root_names_only_written_leaves")) groups_due_ = new_groups_;
}

template <typename Entries>
void Leaves<Entries>::add_new_groups(std::vector<PageWrite>& into, size_t most) {
  groups_being_written_.clear();
  while (!groups_due_.empty() && into.size() < most) {
    const Page empty{.file = head_.file};
    const LeafIndex first = groups_due_.extract(groups_due_.begin()).value();
    groups_being_written_.insert(first);
    for (LeafIndex leaf = first; leaf < first + leaves_per_group; ++leaf) {
      into.push_back(
          page_write(commons_.session, empty, head_.leaf_address(leaf), Page::first_version));
    }
  }
}

template <typename Entries>
void Leaves<Entries>::note_new_groups_written() {
  for (LeafIndex first : groups_being_written_) new_groups_.erase(first);
}

template <typename Entries>
void Leaves<Entries>::finish_checkpoint(PagesWritten progress) {
  const bool failed = progress != PagesWritten::both_copies;
  ATSFS_ASSERT(failed || groups_due_.empty());
  for (LeafIndex index : std::exchange(being_written_, {})) {
    Leaf& leaf = leaves_.at(index);
    leaf.stored.note_write(progress);
    if (failed && !std::exchange(leaf.is_changed, true)) changed_.insert(index);
    if (leaf.is_changed) continue;
    commons_.cache.end_hold();
    let_evict(index, leaf);
  }
}

template class Leaves<NarrowEntries>;
template class Leaves<WideEntries>;

}  // namespace atsfs
