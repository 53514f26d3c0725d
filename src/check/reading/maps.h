// A file's map pages as a replay would leave them: the newer intact copy, with the writer's journal
// records applied. Written apart from the code that does replay, so that each checks the other.
#pragma once

#include <set>
#include <vector>

#include "check/reading/journals.h"
#include "layout/pages.h"

namespace atsfs::check {

enum class Mirror { intact, degraded, disagrees, lost };

template <typename Page>
struct MapPage {
  Page page;  // only what the journal says, if both copies are lost
  PageAddress address;
  uint64_t version = 0;
  uint8_t spare_copy = 0;
  Mirror mirror = Mirror::intact;
  bool journal_is_ahead = false;
};

struct Leaf : MapPage<LeafPage> {
  LeafIndex index;
  // Its group exists only by the journal, so what its place holds means nothing.
  bool is_new = false;
};

struct Root : MapPage<RootPage> {
  decltype(RootPage::leaf_groups) stored_groups{};  // before the journal's records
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

// What a root page's counters should say.
struct EntryCounts {
  uint32_t live = 0;
  uint32_t discarded = 0;
  LogicalBlock live_end;

  void add(std::span<const MapEntry> entries, LogicalBlock first);
};

}  // namespace atsfs::check
