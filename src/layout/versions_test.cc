// Every short history of one MiB of two pages, against plain copies of each snapshot: writes,
// trims, snapshots, abandoned cuts, deletions, rollbacks, a clone, and single steps of the
// collector.
#include "layout/versions.h"

#include <gmock/gmock.h>

#include <unordered_set>

#include "base/hooks.h"
#include "layout/collection.h"

namespace atsfs {
namespace {

using Pages = std::array<uint8_t, 2>;  // 0 stands for zeros
constexpr PageRun both_pages{0, 2};
constexpr uint8_t strangers_data = 255;
constexpr Pages first_content{1, 2};

// What one plane holds. Its block is named after what it holds, so no table of blocks is needed.
Block block_with(Pages pages) { return {1U << 16 | pages[1] << 8 | pages[0]}; }
Pages pages_in(Block block) { return {uint8_t(block.value), uint8_t(block.value >> 8)}; }

struct State {
  bool is_a_clone = false;
  std::vector<WideEntry> planes;  // a whole mask is of the two pages; an empty one is no version
  SnapshotTable table;
  std::vector<Pages> contents;  // of each snapshot, and last of the image
  // For each plane, all that a clone of the clonable snapshot may have cached.
  std::vector<std::vector<WideEntry>> cached;
  std::vector<Branch> cached_branches;  // it reads the table once, before any leaf

