// `check`, its repair and `inspect`, on a file that has wide planes.
#include <gmock/gmock.h>

#include "check/reading/maps.h"
#include "check/views/inspect.h"
#include "map/snapshots.h"
#include "tests/check/scene.h"
#include "tests/simulation/cluster/plane_driver.h"

namespace atsfs::check {
namespace {

using testing::Contains;
using testing::IsEmpty;

class WidePlanesOnDisk : public testing::Test, public Scene {
 protected:
  // MiB 1 then has epoch 3 in plane 1 and epoch 2 in plane 2.
  void play_and_unmount() {
    must(run(driver.play()));
    driver.close();
    run_for(1min);
    unmount_all();
  }
  RootPage root() { return peek<RootPage>(root_of(driver.file()).copies[0]); }
  PageAddress first_leaf_in(Plane plane) {
    return peek<PlaneHeader>(root().header_address(plane).copies[0]).leaf_address({});
  }
  void expect_a_clean_repair() {
    must(repair());
    EXPECT_THAT(check().findings, IsEmpty());
    must(mount(0));
    EXPECT_TRUE(has_all_data(0, "/a.raw"));
  }
  void expect_a_repair_to_keep_every_version() {
    expect_a_clean_repair();
    EXPECT_TRUE(find(0, "/planes.raw"));
    driver.move_to(0);
    driver.close();
  }
  void expect_a_repair_to_set_it_aside() {
    expect_a_clean_repair();
    EXPECT_TRUE(failed_with(find(0, "/planes.raw"), Code::not_found));
  }

