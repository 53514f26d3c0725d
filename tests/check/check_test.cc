#include <gmock/gmock.h>

#include "base/hooks.h"
#include "bench/age/age.h"
#include "check/records_check.h"
#include "layout/bucket.h"
#include "layout/locks.h"
#include "layout/slot.h"
#include "tests/check/scene.h"

namespace atsfs::check {
namespace {

using testing::Contains;
using testing::IsEmpty;

TEST(Check, AccountsForEveryBlock) {
  Scene scene;
  scene.unmount_all();
  const Report report = scene.check();
  EXPECT_THAT(report.findings, IsEmpty());
  EXPECT_EQ(report.blocks.in_files, 3 * Scene::written.size());
  EXPECT_EQ(report.blocks.in_maps, 3 * 4);
  EXPECT_EQ(report.blocks.free, report.blocks.data - 24);
  EXPECT_EQ(report.files, 33);
  EXPECT_EQ(report.directories, 3);
}

Report check_after_crash_in_a_delete() {
  Scene scene;
  must(scene.unmount(1));
  auto handle = must(scene.run(scene.volume(0).open(scene.b)));
  scene.run_for(3s);
  scene.write(*handle, 9);
  must(scene.run(scene.volume(0).unlink(root_directory, "a.raw")));
  scene.crash(0);
  return scene.check();
}

TEST(Check, CountsADeadHostsJournal) {
  const Report report = check_after_crash_in_a_delete();
  EXPECT_THAT(report.findings, IsEmpty());
  const BlockTotals& blocks = report.blocks;
  EXPECT_EQ(blocks.in_files, 2 * Scene::written.size() + 1);
  EXPECT_GT(blocks.being_freed, 0);
  EXPECT_EQ(blocks.free + blocks.in_files + blocks.in_maps + blocks.being_freed, blocks.data);
}

TEST(Check, LosesOnlyOneRecordToAnUnreadableSector) {
  Scene scene;
  scene.unmount_all();
  const Sector sector = scene.geometry().inode(scene.a.index);
  scene.array().inject(
      {.effect = san::Effect::medium_error, .scope = {.sectors = {{sector.value, 1}}}});
  const Report report = scene.check();
  ASSERT_THAT(report.findings, testing::SizeIs(1));
  EXPECT_THAT(report.findings[0].message, testing::HasSubstr(fmt::format("sector {} ", sector)));
}

TEST(Check, FindsConflictingLocksOfLiveHosts) {
  Scene scene;
  auto lock_on_both = [&](bool exclusive, bool second_waits) {
    scene.edit<LockRecord>(scene.geometry().directory(scene.a.index), [&](LockRecord& locks) {
      locks = {scene.a.generation,
               {{{{0, 9}, false}, false, 1}, {{{9, 20}, exclusive}, second_waits, 2}},
               {scene.volume(0).incarnation(), scene.volume(1).incarnation()}};
    });
    return scene.problems();
  };
  EXPECT_THAT(lock_on_both(false, false), IsEmpty());
  EXPECT_THAT(lock_on_both(true, true), IsEmpty());
  EXPECT_THAT(lock_on_both(true, false), Contains(Problem::bad_claim));
}

TEST(Check, FindsAWriterBesideAReader) {
  Scene scene;
  auto handle = must(scene.run(scene.volume(0).open(scene.a)));
  must(scene.run(handle->set_access(Access::shared)));
  EXPECT_THAT(scene.problems(), IsEmpty());
  scene.edit<LeaseRecord>(scene.geometry().lease(scene.a.index), [&](LeaseRecord& lease) {
    lease.writer = scene.volume(1).incarnation();
  });
  EXPECT_THAT(scene.problems(), Contains(Problem::bad_claim));
  scene.crash(0);
}

// Both hosts create, grow, trim, rename and delete without a pause.
class Churn {
 public:
  explicit Churn(Scene& scene) : scene_(scene), tasks_(scene.world()) {
    for (size_t host = 0; host < scene.hosts(); ++host) tasks_.spawn(work(host));
    tasks_.spawn(rename_to_and_fro());
  }
  ~Churn() {
    stopping_ = true;
    must(scene_.run(tasks_.join()));
  }

 private:
  Task<Status> work(size_t host) {
    Volume& volume = scene_.volume(host);
    const std::string draft = fmt::format("draft{}", host), name = fmt::format("final{}", host);
    const Bytes data(sector_bytes, 1);
    const iovec buffer = as_iovec(data);
    while (!stopping_) {
      CO_ASSIGN(OpenedFile file, co_await volume.create(scene_.many, draft, {0644}));
      for (int step = 0; step < 12; ++step) {
        const uint64_t offset = (250 + scene_.world().random() % 12) * MiB;
        CO_TRY(co_await file.handle->write(offset, {&buffer, 1}));
        if (step % 4 == 3) CO_TRY(co_await file.handle->zero(offset, MiB, ZeroMode::punch, true));
      }
      CO_TRY(co_await file.handle->close());
      CO_TRY(co_await volume.rename(scene_.many, draft, scene_.dir, name, RenameMode::replace));
    }
    co_return ok();
  }