  Viewers viewers() const { return Viewers::of(table, is_a_clone); }
  std::vector<Sight> sights() const {
    std::vector<Sight> all;
    for (const Viewer& viewer : viewers().others) all.push_back(viewer.sight);
    all.push_back(Sight::of_image(table));
    return all;
  }
  const SnapshotRow* clonable() const {
    const auto row =
        std::ranges::find(table.snapshots, SnapshotState::clonable, &SnapshotRow::state);
    return row == table.snapshots.end() ? nullptr : &*row;
  }
  Sight clones_sight() const { return Sight::of({.branches = cached_branches}, clonable()->epoch); }
  std::string key() const {
    std::array<uint8_t, 2048> bytes;
    Encoder encoder(bytes);
    auto add = [&](const std::vector<WideEntry>& entries) {
      std::vector<StoredWideEntry> stored(entries.size());
      std::ranges::transform(entries, stored.begin(), StoredWideEntry::of);
      encoder(stored);
    };
    add(planes);
    encoder(table, contents, cached_branches);
    std::ranges::for_each(cached, add);
    ATSFS_ASSERT(encoder.fits());
    return {bytes.begin(), bytes.end() - encoder.rest().size()};
  }
};

Versions versions_in(std::span<const WideEntry> planes) {
  Versions versions;
  for (Plane plane; plane.value < planes.size(); ++plane) {
    if (!planes[plane.value].is_empty()) versions.push_back({planes[plane.value], plane});
  }
  std::ranges::sort(versions, std::greater(), &Version::epoch);
  return versions;
}

Pages read(const Versions& versions, const Sight& sight, bool is_a_clone) {
  Pages found{strangers_data, strangers_data};
  for (const PageSource& source : resolve(versions, sight, both_pages)) {
    const bool is_inherited = source.kind == PageSource::Kind::origin && is_a_clone;
    const Pages pages = is_inherited ? first_content : pages_in(source.block);
    for (uint32_t page = source.pages.first; page < source.pages.end; ++page)
      found[page] = pages[page];
  }
  return found;
}

void put(State& state, Plane plane, WideEntry entry) {
  state.planes.resize(std::max<size_t>(state.planes.size(), plane.value + 1));
  state.planes[plane.value] = entry;
  while (!state.planes.empty() && state.planes.back().is_empty()) state.planes.pop_back();
  if (plane.value >= state.cached.size()) return;
  if (!state.clones_sight().has(entry.epoch)) entry = {};
  std::vector<WideEntry>& cached = state.cached[plane.value];
  if (std::ranges::count(cached, entry) == 0) cached.push_back(entry);
}

// A version with no block gets a zeroed one, unless all that it then holds is zeros.
WideEntry with_pages(WideEntry entry, PageMask pages, Pages values, bool needs_a_block) {
  Pages held = pages_in(entry.entry.block());
  entry.mask = entry.mask | pages;
  for (uint32_t page : {0, 1}) {
    if (pages.has(page)) held[page] = values[page];
    if (!entry.mask.has(page)) held[page] = strangers_data;
  }
  entry.entry = needs_a_block ? MapEntry::live(block_with(held)) : MapEntry{};
  return entry;
}

// With a value of 0 it is a trim.
State written(State state, PageRun run, uint8_t value) {
  const Versions versions = versions_in(state.planes);
  const Version* newest = newest_seen(versions, Sight::of_image(state.table));
  const bool is_a_hole = !newest && !state.is_a_clone;
  if (is_a_hole && value == 0) return state;
  const auto unused = std::ranges::find(state.planes, WideEntry{}) - state.planes.begin();
  Version target{{{}, state.table.epoch, PageMask::of(is_a_hole ? both_pages : PageRun{})},
                 {uint8_t(unused)}};
  if (newest && newest->epoch >= state.viewers().first_private_epoch()) target = *newest;
  const bool needs_a_block = value != 0 || (target.entry.is_live() && run != both_pages);
  put(state, target.plane, with_pages(target, PageMask::of(run), {value, value}, needs_a_block));
  std::fill(state.contents.back().begin() + run.first, state.contents.back().begin() + run.end,
            value);
  return state;
}

using Visit = std::function<void(const char* operation, const State& after)>;

void try_writes(const State& state, const Visit& visit) {
  uint8_t fresh = 3;
  auto avoid = [&](std::span<const WideEntry> entries) {
    for (const WideEntry& wide : entries) {
      for (const uint8_t value : pages_in(wide.entry.block())) {
        if (value != strangers_data) fresh = std::max<uint8_t>(fresh, value + 1);
      }
    }
  };
  avoid(state.planes);
  for (const auto& cached : state.cached) avoid(cached);
  visit("write 0", written(state, {0, 1}, fresh));
  visit("write 1", written(state, {1, 2}, fresh));
  visit("trim 0", written(state, {0, 1}, 0));
  visit("trim all", written(state, both_pages, 0));
}

void try_changes_of_the_table(const State& state, const Visit& visit) {
  auto change = [&](const char* operation, auto edit) {
    State next = state;
    edit(next, next.table);
    ASSERT_TRUE(next.table.is_valid({}));
    visit(operation, next);
  };
  change("abandoned cut", [](State&, SnapshotTable& table) { ++table.epoch; });
  if (state.table.snapshots.size() < 3) {
    change("snapshot", [](State& next, SnapshotTable& table) {
      table.snapshots.push_back({.epoch = table.epoch, .name = "s"});
      next.contents.push_back(next.contents.back());
      ++table.epoch;
    });
  }
  for (ptrdiff_t index = 0; index < std::ssize(state.table.snapshots); ++index) {
    change("roll back", [&](State& next, SnapshotTable& table) {
      table.branches.push_back({++table.epoch, table.snapshots[index].epoch});
      next.contents.back() = next.contents[index];
    });
    if (state.clonable() == &state.table.snapshots[index]) continue;
    change("delete", [&](State& next, SnapshotTable& table) {
      table.snapshots.erase(table.snapshots.begin() + index);
      next.contents.erase(next.contents.begin() + index);
    });
    if (state.clonable()) continue;
    change("clone", [&](State& next, SnapshotTable& table) {
      table.snapshots[index].state = SnapshotState::clonable;
      next.cached_branches = table.branches;
      for (const WideEntry& entry : next.planes) next.cached.push_back({entry});
    });
  }
}

// Returns whether the collector has anything to do.
bool try_collecting(const State& state, const Visit& visit) {
  const Versions versions = versions_in(state.planes);
  bool has_work = false;
  for (const Version& version : versions) {
    const auto [kind, target, pages] = judge_version(versions, version, state.viewers());
    if (kind == Collection::Kind::keep) continue;
    has_work = true;
    State next = state;
    if (kind == Collection::Kind::drop) {
      put(next, version.plane, {});
    } else {
      const bool needs_a_block = target.entry.is_live() || version.entry.is_live();
      put(next, target.plane,
          with_pages(target, pages, pages_in(version.entry.block()), needs_a_block));
    }
    visit(kind == Collection::Kind::drop ? "drop" : "fill", next);
  }
  return has_work;
}

// The second page stands for all but the first, so that a version with only the first is the
// smaller.
void try_merging_down(const State& state, const Visit& visit) {
  Versions versions = versions_in(state.planes);
  for (Version& version : versions) {
    if (version.mask.has(1)) version.mask = version.mask | PageMask::of({1, pages_per_block});
  }
  const std::optional<Fill> fill = cheapest_fill(versions, state.viewers(), true, true);
  if (!fill || !fill->is_downwards()) return;
  const WideEntry older = state.planes[fill->target.plane.value];
  State next = state;
  if (older.mask.has(0)) {
    put(next, fill->target.plane, with_pages(older, fill->pages, {strangers_data}, true));
    visit("ruin a hidden page", next);
  }
  put(next, fill->target.plane,
      with_pages(older, fill->pages, pages_in(fill->source.entry.block()), true));
  visit("fill downwards", next);
  put(next, fill->source.plane, {fill->source.entry, fill->source.epoch, {}});
  visit("shed", next);
}

void try_everything(const State& state, const Visit& visit) {
  try_writes(state, visit);
  try_changes_of_the_table(state, visit);
  try_merging_down(state, visit);
  const bool is_collected = !try_collecting(state, visit);
  State pruned = state;
  drop_dead_branches(pruned.table);
  visit("drop dead branches", pruned);
  pruned = state;
  if (is_collected) close_gaps(pruned.table);
  visit("close gaps", pruned);
}

bool lists_changes_right(const State& state, size_t from, size_t to) {
  const std::vector<Sight> sights = state.sights();
  const ChangedPages listed =
      changes_between(versions_in(state.planes), sights[from], sights[to], state.is_a_clone);
  return std::ranges::all_of(std::array{0U, 1U}, [&](uint32_t page) {
    const uint8_t before = state.contents[from][page], after = state.contents[to][page];
    const bool is_listed_right = (before != after) == listed.all.has(page) || (before | after) == 0;
    return is_listed_right && (!listed.zeros.has(page) || after == 0);
  });
}

// The clone may have each plane's leaf from any time.
bool misleads_a_clone(const State& state, std::vector<WideEntry>& mix) {
  if (mix.size() == state.cached.size()) {
    const size_t index = state.clonable() - state.table.snapshots.data();
    return read(versions_in(mix), state.clones_sight(), state.is_a_clone) != state.contents[index];
  }
  return std::ranges::any_of(state.cached[mix.size()], [&](const WideEntry& entry) {
    mix.push_back(entry);
    const bool misleads = misleads_a_clone(state, mix);
    mix.pop_back();
    return misleads;
  });
}

std::string flaw_in(const State& state) {
  const Versions versions = versions_in(state.planes);
  const std::vector<Sight> sights = state.sights();
  for (size_t one = 0; one < sights.size(); ++one) {
    if (read(versions, sights[one], state.is_a_clone) != state.contents[one])
      return "wrong content";
    for (size_t other = 0; other < one; ++other) {
      if (!lists_changes_right(state, other, one)) return "wrong list of changes";
    }
  }
  std::vector<WideEntry> mix;
  if (state.clonable()) return misleads_a_clone(state, mix) ? "a clone is misled" : "";
  const size_t most = state.table.branches.empty() ? sights.size() : 2 * sights.size() - 1;
  const bool is_stuck = versions.size() > most && !try_collecting(state, [](auto, auto&) {});
  return is_stuck ? "space stays in use" : "";
}

struct Outcome {
  std::string flaw;
  size_t states = 0;
};

Outcome explore(int depth, bool is_a_clone) {
  State start{.is_a_clone = is_a_clone,
              .table = {.epoch = {is_a_clone ? 1U : 0U}},
              .contents = {first_content}};
  if (!is_a_clone) put(start, {}, with_pages({}, PageMask::of(both_pages), first_content, true));
  std::unordered_set<std::string> known{start.key()};
  std::vector<std::pair<State, std::string>> level{{start, ""}};
  std::string flaw;
  while (depth-- > 0) {
    for (const auto& [state, history] : std::exchange(level, {})) {
      try_everything(state, [&](const char* operation, const State& after) {
        if (!flaw.empty() || !known.insert(after.key()).second) return;
        const std::string longer = history + ", " + operation;
        if (flaw = flaw_in(after); !flaw.empty()) flaw += longer;
        if (depth > 0) level.emplace_back(after, longer);
      });
      if (!flaw.empty()) return {flaw};
    }
  }
  return {"", known.size()};
}

constexpr int depth = 7;

TEST(Versions, EveryShortHistoryKeepsEveryViewersContent) {
  for (const bool is_a_clone : {false, true}) {
    const Outcome outcome = explore(depth, is_a_clone);
    EXPECT_EQ(outcome.flaw, "");
    EXPECT_GT(outcome.states, 100'000);
  }
}

#ifdef ATSFS_TEST_HOOKS
TEST(Versions, NeedEachOfTheirGuards) {
  for (const auto& [name, flaw] : {std::pair("changes_look_at_both_sides", "wrong list"),
                                   {"dead_branches_go_first", "wrong content"},
                                   {"every_viewer_is_asked", "wrong content"},
                                   {"fill_only_what_all_see", "wrong list"},
                                   {"pinned_versions_stay", "a clone is misled"},
                                   {"zeros_stay_over_older_data", "wrong content"}}) {
    remove_guard(name);
    EXPECT_THAT(explore(depth, false).flaw, testing::StartsWith(flaw)) << name;
  }
  remove_guard("origin_counts_as_older");
  EXPECT_THAT(explore(depth, true).flaw, testing::StartsWith("wrong content"));
  remove_guard("");
}
#endif

TEST(Versions, ADiscardedBlockReadsAsZerosAndIsLeftToTheTidier) {
  const Versions versions{{{MapEntry::discarded({9}), {1}, PageMask::whole()}, {1}}};
  const Viewers viewers = Viewers::of({}, false);
  EXPECT_EQ(read(versions, Sight::of_image({}), true), Pages{});
  EXPECT_EQ(judge_version(versions, versions[0], viewers).kind, Collection::Kind::keep);
}

TEST(Versions, ChangesThatLeaveZerosAreMarked) {
  const PageMask trimmed = PageMask::of({3, 9}), data = PageMask::of({8, 10});
  const Versions versions{{{MapEntry::live({9}), {2}, data}, {1}}, {{{}, {1}, trimmed}, {2}}};
  const Sight older = Sight::of({}, {0}), newer = Sight::of({}, {2});
  EXPECT_EQ(changes_between(versions, older, newer, true).zeros, trimmed - data);
  EXPECT_EQ(changes_between(versions, newer, older, false).zeros, trimmed | data);
  EXPECT_EQ(changes_between(versions, newer, older, true).zeros, PageMask{});
}

TEST(PageMask, GivesBackEveryPairOfRuns) {
  const std::array<uint32_t, 10> edges{0, 1, 2, 63, 64, 65, 128, 191, 255, 256};
  std::vector<PageRun> runs;
  for (const uint32_t first : edges) {
    for (const uint32_t end : edges) {
      if (first < end) runs.push_back({first, end});
    }
  }
  for (const PageRun one : runs) {
    for (const PageRun other : runs) {
      if (other.first < one.first) continue;
      const std::vector<PageRun> apart{one, other},
          joined{{one.first, std::max(one.end, other.end)}};
      EXPECT_EQ((PageMask::of(one) | PageMask::of(other)).runs(),
                other.first > one.end ? apart : joined);
      EXPECT_NE((PageMask::of(one) & PageMask::of(other)).is_empty(), one.overlaps(other));
    }
  }
}

}  // namespace
}  // namespace atsfs
