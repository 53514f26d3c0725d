// One file's map in memory: its root, and those leaves of its planes that have been needed.
//
// Invariants:
// - It changes only by apply() or replay(), which do the same thing to its pages.
// - A root or a header reaches the disk only after every group of leaves that it names, and a root
//   only after every header that it counts.
// - One checkpoint at a time, from begin_checkpoint() to finish_checkpoint().
// - Workers read only entries and the size. The core holds the lock while it changes those.
#pragma once

#include <functional>
#include <mutex>

#include "map/epochs.h"
#include "map/wide_planes.h"

namespace atsfs {

class Origin;

class BlockMap {
 public:
  BlockMap(HostSession& session, MapCache& cache, const ChosenPage<RootPage>& root);
  BlockMap(const BlockMap&) = delete;

  const RootPage& root() const { return root_; }
  // It was read from the disk, or both of its copies have been written.
  bool is_root_stored() const { return root_is_stored_; }
  // For the fields that need no journal record, because losing the change costs only some work.
  RootPage& amend_root();
  // For a draft. It counts as a change of the content.
  void resize_without_a_record(uint64_t size);

  // Null unless the file is a clone. A replay does without.
  const std::shared_ptr<Origin>& origin() const { return origin_; }

  Epochs& epochs() { return epochs_; }
  // Loads the table of snapshots and the planes' headers.
  Task<Status> load_index(Lane lane = Lane::metadata);

  // Loads those, and then the pages of every plane at `logical`, and their neighbours, all at once.
  // These two include the origin's.
  Task<Status> load(LogicalBlock logical, Lane lane = Lane::metadata);
  bool is_loaded(LogicalBlock logical) const;
  bool is_own_loaded(LogicalBlock logical) const;
  // Loads that of one plane only.
  Task<Status> load(Plane plane, LogicalBlock logical, Lane lane = Lane::metadata);
  bool is_loaded(Plane plane, LogicalBlock logical) const;
  // False if it needs map blocks first.
  bool has_page(LogicalBlock logical, Plane plane = {}) const;

  // Plane 0's entries from `first` to the end of its page, valid until the next wait. Empty if the
  // page has to be loaded.
  std::span<const MapEntry> entries(LogicalBlock first);
  // `first`, or the start of plane 0's next page that exists, or logical_end.
  LogicalBlock skip_absent_pages(LogicalBlock first) const;
  // Likewise, but it also skips the pages that are known to be blank.
  LogicalBlock skip_blank_pages(LogicalBlock first) const;

  // Whatever is asked about a wide plane needs the headers, which load() also brings.
  Task<Status> load_headers(Lane lane = Lane::metadata) { return wide_.load_headers(lane); }
  const Stretches<max_wide_stretches>& header(Plane plane) const { return wide_.header(plane); }
  // Nothing if the page has to be loaded. A worker must hold the lock.
  std::optional<WideEntry> wide_entry(ThreadId thread, Plane plane, LogicalBlock logical) {
    return wide_.entry(thread, plane, logical);
  }
  bool visit_wide_entries(ThreadId thread, LogicalBlock logical, auto visit) {
    return wide_.visit_entries(thread, logical, visit);
  }
  WideEntry loaded_entry(Plane plane, LogicalBlock logical);  // on the core, after a load
  // `first`, or the start of the next leaf that may have an entry in that wide plane, or
  // logical_end.
  LogicalBlock skip_absent_leaves(Plane plane, LogicalBlock first) const {
    return wide_.skip_absent_leaves(plane, first);
  }
  // The nearest of those, over all wide planes.
  LogicalBlock skip_absent_wide_leaves(LogicalBlock first) const;
  // For the holder, after load(): lets all skip the wide leaves at `logical`, if they are empty.
  void review_use(LogicalBlock logical) { wide_.review_use(wide_leaf_of(logical)); }
  // Where the next page of any plane begins, the origin's too, or logical_end.
  LogicalBlock next_leaf_after(LogicalBlock logical) const;

  // The file half of a record. Its page must be loaded.
  void apply(const JournalRecord& record) { apply(record, false); }
  // The same for a record of a dead host. `in_root` says that the root reflects it already.
  void replay(const JournalRecord& record, bool in_root);

  bool needs_checkpoint() const {
    return root_changed_ || leaves_.has_changes() || wide_.has_changes() || writing_;
  }
  // The root reflects `tenure`'s records before `end()`, which is called last.
  Task<> begin_checkpoint(Tenure tenure, std::function<Sequence()> end,
                          std::vector<PageWrite>& into);
  // Writes the groups and headers that the checkpoint is the first to name, as empty pages, and
  // which leaves are in use. The
  // journal must be durable, and the checkpoint's pages must wait for this.
  Task<Status> write_new_pages(Lane lane);
  void finish_checkpoint(PagesWritten progress);

 protected:
  // In plane 0. Nothing if the page has to be loaded. A worker must hold the lock.
  std::optional<MapEntry> entry(ThreadId thread, LogicalBlock logical);
  BriefMutex& mutex() { return commons_.mutex; }

  std::shared_ptr<Origin> origin_;  // changes under the lock; a worker never copies it

 private:
  Task<Status> load_own(LogicalBlock logical, Lane lane);
  Task<Status> load_with_origin(LogicalBlock logical, Lane lane);
  void make_room_beside(LogicalBlock logical);
  Task<Status> load_every_plane(LogicalBlock logical, Lane lane);
  void make_room_to_change(Plane plane, LogicalBlock logical);
  void apply(const JournalRecord& record, bool in_root);
  void apply_to_plane_0(LogicalBlock first, const RecordEffect& effect);
  void apply_to_root(const JournalRecord& record, const RecordEffect& effect);

  MapCommons commons_;
  RootPage root_;
  StoredAs root_stored_;
  bool root_is_stored_;
  bool root_changed_ = false, writing_ = false;
  Leaves<NarrowEntries> leaves_{commons_, root_};
  WidePlanes wide_{commons_, root_};
  Epochs epochs_{commons_, root_};
};

}  // namespace atsfs