  sim::PlaneDriver driver{*this, 0, sim::script_with_every_step()};
};

TEST_F(WidePlanesOnDisk, EveryBlockIsCountedOnce) {
  const BlockTotals before = check().blocks;
  play_and_unmount();
  const Report report = check();
  EXPECT_THAT(report.findings, IsEmpty());
  EXPECT_EQ(report.blocks.in_files - before.in_files, 3);
  // The index blocks, two stretches of plane 1 and one of plane 2.
  EXPECT_EQ(report.blocks.in_maps - before.in_maps, 2 + 4 + 2);
  EXPECT_EQ(before.free - report.blocks.free, 3 + 8);
}

TEST_F(WidePlanesOnDisk, RegionsAreRebuiltWithTheirBlocks) {
  play_and_unmount();
  const uint64_t free_before = check().blocks.free;
  garble(geometry().region_table, geometry().regions);
  expect_a_repair_to_keep_every_version();
  EXPECT_EQ(check().blocks.free, free_before);
}

TEST_F(WidePlanesOnDisk, OneSpoiltCopyIsWrittenAgain) {
  play_and_unmount();
  garble(first_leaf_in({1}).copies[0]);
  garble(root().header_address({2}).copies[1]);
  EXPECT_THAT(problems(), testing::ElementsAre(Problem::degraded_mirror));
  expect_a_repair_to_keep_every_version();
}

TEST_F(WidePlanesOnDisk, ALostHeaderSetsTheFileAside) {
  play_and_unmount();
  wipe(root().header_address({2}));
  EXPECT_THAT(problems(), Contains(Problem::damaged_map));
  expect_a_repair_to_set_it_aside();
}

TEST_F(WidePlanesOnDisk, ALostLeafSetsTheFileAside) {
  play_and_unmount();
  garble(first_leaf_in({2}));
  EXPECT_THAT(problems(), Contains(Problem::damaged_map));
  expect_a_repair_to_set_it_aside();
}

TEST_F(WidePlanesOnDisk, ALostListOfLeavesInUseCostsNoVersion) {
  play_and_unmount();
  garble(root().use_address(0));
  EXPECT_THAT(problems(), testing::ElementsAre(Problem::degraded_mirror));
  expect_a_repair_to_keep_every_version();
}

TEST_F(WidePlanesOnDisk, AListThatLacksALeafInUseSetsTheFileAside) {
  play_and_unmount();
  edit<LeafUse>(root().use_address(0), [](LeafUse& use) { use.remove({0}); });
  EXPECT_THAT(problems(), testing::ElementsAre(Problem::damaged_map));
  expect_a_repair_to_set_it_aside();
}

// A page of plane 1 or 2, or 0 for the root page; whether it is a leaf; and how many copies are
// lost.
class LostPageOfAPlane : public WidePlanesOnDisk,
                         public testing::WithParamInterface<std::tuple<uint8_t, bool, int>> {
 protected:
  using Masks = std::map<std::pair<LogicalBlock, Epoch>, PageMask>;

  Masks masks() {
    const Reader reader = must(run(Reader::open(world(), observer())));
    const Root top = must(run(read_root(reader, driver.file(), true, {})));
    Masks found;
    for (const Header& header : must(run(read_headers(reader, top, {})))) {
      for (uint32_t stretch = 0; stretch < max_wide_stretches; ++stretch) {
        for (const auto& leaf : must(run(read_leaves(reader, header, stretch, {})))) {
          for (uint32_t offset = 0; offset < wide_leaf_entries; ++offset) {
            const WideEntry& version = leaf.page.entries[offset];
            if (!version.is_empty())
              found[{first_wide_logical(leaf.index) + offset, version.epoch}] = version.mask;
          }
        }
      }
    }
    return found;
  }
};

TEST_P(LostPageOfAPlane, WidensNoMaskAndLeavesEachBlockInOneEntry) {
  const auto [plane, is_leaf, copies] = GetParam();
  play_and_unmount();
  const Masks before = masks();
  const PageAddress page = plane == 0 ? root_of(driver.file())
                           : is_leaf  ? first_leaf_in({plane})
                                      : root().header_address({plane});
  for (int copy = 0; copy < copies; ++copy) garble(page.copies[copy]);
  must(repair());
  const Report report = check();
  EXPECT_THAT(report.findings, IsEmpty());
  const BlockTotals& blocks = report.blocks;
  EXPECT_EQ(blocks.free + blocks.in_files + blocks.in_maps + blocks.being_freed, blocks.data);
  const Masks after = masks();
  for (const auto& [version, mask] : after)
    EXPECT_TRUE(before.contains(version) && before.at(version) == mask);
  EXPECT_EQ(after.size() == before.size(), copies == 1);
  must(mount(0));
  EXPECT_EQ(find(0, "/planes.raw").has_value(), copies == 1);
}

INSTANTIATE_TEST_SUITE_P(Each, LostPageOfAPlane,
                         testing::Combine(testing::Values(0, 1, 2), testing::Bool(),
                                          testing::Values(1, 2)));

TEST_F(WidePlanesOnDisk, TwoVersionsOfOneEpochAreDamage) {
  play_and_unmount();
  edit<WideLeaf>(first_leaf_in({2}), [](WideLeaf& leaf) { leaf.entries[1].epoch = {3}; });
  EXPECT_THAT(problems(), testing::ElementsAre(Problem::damaged_map));
  expect_a_repair_to_set_it_aside();
}

TEST_F(WidePlanesOnDisk, ANewestEpochThatIsTooLowIsRaised) {
  play_and_unmount();
  edit<RootPage>(root_of(driver.file()), [](RootPage& page) { page.newest_epoch = {3}; });
  EXPECT_THAT(problems(), testing::ElementsAre(Problem::wrong_counter));
  expect_a_repair_to_keep_every_version();
}

TEST_F(WidePlanesOnDisk, ABlockInTwoFilesIsFoundAndNotGuessedAt) {
  play_and_unmount();
  const Block in_a_version = peek<WideLeaf>(first_leaf_in({1}).copies[0]).entries[1].entry.block();
  const Block in_a_header = peek<PlaneHeader>(root().header_address({2}).copies[0]).map_blocks[1];
  for (const Block block : {in_a_version, in_a_header, root().index_blocks[0]}) {
    edit<RootPage>(root_of(b), [&](RootPage& page) { page.entries[0] = MapEntry::live(block); });
    EXPECT_THAT(problems(), Contains(Problem::overlap));
    EXPECT_TRUE(failed_with(repair(), Code::damaged));
  }
}

TEST_F(WidePlanesOnDisk, InspectShowsHeadersAndLeaves) {
  play_and_unmount();
  const Reader reader = must(run(Reader::open(world(), observer())));
  const OrderedJson header = must(run(inspect(reader, {"plane", "planes.raw", "1"})));
  EXPECT_EQ(header[1]["fields"]["map_blocks"].size(), 4);
  const OrderedJson leaf = must(run(inspect(reader, {"plane", "planes.raw", "1", "2000"})));
  EXPECT_EQ(leaf[0]["fields"]["entries"]["0"].dump(), R"({"entry":0,"epoch":2,"mask":"9"})");
  EXPECT_EQ(must(run(inspect(reader, {"sector", leaf[1]["sector"].dump()})))[0], leaf[1]);
  EXPECT_TRUE(failed_with(run(inspect(reader, {"plane", "planes.raw", "3"})), Code::not_found));
  EXPECT_TRUE(failed_with(run(inspect(reader, {"snapshots", "a.raw"})), Code::not_found));
}

class SnapshotsOnDisk : public testing::Test, public Scene {
 protected:
  // Only the snapshot then has the data of MiB 1.
  SnapshotsOnDisk() {
    const auto image = must(run(volume(0).open(a)));
    must(run(image->reserve(0, 0, true)));
    must(run(take_snapshots({image->image().content().get()}, "nightly", {})));
    must(run(image->zero(MiB, MiB, ZeroMode::punch, true)));
    table = image->image().content()->root().table_address();
    must(run(image->close()));
    unmount_all();
  }

