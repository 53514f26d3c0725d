// The wide planes of one file in memory: their headers and leaves. It is a part of BlockMap.
//
// Invariants:
// - The headers are loaded together with the leaves' use, before any leaf, and then stay.
// - A header that the root does not count is blank, whatever its place holds.
// - Workers call only entry(). The core holds the lock while it changes what that reads.
#pragma once

#include <memory>

#include "map/leaves.h"
#include "map/record_effect.h"

namespace atsfs {

class WidePlanes {
 public:
  WidePlanes(MapCommons& commons, RootPage& root) : commons_(commons), root_(root) {}

  bool has_headers() const { return planes_.size() >= root_.planes; }
  Task<Status> load_headers(Lane lane);
  // Nothing if something has to be loaded.
  std::optional<WideEntry> entry(ThreadId thread, Plane plane, LogicalBlock logical);
  // Calls `visit(entry, plane)` for each that is not empty, from the highest plane down. False if
  // something has to be loaded. Each request does this, so it is all inline and copies nothing.
  bool visit_entries(ThreadId thread, LogicalBlock logical, auto visit) {
    if (logical >= wide_end) return true;
    if (!has_headers()) return false;
    for (Plane plane{root_.planes}; plane != Plane{}; --plane.value) {
      const WideEntries* entries = at(plane).leaves.find(thread, wide_leaf_of(logical));
      if (!entries) return false;
      if (const WideEntry* found = entries->find(logical)) visit(*found, plane);
    }
    return true;
  }
  bool is_loaded(Plane plane, LogicalBlock logical) const;
  Task<Status> load(Plane plane, LogicalBlock logical, Lane lane);

  // The next six need the headers.
  const Stretches<max_wide_stretches>& header(Plane plane) const;
  // `first`, or the start of the plane's next leaf that may have an entry, or logical_end.
  LogicalBlock skip_absent_leaves(Plane plane, LogicalBlock first) const;
  bool is_cached(Plane plane, LogicalBlock logical) const;
  // Under the lock. It changes a header or a leaf, and of the root only its counts of planes and
  // pages.
  void apply(const JournalRecord& record, const RecordEffect& effect);
  // The plane's header goes into the next checkpoint, changed or not.
  void rewrite_header(Plane plane) { at(plane).is_changed = true; }
  // For the holder: if that leaf is empty in every plane, nobody need read it from now on.
  void review_use(LeafIndex leaf);

  // As in Leaves.
  bool has_changes() const;
  Task<> add_changed_leaves(std::vector<PageWrite>& into);
  void add_changed_headers(std::vector<PageWrite>& into);
  // Adds the leaves' use, and empty leaves and headers for what the checkpoint is the first to
  // name.
  void add_new_pages(std::vector<PageWrite>& into, size_t most, uint64_t roots_version);
  void note_new_pages_written();
  void finish_checkpoint(PagesWritten progress);

 private:
  struct OnePlane {
    enum class Birth { not_on_the_disk, due, being_written, over };

    OnePlane(MapCommons& commons, const UsedLeaves& used, const ChosenPage<PlaneHeader>& chosen,
             Birth how_far)
        : header(chosen.page),
          stored{chosen.version, chosen.spare_copy},
          birth(how_far),
          leaves(commons, header, &used) {}

    PlaneHeader header;
    StoredAs stored;
    Birth birth;
    bool is_changed = false, is_being_written = false;
    Leaves<WideEntries> leaves;
  };

  OnePlane& at(Plane plane) const { return *planes_.at(plane.value - 1); }
  bool reaches(Plane plane, LogicalBlock logical) const {
    return plane.value <= root_.planes && logical < wide_end;
  }
  Task<Status> read_headers(Lane lane);
  bool exists_in_any_plane(LeafIndex leaf) const;
  // Under the lock. False if the volume or the file does without.
  bool keep_use_of(LeafIndex leaf);

  MapCommons& commons_;
  RootPage& root_;
  UsedLeaves used_;
  std::vector<std::unique_ptr<OnePlane>> planes_;  // from plane 1 on; none is ever removed
  bool are_headers_loading_ = false;
};

}  // namespace atsfs
