// A file's map pages as a replay would leave them: the newer intact copy, with the writer's journal
// records applied. Written apart from the code that does replay, so that each checks the other.
#pragma once

#include <set>
#include <vector>

#include "check/reading/journals.h"
#include "layout/leaf_use.h"
#include "layout/snapshot_table.h"

namespace atsfs::check {

// A page `lags` if its other copy is intact and older, as between a checkpoint's two writes.
enum class Mirror { intact, lags, degraded, disagrees, lost };

template <typename Page>
struct MapPage {
  Page page;  // only what the journal says, if both copies are lost
  PageAddress address;
  uint64_t version = 0;
  uint8_t spare_copy = 0;
  Mirror mirror = Mirror::intact;
  bool journal_is_ahead = false;
  // A leaf or a header that exists only by the journal, so what its place holds means nothing.
  bool is_new = false;
};

template <typename Page>
struct LeafOf : MapPage<Page> {
  LeafIndex index;
};
using Leaf = LeafOf<LeafPage>;

struct Root : MapPage<RootPage> {
  // Both are as they were before the journal's records.
  decltype(RootPage::leaf_groups) stored_groups{};
  uint8_t stored_planes = 0;
};

struct Header : MapPage<PlaneHeader> {
  Plane plane;
  decltype(PlaneHeader::leaf_groups) stored_groups{};  // before the journal's records
};

// `must_exist` is the lease's `has_root`, as read beforehand.
Task<Result<Root>> read_root(const Reader& reader, FileId file, bool must_exist, Records records);

// Whatever intact root page the index has, also one that an earlier file has left.
Task<Result<std::optional<RootPage>>> read_latest_root(const Reader& reader, FileIndex index);

// The indexes, in use or not, at which that copy of the root page is neither blank nor intact.
Task<Result<std::set<FileIndex>>> find_spoilt_roots(const Reader& reader, int copy);

// The leaves that exist in one stretch.
Task<Result<std::vector<Leaf>>> read_leaves(const Reader& reader, const Root& root,
                                            uint32_t stretch, Records records);
Task<Result<std::vector<LeafOf<WideLeaf>>>> read_leaves(const Reader& reader, const Header& header,
                                                        uint32_t stretch, Records records);

// Of every wide plane, in order.
Task<Result<std::vector<Header>>> read_headers(const Reader& reader, const Root& root,
                                               Records records);
// Which wide leaves the file says are empty. No journal bears on that.
struct Uses {
  std::vector<MapPage<LeafUse>> pages;

  bool calls_empty(LeafIndex leaf) const;
  // It calls that leaf empty, and the disk has something else there.
  bool is_wrong_about(const LeafOf<WideLeaf>& leaf) const;
};
Task<Result<Uses>> read_uses(const Reader& reader, const Root& root);
// Some of a stretch's leaves, without the journal's changes.
using LeafFilter = std::function<bool(LeafIndex)>;
Task<Result<std::vector<LeafOf<WideLeaf>>>> read_some_leaves(const Reader& reader,
                                                             const Header& header, uint32_t stretch,
                                                             LeafFilter is_wanted);

// The root must say that there is one.
Task<Result<MapPage<SnapshotTable>>> read_snapshot_table(const Reader& reader, const Root& root);

// What a root page's counters should say.
struct EntryCounts {
  uint32_t live = 0;
  uint32_t discarded = 0;
  LogicalBlock live_end;
  Epoch newest_epoch;

  void add(std::span<const MapEntry> entries, LogicalBlock first);
  void add(const WideEntry& wide, LogicalBlock logical);
};

}  // namespace atsfs::check
