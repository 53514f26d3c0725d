// Every short journal of one wide entry, which is dropped and used again, over a leaf of every age.
#include "map/record_effect.h"

#include <gtest/gtest.h>

#include "base/hooks.h"

namespace atsfs {
namespace {

constexpr size_t longest_journal = 7;

struct History {
  std::vector<JournalRecord> records;
  std::vector<WideEntry> entries{1};  // before each record, and after the last
  Epoch epoch{1};

  // A snapshot has ended such an epoch, so it is never opened again.
  bool has_shed(Epoch wanted) const {
    return std::ranges::any_of(records, [&](const JournalRecord& record) {
      return record.change == Change::shed && record.epoch() == wanted;
    });
  }
  WideEntry lay(size_t first, size_t end, size_t leaf) const {
    WideEntry entry = entries[leaf];
    for (; first < end; ++first) entry = RecordEffect::of(records[first]).over(entry);
    return entry;
  }
};

// Calls `visit` with each record that a holder could add, and the entry that it must lead to. An
// epoch and a block can both come back.
void for_each_next(const History& history, auto visit) {
  const WideEntry now = history.entries.back();
  auto step = [&](Change change, Block block, uint32_t count, WideEntry after) {
    const Epoch epoch = std::max(now.epoch, after.epoch);
    visit({.change = change, .plane = {1}, .count = count, .block = block, .value = epoch.value},
          after);
  };
  const Block block = now.entry.block();
  const PageRun none, first_page{0, 1}, second_page{1, 2};
  if (now.is_empty()) {
    for (const Epoch epoch : {history.epoch, history.epoch + 1}) {
      if (history.has_shed(epoch)) continue;
      for (const auto& [fresh, pages] :
           {std::pair(Block{7}, none), {{8}, PageRun::whole()}, {{}, first_page}}) {
        step(Change::open, fresh, JournalRecord::count_of(pages),
             {MapEntry::live(fresh), epoch, PageMask::of(pages)});
      }
    }
  } else if (now.entry.is_discarded()) {
    step(Change::revive, block, 0, {MapEntry::live(block), now.epoch, now.mask});
    step(Change::free, block, 0, {{}, now.epoch, now.mask});
  } else {
    for (const PageRun pages : {first_page, second_page}) {
      if (now.mask.has(pages)) continue;
      step(Change::own, block, JournalRecord::count_of(pages),
           {now.entry, now.epoch, now.mask | PageMask::of(pages)});
    }
    step(Change::drop, block, 0, {});
    if (!now.mask.is_empty()) step(Change::shed, block, 0, {now.entry, now.epoch, {}});
    if (now.entry.is_live()) {
      step(Change::discard, block, 1, {MapEntry::discarded(block), now.epoch, PageMask::whole()});
    } else {
      step(Change::map, {7}, 0, {MapEntry::live({7}), now.epoch, now.mask});
    }
  }
}

// Returns for how many journals `holds` is false.
uint64_t count_flaws(History& history, bool (*holds)(const History&)) {
  uint64_t flaws = !holds(history);
  if (history.records.size() == longest_journal) return flaws;
  for_each_next(history, [&](const JournalRecord& record, const WideEntry& after) {
    const Epoch epoch = std::exchange(history.epoch, record.epoch());
    history.records.push_back(record);
    history.entries.push_back(after);
    flaws += count_flaws(history, holds);
    history.records.pop_back();
    history.entries.pop_back();
    history.epoch = epoch;
  });
  return flaws;
}

uint64_t count_flaws(bool (*holds)(const History&)) {
  History history;
  return count_flaws(history, holds);
}

bool replay_ends_right(const History& history) {
  const size_t end = history.records.size();
  for (size_t leaf = 0; leaf <= end; ++leaf) {
    for (size_t tail = 0; tail <= leaf; ++tail) {
      if (history.lay(tail, end, leaf) != history.entries.back()) return false;
    }
  }
  return true;
}

bool counters_add_up(const History& history) {
  int64_t live = 0, discarded = 0;
  for (const JournalRecord& record : history.records) {
    live += RecordEffect::of(record).live;
    discarded += RecordEffect::of(record).discarded;
  }
  const MapEntry entry = history.entries.back().entry;
  return live == int64_t(entry.is_live()) && discarded == int64_t(entry.is_discarded());
}

// A `free` or a `drop` follows a raise of reuse_count that came after the entry's last change. If
// that change is one that the reader has not read, the raise makes it start again.
bool outdates_the_reader(const History& history, size_t read) {
  for (size_t index = read + 1; index < history.records.size(); ++index) {
    const Change change = history.records[index].change;
    if (change == Change::free || change == Change::drop) return true;
  }
  return false;
}

// A version with data is garbage only below a later epoch, so its own epoch is never opened again.
bool reopens_a_past_epoch(const History& history) {
  for (size_t index = 1; index < history.records.size(); ++index) {
    const WideEntry &dropped = history.entries[index - 1], &opened = history.entries[index + 1];
    const bool had_data = dropped.entry.is_live() && !dropped.mask.is_empty();
    if (history.records[index].change == Change::open && had_data && dropped.epoch == opened.epoch)
      return true;
  }
  return false;
}

// It has read the journal up to some point, and then the last leaf. Each page that it takes from a
// block must have been there at some moment between the two.
bool reader_takes_only_owned_pages(const History& history) {
  if (reopens_a_past_epoch(history)) return true;
  const size_t leaf = history.records.size();
  for (size_t read = 0; read <= leaf; ++read) {
    for (size_t tail = 0; tail <= read && !outdates_the_reader(history, read); ++tail) {
      const WideEntry found = history.lay(tail, read, leaf);
      PageMask unexplained = found.mask;
      for (const WideEntry& then : std::span(history.entries).subspan(read)) {
        const bool reads_alike =
            found.entry.is_live() ? then.entry == found.entry : !then.entry.is_live();
        if (then.epoch == found.epoch && reads_alike) unexplained = unexplained - then.mask;
      }
      if (!unexplained.is_empty()) return false;
    }
  }
  return true;
}

TEST(WideRecords, ThereAreManyJournalsToTry) {
  EXPECT_GT(count_flaws([](const History&) { return false; }), 10'000);
}

TEST(WideRecords, AReplayEndsRightOverALeafOfAnyAge) {
  EXPECT_EQ(count_flaws(replay_ends_right), 0);
}

TEST(WideRecords, TheCountersNeedNoLeaf) { EXPECT_EQ(count_flaws(counters_add_up), 0); }

TEST(WideRecords, AnOldRecordWidensNoLaterMask) {
  EXPECT_EQ(count_flaws(reader_takes_only_owned_pages), 0);
#ifdef ATSFS_TEST_HOOKS
  remove_guard("record_changes_only_its_version");
  EXPECT_GT(count_flaws(reader_takes_only_owned_pages), 0);
  remove_guard("");
#endif
}

}  // namespace
}  // namespace atsfs
