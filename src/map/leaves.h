// The leaves of one plane that are in memory: how they are loaded, evicted and checkpointed.
//
// Invariants:
// - A leaf that is changed, being written or pinned stays. Any other can go at the next wait.
// - Workers call only find(). The core holds the lock while it changes what that reads.
#pragma once

#include <bitset>
#include <map>
#include <set>
#include <unordered_map>

#include "base/brief_mutex.h"
#include "base/footprint.h"
#include "base/threads.h"
#include "map/leaf_entries.h"
#include "map/map_cache.h"
#include "map/used_leaves.h"

namespace atsfs {

// What all planes of one file share.
struct MapCommons {
  HostSession& session;
  MapCache& cache;
  BriefMutex mutex;
  std::multiset<LogicalBlock> pinned;  // no leaf that covers one of these is evicted
  Signal loaded{session.runtime()};
};

// `Entries` is NarrowEntries or WideEntries.
template <typename Entries>
class Leaves final : LeafOwner {
 public:
  using Page = Entries::Page;

  // `head` is the root or the plane's header, in which this adds groups.
  // Only a wide plane has `used`.
  Leaves(MapCommons& commons, Page::Head& head, const UsedLeaves* used = nullptr)
      : commons_(commons), head_(head), used_(used) {}
  Leaves(const Leaves&) = delete;
  ~Leaves();

  bool is_loaded(LeafIndex leaf) const { return is_cached(leaf) || is_blank(leaf); }
  bool is_cached(LeafIndex leaf) const { return leaves_.contains(leaf); }
  // `leaf`, or a later one if all before that are known to have no entry. It needs no load.
  LeafIndex skip_blank(LeafIndex leaf) const;
  // Null if it has to be loaded. It is valid until the next wait, or while a worker holds the lock.
  [[gnu::always_inline]] const Entries* find(ThreadId thread, LeafIndex index) {
    auto found = leaves_.find(index);
    if (found == leaves_.end()) return is_blank(index) ? &no_entries : nullptr;
    Leaf& leaf = found->second;
    note_use(this, &*found, &leaf.in_line);
    // The cache's line is the core's, so a worker only marks the leaf.
    if (thread != the_core) {
      if (!leaf.was_used_by_a_worker) leaf.was_used_by_a_worker = true;  // workers share its line
    } else if (leaf.in_line) {
      commons_.cache.send_to_back(*leaf.in_line);
    }
    return &leaf.entries;
  }
  // Loads the leaf and its neighbours.
  Task<Status> load(LeafIndex leaf, Lane lane);
  // Under the lock. The leaf must be loaded, and have its map blocks.
  Entries& change(LeafIndex index);
  // Under the lock, before `used` stops saying that it is empty.
  void remember_as_blank(LeafIndex index);
  // Nothing unless it is known to be empty on the disk, and no write of it is to come.
  std::optional<uint64_t> version_if_empty(LeafIndex index) const;

  // A checkpoint calls these in this order, and the two about new groups until none is due.
  bool has_changes() const { return !changed_.empty(); }
  Task<> add_changed_leaves(std::vector<PageWrite>& into);
  void note_head_encoded();
  // Adds empty leaves for groups that the head is the first to name, until there are `most` pages.
  void add_new_groups(std::vector<PageWrite>& into, size_t most);
  void note_new_groups_written();
  void finish_checkpoint(PagesWritten progress);

 private:
  struct Leaf {
    Entries entries;
    StoredAs stored{Page::first_version};
    std::optional<MapCache::Place> in_line;
    bool is_changed = false;            // as `changed_` says, which is slow to ask
    bool was_used_by_a_worker = false;  // since it last went to the back of the line
  };

  struct Hash {
    size_t operator()(LeafIndex leaf) const noexcept { return leaf.value; }
  };
  static inline const Entries no_entries{};

  bool is_blank(LeafIndex leaf) const;
  Task<Status> read_run(LeafIndex first, LeafIndex wanted, Lane lane);
  bool try_evict(LeafIndex index, bool may_reprieve) override;
  void let_evict(LeafIndex index, Leaf& leaf);
  void add_group_of(LeafIndex leaf);

  MapCommons& commons_;
  Page::Head& head_;
  const UsedLeaves* const used_;
  std::unordered_map<LeafIndex, Leaf, Hash> leaves_;
  // By stretch: leaves that are as their group began, or were not in use. They take no memory.
  std::map<uint32_t, std::bitset<leaves_per_stretch>> blank_;
  std::set<LeafIndex> changed_, being_written_, runs_loading_;
  // By their first leaves: groups that are not yet on the disk, those of them in the checkpoint,
  // and those whose write is under way.
  std::set<LeafIndex> new_groups_, groups_due_, groups_being_written_;
};

}  // namespace atsfs