  Task<Status> rename_to_and_fro() {
    std::string from = "f0", to = "f0.moved";
    for (; !stopping_; std::swap(from, to)) {
      CO_TRY(co_await scene_.volume(0).rename(scene_.many, from, scene_.many, to,
                                              RenameMode::replace));
    }
    co_return ok();
  }

  Scene& scene_;
  TaskGroup tasks_;
  bool stopping_ = false;
};

// The checker is held up at random, so that much happens between one of its reads and the next.
Report check_slowly(Scene& scene, Duration longest_pause) {
  Device& device = scene.observer();
  std::optional<Report> report;
  TaskGroup group(scene.world());
  auto run = [](Task<Result<Report>> task, std::optional<Report>& into) -> Task<> {
    into = must(co_await task);
  };
  group.spawn(run(check_volume(scene.world(), device), report));
  while (!report) {
    const san::FaultId stall = scene.array().inject({.scope = {.host = "observer"}});
    scene.run_for(Duration(scene.world().random() % longest_pause.count()));
    scene.array().clear(stall);
    scene.run_for(Duration(scene.world().random() % Duration(1ms).count()));
  }
  return *report;
}

// The shortest journal wraps between two polls, and the other never does.
constexpr std::array<uint64_t, 2> journal_sizes{16 * journal_bytes_per_page,
                                                1024 * journal_bytes_per_page};

size_t false_alarms(int rounds) {
  size_t alarms = 0;
  for (uint64_t journal_bytes : journal_sizes) {
    Scene scene(7, journal_bytes);
    Churn churn(scene);
    uint64_t changed_hands = 0;
    for (int round = 0; round < rounds; ++round) {
      const Report report = check_slowly(scene, round % 2 ? 10ms : 1ms);
      for (const Finding& finding : report.findings) fmt::print("{}\n", finding.message);
      alarms += report.findings.size();
      changed_hands += report.blocks.changed_hands;
    }
    EXPECT_TRUE(changed_hands > 0 || alarms > 0);
  }
  return alarms;
}

TEST(CheckInUse, RaisesNoFalseAlarm) { EXPECT_EQ(false_alarms(12), 0); }

TEST(CheckInUse, StillFindsAnOverlapALeakAndALostName) {
  for (uint64_t journal_bytes : journal_sizes) {
    Scene scene(7, journal_bytes);
    // In a region that no host will want: the others' bitmaps are in the hosts' memory.
    const Geometry& geometry = scene.geometry();
    RegionIndex region;
    while (scene.peek<RegionRecord>(geometry.region(region)).tenure != Tenure{}) ++region;
    for (uint32_t offset = 0; offset < geometry.region_blocks; ++offset) {
      scene.set_bit(geometry.first_block(region) + offset, true);
    }
    for (FileId file : {scene.a, scene.b}) {
      scene.edit<RootPage>(scene.root_of(file), [&](RootPage& root) {
        root.entries[7] = MapEntry::live(geometry.first_block(region));
        ++root.live_blocks;
      });
    }
    scene.edit<InodeRecord>(geometry.inode(scene.c.index),
                            [](InodeRecord& inode) { inode.name = "d"; });

    Churn churn(scene);
    const Report report = check_slowly(scene, 10ms);
    EXPECT_EQ(report.blocks.overlapping, 1);
    EXPECT_EQ(report.blocks.leaked, geometry.region_blocks - 1);
    EXPECT_THAT(report.findings, Contains(testing::Field(&Finding::problem, Problem::bad_name)));
  }
}

TEST(CheckInUse, FindsAnOverlapInARegionThatIsBeingFilled) {
  Scene scene(7, journal_sizes.back());
  auto growing = scene.create(0, root_directory, "growing.raw");
  scene.write(*growing, 0);
  must(scene.run(growing->publish()));
  scene.edit<RootPage>(scene.root_of(scene.b), [&](RootPage& root) {
    root.entries[0] = MapEntry::live(scene.first_block_of(growing->id()));
  });
  Churn churn(scene);
  EXPECT_EQ(check_slowly(scene, 1ms).blocks.overlapping, 1);
  must(scene.run(growing->close()));
}

#ifdef ATSFS_TEST_HOOKS
TEST(CheckInUse, NeedsEachOfItsGuards) {
  remove_guard("check_applies_journals");
  EXPECT_FALSE(check_after_crash_in_a_delete().is_consistent());
  for (const char* name : {"check_follows_journals", "check_looks_twice"}) {
    remove_guard(name);
    EXPECT_GT(false_alarms(12), 0) << name;
  }
  remove_guard("");
}
#endif

// Renames over a name catch each look out, with another file each time.
TEST(Check, TwoLooksAtDifferentFilesAreNotTheSameEvidence) {
  Scene scene;
  scene.unmount_all();
  const Reader reader = must(scene.run(Reader::open(scene.world(), scene.observer())));
  const Sector address = scene.geometry().directory(scene.dir.index);
  auto look_with = [&](FileIndex file, uint64_t version) {
    auto bucket = scene.peek<BucketRecord>(address);
    bucket.entries.at(0).file = file.value;
    SectorBytes bytes;
    encode(bucket, scene.geometry(), address, {version}, bytes);
    scene.array().poke(address, bytes);
    Report report;
    return must(scene.run(look_at_records(reader, report)));
  };
  auto wrong_names = [](Findings second, const Findings& first) {
    second.keep_those_also_in(first);
    return std::ranges::count_if(second.list(), [](const Finding& finding) {
      return finding.message.contains("does not have that name");
    });
  };
  const Findings first = look_with(scene.a.index, 100);
  EXPECT_EQ(wrong_names(look_with(scene.a.index, 100), first), 1);
  for (uint64_t version = 101; version < 160; ++version) {
    EXPECT_EQ(wrong_names(look_with(scene.many.index, version), first), 0);
    EXPECT_EQ(wrong_names(look_with(scene.a.index, version), look_with(scene.many.index, 100)), 0);
  }
}

// The first look reads a directory's place before its mkdir. The second meets a rename.
TEST(Check, TwoDifferentComplaintsAboutAFileDoNotConfirmEachOther) {
  Scene scene;
  scene.unmount_all();
  const Reader reader = must(scene.run(Reader::open(scene.world(), scene.observer())));
  auto look_without = [&](Sector first, uint64_t sectors) {
    Bytes saved(sectors * sector_bytes);
    scene.array().peek(first, saved);
    scene.wipe(first, sectors);
    Report report;
    Findings findings = must(scene.run(look_at_records(reader, report)));
    scene.array().poke(first, saved);
    EXPECT_FALSE(findings.empty());
    return findings;
  };
  const Findings first = look_without(scene.geometry().lease(scene.dir.index), 2);
  Findings second = look_without(scene.geometry().directory(scene.dir.index), 1);
  second.keep_those_also_in(first);
  EXPECT_THAT(second.list(), IsEmpty());
}

TEST(CheckInUse, FindsAWrongNameInABusyDirectory) {
  Scene scene;
  scene.edit<BucketRecord>(scene.geometry().directory(scene.dir.index), [&](BucketRecord& bucket) {
    bucket.entries.push_back(
        {NameHash{1}, uint16_t(scene.dir.index.value), uint16_t(scene.a.index.value)});
  });
  Churn churn(scene);
  for (int round = 0; round < 4; ++round) {
    EXPECT_THAT(check_slowly(scene, 10ms).findings,
                Contains(testing::Field(&Finding::problem, Problem::bad_name)));
  }
}

TEST(Age, MakesAVolumeThatPassesAndWorks) {
  sim::SimulatedCluster cluster({.mount_all = false, .array = {.bytes = 256 * GiB}});
  Device& device = cluster.open_device("age");
  must(cluster.run(device.register_key(make_key(KeyKind::observer, 1 << 8))));
  const bench::AgeOptions options{.fill_percent = 99, .images = 40};
  must(cluster.run(bench::age_volume(cluster.world(), device, options)));
  Report report = must(cluster.run(check_volume(cluster.world(), device)));
  EXPECT_THAT(report.findings, IsEmpty());
  EXPECT_EQ(report.files, 40);
  EXPECT_EQ(report.blocks.free, report.blocks.data - report.blocks.data * 99 / 100);
  EXPECT_FALSE(cluster.run(bench::age_volume(cluster.world(), device, options)));

  must(cluster.mount(0));
  const Attributes first =
      must(cluster.run(cluster.volume(0).lookup(root_directory, "image-0000.raw")));
  EXPECT_GE(first.allocated_bytes, first.size);
  must(cluster.run(cluster.volume(0).unlink(root_directory, "image-0039.raw")));
  cluster.run_for(1min);
  must(cluster.unmount(0));
  const uint64_t free_before = report.blocks.free;
  report = must(cluster.run(check_volume(cluster.world(), device)));
  EXPECT_THAT(report.findings, IsEmpty());
  EXPECT_GT(report.blocks.free, free_before);
}

}  // namespace
}  // namespace atsfs::check
