// One file's map in memory: its root, and those leaves that have been needed.
//
// Invariants:
// - It changes only by apply(), so a running host and a replay do the same thing.
// - A leaf that is changed, or being written, stays in memory. Any other can go at the next wait.
// - A root reaches the disk only after every group of leaves that it names.
// - One checkpoint at a time, from begin_checkpoint() to finish_checkpoint().
// - Workers read only entry() and the size. The core holds the lock while it changes those.
#pragma once

#include <bitset>
#include <functional>
#include <list>
#include <map>
#include <mutex>
#include <set>

#include "base/brief_mutex.h"
#include "base/threads.h"
#include "layout/journal.h"
#include "map/page_io.h"

namespace atsfs {

class BlockMap;

// Bounds the leaves of all of a host's maps together.
class MapCache {
 public:
  explicit MapCache(uint64_t limit_bytes);

  uint64_t bytes() const { return leaves_ * page_bytes; }
  bool has_room_to_spare() const { return leaves_ < limit_ * 3 / 4; }
  bool has_room_for_changes() const { return leaves_ - evictable_.size() < limit_ / 2; }

 private:
  friend BlockMap;
  using Evictable = std::list<std::pair<BlockMap*, LeafIndex>>;  // least recently used first

  uint64_t limit_;
  uint64_t leaves_ = 0;
  Evictable evictable_;
};

class BlockMap {
 public:
  BlockMap(HostSession& session, MapCache& cache, const ChosenPage<RootPage>& root);
  BlockMap(const BlockMap&) = delete;
  ~BlockMap();

  const RootPage& root() const { return root_; }
  // It was read from the disk, or both of its copies have been written.
  bool is_root_stored() const { return root_is_stored_; }
  // For the fields that need no journal record, because losing the change costs only some work.
  RootPage& amend_root();

  // The entries from `first` to the end of its page, valid until the next wait. Empty if the page
  // has to be loaded.
  std::span<const MapEntry> entries(LogicalBlock first);
  // Loads the page and its neighbours.
  Task<Status> load(LogicalBlock logical, Lane lane = Lane::metadata);
  bool is_loaded(LogicalBlock logical) const;
  bool has_page(LogicalBlock logical) const;  // else it needs map blocks first
  // `first`, or the start of the next page that exists, or logical_end.
  LogicalBlock skip_absent_pages(LogicalBlock first) const;

  static bool changes_entries(const JournalRecord& record);
  // The file half of a record. Its page must be loaded. `in_root` says that the root's counters
  // reflect it already, as they may in a replay.
  void apply(const JournalRecord& record, bool in_root = false);

  bool needs_checkpoint() const { return root_changed_ || !changed_.empty() || writing_; }
  // The root reflects `tenure`'s records before `end()`, which is called last.
  Task<> begin_checkpoint(Tenure tenure, std::function<Sequence()> end,
                          std::vector<PageWrite>& into);
  // Writes the groups that the checkpoint's root is the first to name, as empty leaves. The journal
  // must be durable, and the checkpoint's pages must wait for this.
  Task<Status> write_new_groups(Lane lane);
  void finish_checkpoint(PagesWritten progress);

 protected:
  // Nothing if the page has to be loaded. A worker must hold the lock.
  std::optional<MapEntry> entry(ThreadId thread, LogicalBlock logical);
  BriefMutex mutex_;

 private:
  struct Leaf {
    ChosenPage<LeafPage> stored;
    std::optional<MapCache::Evictable::iterator> evictable;
    bool was_used_by_a_worker = false;  // since it last went to the back of the line
  };

  bool is_blank(LeafIndex leaf) const;
  Task<Status> read_run(LeafIndex first, LeafIndex wanted, Lane lane);
  void make_room(uint64_t leaves);  // not under the lock
  // The cache's line is the core's, so a worker only marks the leaf.
  void note_use(ThreadId thread, Leaf& leaf);
  void let_evict(LeafIndex index, Leaf& leaf);
  void add_group_of(LeafIndex leaf);
  std::span<MapEntry> entries_to_change(LogicalBlock first);
  void apply_to_entries(const JournalRecord& record);
  void apply_to_root(const JournalRecord& record);

  HostSession& session_;
  MapCache& cache_;
  RootPage root_;
  uint64_t root_version_;
  uint8_t root_spare_copy_;
  bool root_is_stored_;
  bool root_changed_ = false, writing_ = false;
  std::map<LeafIndex, Leaf> leaves_;
  // By stretch: leaves that are as their group began. They take no memory.
  std::map<uint32_t, std::bitset<leaves_per_stretch>> blank_;
  std::set<LeafIndex> changed_, being_written_, runs_loading_;
  // By their first leaves: groups that are not yet on the disk, and those of them in the
  // checkpoint.
  std::set<LeafIndex> new_groups_, groups_due_;
  Signal loaded_;
};

}  // namespace atsfs
