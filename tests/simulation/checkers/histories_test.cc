// The checkers accept what is allowed, and no more.
#include <gtest/gtest.h>

#include "tests/simulation/checkers/content_history.h"
#include "tests/simulation/checkers/lease_history.h"
#include "tests/simulation/checkers/name_history.h"
#include "tests/simulation/checkers/sync_excuses.h"

namespace atsfs::sim {
namespace {

#define EXPECT_BREAKS(statement, promise) \
  EXPECT_EXIT(statement, testing::ExitedWithCode(broken_promise_exit_code), "broken " promise " ")

class Histories : public testing::Test {
 protected:
  Interval interval() { return {timeline.now(), timeline.now()}; }
  Edit& write(uint64_t stamp) {
    return content.begin({.last = 8,
                          .size = 8,
                          .stamp = stamp,
                          .author = &writer,
                          .when = interval(),
                          .succeeded = true});
  }
  void read_back(const Edit& edit, bool leased) {
    Bytes bytes(8);
    for (size_t at = 0; at < bytes.size(); ++at) bytes[at] = edit.byte_at(at);
    Moment opened = timeline.now();
    content.check_read({&reader, interval(), opened, leased, 2s}, 0, 8, bytes);
  }

  VirtualTime world;
  Timeline timeline{world};
  Fate writer{"writer"}, reader{"reader"};
  ContentHistory content{"file"};
};

TEST_F(Histories, ATakeoverExcusesNoWriteThatWasAnswered) {
  Edit &older = write(1), &synced = write(2);
  content.note_synced(writer, interval());
  Edit& unsynced = write(3);
  writer.deposed = timeline.now();
  read_back(unsynced, true);
  EXPECT_BREAKS(read_back(synced, true), "P1");
  EXPECT_BREAKS(read_back(older, true), "P1");
}

TEST_F(Histories, OnlyAReaderWithNoLeaseMayLagAndOnlyUntilTheClose) {
  Edit& older = write(1);
  write(2);
  read_back(older, false);
  EXPECT_BREAKS(read_back(older, true), "P4");
  content.note_published(writer, interval());
  EXPECT_BREAKS(read_back(older, false), "P10");
}

TEST_F(Histories, ALeaseIsCarriedOverOnlyIfNobodyHasHadItSince) {
  LeaseHistory leases("file");
  const Fate heir{"heir"};
  leases.begin({&writer, true, {timeline.now()}});
  writer.ended = timeline.now();
  leases.check_carried(writer, heir, true);
  EXPECT_BREAKS(leases.check_carried(writer, heir, false), "P4");
  leases.begin({&reader, false, interval()});
  EXPECT_BREAKS(leases.check_carried(writer, heir, true), "P4");
}

TEST_F(Histories, AHandoffExcusesOnlyTheHoldersThatCameAfterIt) {
  LeaseHistory leases("file");
  const Fate heir{"heir"};
  leases.begin({&writer, true, {timeline.now()}});
  writer.ended = timeline.now();
  const Moment before = timeline.now();
  leases.begin({&reader, true, interval()});
  leases.check_carried(writer, heir, true, before);
  EXPECT_BREAKS(leases.check_carried(writer, heir, true, timeline.now()), "P4");
}

TEST_F(Histories, AnEvictedReaderMayMissNoWrite) {
  Edit& older = write(1);
  write(2);
  content.note_published(writer, interval());
  reader.deposed = timeline.now();
  Moment opened = timeline.now();
  Reader evicted{&reader, interval(), opened, false, 2s};
  EXPECT_BREAKS(content.check_read(evicted, 0, 1, Bytes{0}), "P10");
  EXPECT_BREAKS(content.check_read(evicted, 0, 1, Bytes{older.byte_at(0)}), "P10");
}

TEST_F(Histories, AFailedReadMayLeaveOnlyThisFilesBytes) {
  const Edit &own = write(1), foreign{.stamp = 99};
  content.check_failed_read(reader, 0, Bytes{own.byte_at(0), 0, 0x55}, 0x55);
  const Bytes leaked{foreign.byte_at(0), foreign.byte_at(1)};
  EXPECT_BREAKS(content.check_failed_read(reader, 0, leaked, 0x55), "P6");
}

TEST_F(Histories, ForeignAndDiscardedBytesAreNeverAllowed) {
  Edit& discarded = write(1);
  EXPECT_BREAKS(read_back({.stamp = 99}, false), "P6");
  content.begin({Edit::Kind::zero, 0, 8, 0, 0, 0, &writer, interval(), true});
  EXPECT_BREAKS(read_back(discarded, true), "P6");
}

TEST_F(Histories, AFileDoesNotShrinkByItself) {
  write(1);
  EXPECT_BREAKS(content.check_size({&reader, interval(), {}, true}, 4, 4), "P1");
}

TEST_F(Histories, ALeaseIsFreeOnlyOnceItsHolderIsRecovered) {
  LeaseHistory leases("file");
  leases.begin({&writer, true, {timeline.now()}});
  EXPECT_BREAKS(leases.check_granted(reader, false, interval()), "P4");
  writer.recovered = timeline.now();
  leases.check_granted(reader, true, interval());
}

TEST_F(Histories, ALeaseIsAdoptedOnlyOnceItsHolderIsShutOut) {
  LeaseHistory leases("file");
  leases.begin({&writer, true, {timeline.now()}});
  EXPECT_BREAKS(leases.note_adopted(writer, timeline.now()), "P4");
  writer.shut_out = timeline.now();
  EXPECT_BREAKS(leases.check_granted(reader, true, interval()), "P4");
  leases.note_adopted(writer, timeline.now());
  leases.check_granted(reader, true, interval());
}

TEST_F(Histories, ARenameWithAnUnknownOutcomeMovesTheFileOrNot) {
  NameHistory names;
  Place from{{}, "from"}, to{{}, "to"};
  names.begin(from, {.value = 7, .when = interval(), .succeeded = true});
  EXPECT_BREAKS(names.check_value(from, interval(), absent), "P10");
  names.begin(from, {.when{timeline.now()}});
  names.begin(to, {.moved_from = from, .removes = true, .when{timeline.now()}});
  names.check_value(from, interval(), 7);
  names.check_value(to, interval(), 7);
  EXPECT_BREAKS(names.check_value(to, interval(), 8), "P10");
  EXPECT_EQ(names.files_that_must_exist(), std::set<Value>{7});
}

SyncExcuses after_writes(int count) {
  SyncExcuses excuses;
  while (count-- > 0) {
    excuses.begin_write();
    excuses.end_write(true, Instant{});
  }
  return excuses;
}

TEST(SyncExcuses, AreOneForEachWriteAndAtMost32) {
  for (int writes : {0, 1, 32, 40}) {
    SyncExcuses excuses = after_writes(writes);
    for (int syncs = 1; syncs <= 41; ++syncs) {
      excuses.add_sync(Instant{} + 50ms);
      EXPECT_EQ(excuses.suffice(), syncs <= writes && syncs <= 32);
    }
  }
}

TEST(SyncExcuses, CountAWriteUnderWayOnlyIfItSucceeds) {
  for (bool succeeds : {true, false}) {
    SyncExcuses excuses = after_writes(1);
    excuses.begin_write();
    excuses.add_sync(Instant{});
    excuses.add_sync(Instant{});
    EXPECT_TRUE(excuses.suffice());
    excuses.end_write(succeeds, Instant{});
    EXPECT_EQ(excuses.suffice(), succeeds);
  }
}

TEST(SyncExcuses, AreRenewedOnlyByAWriteThatSucceeds) {
  for (bool succeeds : {true, false}) {
    SyncExcuses excuses = after_writes(1);
    excuses.begin_write();
    excuses.add_sync(Instant{} + 51ms);
    excuses.end_write(succeeds, Instant{} + 52ms);
    EXPECT_EQ(excuses.suffice(), succeeds);
  }
}

}  // namespace
}  // namespace atsfs::sim
