// The commands that move data, and what a power cut may do to it.
#include <gtest/gtest.h>

#include <set>

#include "san/model/test_rig.h"

namespace atsfs::san::rig {
namespace {

constexpr uint64_t lun_sectors = Options{}.bytes / sector_bytes;

TEST(Medium, CompareAndWriteNamesTheFirstDifference) {
  Bench bench;
  EXPECT_TRUE(bench.a.run(compare_and_write(3, 0, 1)).good());
  Request stale = compare_and_write(3, 1, 2);
  stale.data[77] = 5;
  Reply reply = bench.b.run(stale);
  EXPECT_EQ(reply.sense, sense::miscompare);
  EXPECT_EQ(reply.miscompare_offset, 77u);
  EXPECT_EQ(bench.content(3), 1);
}

TEST(Medium, ABadSectorLastsUntilOneWriteCoversIt) {
  Bench bench;
  bench.a.run(write(0, 1, 24));
  ASSERT_TRUE(bench.array.spoil({11, 1}));
  bench.array.clear_faults();
  EXPECT_TRUE(bench.a.run(read(0, 8)).good());
  EXPECT_TRUE(bench.a.run(read(16, 8)).good());
  EXPECT_EQ(bench.a.run(read(15, 1)).sense, sense::unrecovered_read_error);
  EXPECT_EQ(bench.b.run(compare_and_write(8, 1, 2)).sense, sense::unrecovered_read_error);
  EXPECT_EQ(bench.a.run(write(8, 2, 7)).sense, sense::write_error);
  EXPECT_EQ(bench.a.run(write_same({9, 15}, 0)).sense, sense::write_error);
  EXPECT_TRUE(bench.a.run(write(7, 3, 9)).good());
  EXPECT_TRUE(bench.b.run(compare_and_write(8, 3, 4)).good());
  EXPECT_FALSE(bench.array.spoil({lun_sectors, 1}));
}

TEST(Medium, AHugeUnmapTouchesOnlyWhatWasWritten) {
  Bench bench;
  bench.a.run(write(0, 1, 16));
  bench.a.run(write(4'000'000'000, 1, 8));
  EXPECT_TRUE(bench.a.run(unmap({{3, 2}, {8, 0xFFFF'FFFF}})).good());
  EXPECT_EQ(bench.array.written_ranges({0, lun_sectors}), std::vector({SectorRange{0, 8}}));
  EXPECT_EQ(bench.content(2), 1);
  EXPECT_EQ(bench.content(3), 0);
}

TEST(Medium, MeanerArraysIgnoreUnmapButNotWriteSame) {
  for (Options options : {Options{.unmap_zeroes = false}, Options{.strict_unmap = true}}) {
    Bench bench(options);
    bench.a.run(write(0, 1, 24));
    EXPECT_TRUE(bench.a.run(unmap({{1, 16}})).good());
    EXPECT_EQ(bench.content(1), 1);
    EXPECT_EQ(bench.content(8), options.unmap_zeroes ? 0 : 1);
    bench.a.run(write_same({1, 16}, 0));
    EXPECT_EQ(bench.content(1), 0);
  }
}

TEST(Medium, SlowZeroingCostsTimeForEachMib) {
  Bench bench({.zeroing_per_mib = 2ms});
  bench.a.run(unmap({{0, 10 * MiB / sector_bytes}}));
  EXPECT_EQ(bench.time.elapsed(), 20ms);
}

TEST(Medium, GrowingIsAnnouncedAndOpensTheNewSectors) {
  Bench bench;
  EXPECT_EQ(bench.a.run(write(lun_sectors - 1, 1, 2)).sense, sense::address_out_of_range);
  EXPECT_FALSE(bench.array.grow(TiB));
  EXPECT_FALSE(bench.array.grow(2 * PiB));
  EXPECT_TRUE(bench.array.grow(PiB));
  EXPECT_EQ(bench.a.run({}).sense, sense::capacity_changed);
  EXPECT_TRUE(bench.a.run(write(lun_sectors - 1, 1, 2)).good());
}

TEST(Medium, TheCachingPageTellsTheTruth) {
  for (bool is_volatile : {false, true}) {
    Bench bench({.volatile_cache = is_volatile});
    Reply page = bench.a.run({{uint8_t(Opcode::mode_sense6), 0, 0x08, 0, 255}});
    EXPECT_EQ(bool(page.data.at(6) & 0x04), is_volatile);
    bench.a.run(write(0, 1));
    bench.array.power_cut({PowerCut::Loss::everything});
    EXPECT_EQ(bench.content(0), is_volatile ? 0 : 1);
  }
}

// Each sector must end as one of the values that it has held since it was last made durable.
TEST(PowerCut, KeepsWhatWasFlushedAndInventsNothing) {
  constexpr uint64_t sectors = 24;
  for (uint64_t seed = 0; seed < 300; ++seed) {
    Bench bench({.cache_bytes = seed % 2 ? MiB : 8 * KiB}, seed);
    std::vector<std::vector<int>> allowed(sectors, {0});
    for (uint8_t value = 1; value < 30; ++value) {
      uint64_t choice = bench.time.random() % 8, first = bench.time.random() % sectors;
      SectorRange range{first, 1 + bench.time.random() % (sectors - first)};
      if (choice == 0) {
        bench.b.run(flush());
        for (auto& values : allowed) values = {values.back()};
        continue;
      }
      bool zeroes = choice == 1, fua = choice == 2;
      bench.a.run(zeroes ? unmap({range}) : write(first, value, range.count, fua));
      for (uint64_t i = first; i < range.end(); ++i) {
        if (fua) allowed[i].clear();
        allowed[i].push_back(zeroes ? 0 : value);
      }
    }
    bench.array.power_cut();
    for (uint64_t i = 0; i < sectors; ++i) {
      ASSERT_GT(std::ranges::count(allowed[i], bench.content(i)), 0) << "seed " << seed;
    }
  }
}

TEST(PowerCut, ReachesEveryCombinationOfUnflushedVersions) {
  std::set<std::pair<int, int>> seen;
  for (uint64_t seed = 0; seed < 1000; ++seed) {
    Bench bench({}, seed);
    bench.a.run(write(0, 1, 2));
    bench.a.run(write(0, 2, 2));
    bench.array.power_cut();
    seen.emplace(bench.content(0), bench.content(1));
  }
  EXPECT_EQ(seen.size(), 9u);
}

TEST(PowerCut, SparesWhatAForcedReadHasSeen) {
  Bench bench;
  bench.a.run(write(0, 1, 2));
  bench.b.run(ranged(Opcode::read16, {0, 1}, {}, 0x08));
  bench.array.power_cut({PowerCut::Loss::everything});
  EXPECT_EQ(bench.content(0), 1);
  EXPECT_EQ(bench.content(1), 0);
}

TEST(PowerCut, GarblesPlainWritesOnly) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Bench bench({}, seed);
    bench.a.run(compare_and_write(0, 0, 1));
    bench.a.run(write(9, 1));
    bench.array.power_cut({.loss = PowerCut::Loss::everything, .garbage = true});
    for (uint64_t sector = 0; sector < 24; ++sector) {
      EXPECT_EQ(bench.content(sector), sector / 8 == 1 ? -1 : 0) << "a whole physical sector";
    }
  }
}

TEST(PowerCut, EndsSessionsAndTheirCommandsAndSaysSo) {
  Bench bench;
  bench.array.inject({.effect = Effect::hold_in_fabric, .count = 1});
  Pending held = bench.a.send(write(0, 1));
  bench.array.power_cut({.outage = 5s});
  EXPECT_FALSE(bench.a.wait(held).delivered);
  EXPECT_FALSE(bench.a.log_in());
  bench.time.run_for(5s);
  ASSERT_TRUE(bench.a.log_in(true));
  EXPECT_EQ(bench.a.run({}).sense, sense::power_on);
  bench.a.log_in(true);
  EXPECT_EQ(bench.a.run({}).sense, sense::nexus_loss);
  bench.array.clear_faults();
  EXPECT_EQ(bench.content(0), 0);
}

}  // namespace
}  // namespace atsfs::san::rig
