// `check`, its repair and `inspect`, on a file whose small versions lie in a pack.
#include <gmock/gmock.h>

#include "check/views/inspect.h"
#include "image/image.h"
#include "map/snapshots.h"
#include "tests/check/scene.h"

namespace atsfs::check {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

class PacksOnDisk : public testing::Test, public Scene {
 protected:
  // The last is in a leaf of its own, and so is the pack's entry.
  static constexpr uint32_t members = 17, last = 150;
  static uint32_t mebibyte_of(uint32_t member) { return member + 1 < members ? member : last; }
  static Bytes page_of(uint32_t member, uint8_t day) { return Bytes(page_bytes, day + member); }

  PacksOnDisk() : image(create(0, root_directory, "packed.raw")), file(image->id()) {
    for (const uint8_t day : {100, 200}) {
      for (uint32_t member = 0; member < members; ++member) {
        const Bytes page = page_of(member, day);
        const iovec from = as_iovec(page);
        must(run(image->write(mebibyte_of(member) * MiB, {&from, 1})));
      }
      must(run(take_snapshots({image->image().content().get()}, std::to_string(day), {})));
    }
  }
  void finish_and_unmount() {
    run_for(10s);
    must(run(image->close()));
    unmount_all();
    ASSERT_EQ(root().live_blocks, members + 1);
  }
  RootPage root() { return peek<RootPage>(root_of(file).copies[0]); }
  PageAddress leaf_in(Plane plane, uint32_t mebibyte) {
    const auto header = peek<PlaneHeader>(root().header_address(plane).copies[0]);
    return header.leaf_address(wide_leaf_of({mebibyte}));
  }
  void expect_a_repair_to_keep_all() {
    must(repair());
    EXPECT_THAT(check().findings, IsEmpty());
    must(mount(0));
    const auto again = must(run(volume(0).open(must(find(0, "/packed.raw")))));
    for (uint32_t member = 0; member < members; ++member) {
      Bytes page(page_bytes);
      const iovec into = as_iovec(page);
      must(run(again->read(mebibyte_of(member) * MiB, {&into, 1})));
      EXPECT_EQ(page, page_of(member, 200)) << member;
    }
    must(run(again->close()));
  }
  void expect_a_repair_to_set_it_aside() {
    must(repair());
    EXPECT_THAT(check().findings, IsEmpty());
    for (const WideEntry& wide : peek<WideLeaf>(leaf_in({2}, 0).copies[0]).entries)
      EXPECT_FALSE(wide.is_packed());
    must(mount(0));
    EXPECT_TRUE(failed_with(find(0, "/packed.raw"), Code::not_found));
  }

  std::unique_ptr<Handle> image;
  const FileId file;
};

TEST_F(PacksOnDisk, RegionsAreRebuiltWithThePack) {
  finish_and_unmount();
  const Report before = check();
  EXPECT_THAT(before.findings, IsEmpty());
  garble(geometry().region_table, geometry().regions);
  expect_a_repair_to_keep_all();
  EXPECT_EQ(check().blocks.in_files, before.blocks.in_files);
}

TEST_F(PacksOnDisk, AVersionInABlockThatIsNoPackIsDamage) {
  finish_and_unmount();
  edit<WideLeaf>(leaf_in({2}, 0), [&](WideLeaf& leaf) {
    for (WideEntry& wide : leaf.entries) {
      if (wide.is_packed()) wide.packed.pack = first_block_of(a);
    }
  });
  EXPECT_THAT(problems(), ElementsAre(Problem::damaged_map));
  expect_a_repair_to_set_it_aside();
}

TEST_F(PacksOnDisk, NoVersionIsLeftInAPackWhoseEntryIsLost) {
  finish_and_unmount();
  garble(leaf_in({1}, last));
  EXPECT_THAT(problems(), Contains(Problem::damaged_map));
  expect_a_repair_to_set_it_aside();
}

TEST_F(PacksOnDisk, NoVersionIsLeftInAPackThatIsGivenUp) {
  finish_and_unmount();
  const Block pack = peek<WideLeaf>(leaf_in({2}, 0).copies[0]).entries[0].packed.pack;
  edit<RootPage>(root_of(b), [&](RootPage& page) { page.entries[0] = MapEntry::live(pack); });
  EXPECT_THAT(problems(), Contains(Problem::overlap));
  EXPECT_TRUE(failed_with(repair(), Code::damaged));
  must(repair({.give_up = {"/packed.raw"}}));
  expect_a_repair_to_set_it_aside();
}

TEST_F(PacksOnDisk, InspectShowsWhereAVersionLies) {
  finish_and_unmount();
  const Reader reader = must(run(Reader::open(world(), observer())));
  const OrderedJson leaf = must(run(inspect(reader, {"plane", "packed.raw", "2", "0"})));
  EXPECT_EQ(leaf[0]["fields"]["entries"]["3"]["packed"]["first"], 3);
}

class PacksInAJournal : public PacksOnDisk, public testing::WithParamInterface<int> {};

TEST_P(PacksInAJournal, ARepairAppliesItAsAReplayWould) {
  run_for(GetParam() * 500us);
  for (size_t host = 0; host < hosts(); ++host) crash(host);
  EXPECT_THAT(check().findings, IsEmpty());
  garble(geometry().slot(volume(0).incarnation().slot));
  expect_a_repair_to_keep_all();
}

INSTANTIATE_TEST_SUITE_P(AfterEachStep, PacksInAJournal, testing::Range(1, 20));

}  // namespace
}  // namespace atsfs::check