  PageAddress table;
};

TEST_F(SnapshotsOnDisk, ARepairKeepsATableWithOneSpoiltCopy) {
  garble(table.copies[0]);
  EXPECT_THAT(problems(), testing::ElementsAre(Problem::degraded_mirror));
  must(repair());
  EXPECT_THAT(problems(), IsEmpty());
  const Reader reader = must(run(Reader::open(world(), observer())));
  const OrderedJson copies = must(run(inspect(reader, {"snapshots", "a.raw"})));
  EXPECT_EQ(copies[0]["fields"]["snapshots"][0]["name"], "nightly");

  must(mount(0));
  EXPECT_FALSE(has_data(0, "/a.raw", 1));
  const auto image = must(run(volume(0).open(a)));
  must(run(image->reserve(0, 0, true)));
  must(run(roll_back(*image->image().content(), "nightly")));
  must(run(image->close()));
  EXPECT_TRUE(has_all_data(0, "/a.raw"));
}

TEST_F(SnapshotsOnDisk, ALostTableStopsReadsAndSetsTheFileAside) {
  wipe(table);
  must(mount(0));
  const auto image = must(run(volume(0).open(a)));
  EXPECT_TRUE(failed_with(run(image->seek_data(0)), Code::damaged));
  must(run(image->close()));
  must(unmount(0));
  EXPECT_THAT(problems(), testing::ElementsAre(Problem::damaged_map));
  must(repair());
  EXPECT_THAT(problems(), IsEmpty());
  must(mount(0));
  EXPECT_TRUE(failed_with(find(0, "/a.raw"), Code::not_found));
}

class WidePlanesInAJournal : public WidePlanesOnDisk, public testing::WithParamInterface<size_t> {};

TEST_P(WidePlanesInAJournal, ARepairAppliesItAsAReplayWould) {
  must(run(driver.play(GetParam())));
  for (size_t host = 0; host < hosts(); ++host) crash(host);
  EXPECT_THAT(check().findings, IsEmpty());
  garble(geometry().slot(volume(0).incarnation().slot));
  expect_a_repair_to_keep_every_version();
}

INSTANTIATE_TEST_SUITE_P(AfterEachStep, WidePlanesInAJournal,
                         testing::Range(size_t(1), sim::script_with_every_step().size() + 1));

}  // namespace
}  // namespace atsfs::check
