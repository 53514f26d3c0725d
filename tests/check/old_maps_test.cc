// The conversion of format 1's maps and blank records. The volumes are of today, turned back.
// tests/upgrade has one that the old program made, and cuts its conversion off at every step.
#include "upgrade/old_maps.h"

#include <gmock/gmock.h>

#include "base/hooks.h"
#include "layout/slot.h"
#include "layout/unused.h"
#include "tests/check/scene.h"
#include "upgrade/convert.h"
#include "upgrade/format_one.h"

namespace atsfs::check {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;

// In the second half of a stretch, where format 1 began another block, and at the very end.
constexpr std::array<uint32_t, 2> more_of_b{200'000, logical_end.value - 1};

class OldScene : public Scene {
 public:
  OldScene() {
    auto handle = must(run(volume(1).open(b)));
    for (uint32_t mebibyte : more_of_b) write(*handle, mebibyte);
    must(run(handle->close()));
    auto deleted = create(0, root_directory, "deleted.raw");  // which leaves its root behind
    write(*deleted, 300);
    must(run(deleted->close()));
    must(run(volume(0).unlink(root_directory, "deleted.raw")));
    run_for(10s);
    unmount_all();
    for (FileIndex index; index.value < geometry().files; ++index) turn_back_map(index);
    turn_back_tables();
  }

  Result<bool> upgrade() {
    Device& device = open_device("upgrade");
    Result<bool> result = run(convert_volume(world(), device, [](std::string_view) {}));
    close_device(device);
    return result;
  }

  Block first_old_block_of(FileId file) {
    return must(decode<format_one::Root>(bytes_at(root_of(file).copies[0], page_sectors),
                                         geometry(), root_of(file).copies[0]))
        .record.old_blocks[0];
  }
  Bytes bytes_at(Sector first, uint64_t sectors) {
    Bytes bytes(sectors * sector_bytes);
    array().peek(first, bytes);
    return bytes;
  }
  Bytes tables() {
    return bytes_at(geometry().slot_table,
                    first_sector(geometry().first_data_block) - geometry().slot_table);
  }
  bool has_format_one() {
    return format_one::decode_superblock(bytes_at(superblock_address, 1), superblock_address)
        .has_value();
  }
  void leave_free(uint64_t blocks) {
    for (RegionIndex index; index.value < geometry().regions; ++index) {
      edit<RegionRecord>(geometry().region(index), [&](RegionRecord& region) {
        for (uint32_t offset = 0; offset < geometry().region_blocks; ++offset) {
          if (region.used.test(offset)) continue;
          region.used.set(offset, blocks == 0);
          blocks -= blocks > 0;
        }
      });
    }
  }

  void expect_all_data() {
    must(mount(0));
    for (const char* path : {"/a.raw", "/b.raw", "/dir/c.raw"}) EXPECT_TRUE(has_all_data(0, path));
    for (uint32_t mebibyte : more_of_b) EXPECT_TRUE(has_data(0, "/b.raw", mebibyte));
    for (uint32_t hole : {2, 1'300, 100'000}) EXPECT_FALSE(has_data(0, "/b.raw", hole));
  }

 private:
  template <typename Page>
  void put(const Page& page, Sector first, Sector second) {
    Bytes bytes(page_bytes);
    encode(page, geometry(), first, {7}, bytes);
    for (Sector copy : {first, second}) array().poke(copy, bytes);
  }

  // A stretch's two blocks become the two that its leaves had.
  void turn_back_map(FileIndex index) {
    const PageAddress address = root_address(geometry(), index);
    if (is_all_zeros(bytes_at(address.copies[0], page_sectors))) return;
    const RootPage root = peek<RootPage>(address.copies[0]);
    std::map<LeafIndex, LeafPage> leaves;
    for (LeafIndex leaf; leaf < first_leaf(max_stretches); ++leaf) {
      if (root.has_leaf(leaf)) leaves[leaf] = peek<LeafPage>(root.leaf_address(leaf).copies[0]);
    }
    format_one::Root old{root};
    old.map_blocks = {};
    old.leaf_groups = {};
    for (uint32_t position = 0; position < max_map_blocks; ++position) {
      const Block block = root.map_blocks[position];
      if (block == Block{}) continue;
      wipe(first_sector(block), block_sectors);
      if (position < old.old_blocks.size()) {
        old.old_blocks[position] = block;
      } else {  // the last stretch is short
        set_bit(block, false);
      }
    }
    for (const auto& [leaf, page] : leaves) {
      if (page.entries == LeafPage{}.entries) continue;
      const Sector first =
          first_sector(old.old_blocks[leaf.value / 128]) + leaf.value % 128 * page_sectors;
      put(page, first, first + block_sectors / 2);
    }
    put(old, address.copies[0], address.copies[1]);
  }

  void turn_back_tables() {
    for (SlotIndex index; index.value < geometry().slot_count(); ++index) {
      Bytes bytes = bytes_at(geometry().slot(index), 1);
      Encoder{std::span(bytes).subspan(sizeof(Envelope::checksum))}(SlotRecord::format_one_magic);
      seal(bytes);
      array().poke(geometry().slot(index), bytes);
    }
    for (Extent table : tables_of_files(geometry())) {
      for (Sector sector = table.first; sector < table.first + table.sectors; ++sector) {
        if (open_envelope(bytes_at(sector, 1))->stamp.version == 0) wipe(sector);
      }
    }
    for (Sector address : {superblock_address, superblock_copy_address}) {
      const VolumeDescription volume = must(decode_superblock(bytes_at(address, 1), address));
      array().poke(address, format_one::encode_superblock(volume, address, {1}));
    }
  }
};

TEST(OldMaps, KeepTheirDataAndGainTwoBlocksForEachStretch) {
  OldScene scene;
  must(scene.upgrade());
  const Report report = scene.check();
  EXPECT_THAT(report.findings, IsEmpty());
  EXPECT_EQ(report.blocks.in_maps, 2 * (2 + 3 + 2));
  scene.wipe(scene.first_leaf_of(scene.b).copies[0], block_sectors);
  scene.expect_all_data();

  // Each index can be used again, that of the deleted file too.
  must(scene.mount(1));
  std::vector<std::unique_ptr<Handle>> kept;
  while (auto made = scene.run(scene.volume(0).create_unnamed({0644}))) {
    EXPECT_EQ(must(scene.run(scene.volume(1).attributes(made->handle->id()))).size, 0);
    kept.push_back(std::move(made->handle));
  }
  EXPECT_EQ(kept.size(), 64 - 36);
}

TEST(OldMaps, WithNoRoomNothingIsChanged) {
  OldScene scene;
  scene.leave_free(13);
  const Bytes before = scene.tables();
  const auto refused = scene.upgrade();
  ASSERT_TRUE(failed_with(refused, Code::no_space));
  EXPECT_THAT(refused.error().message, HasSubstr("need 14 MiB"));
  EXPECT_TRUE(scene.has_format_one());
  EXPECT_TRUE(scene.tables() == before);

  OldScene just_enough;
  just_enough.leave_free(14);
  must(just_enough.upgrade());
  just_enough.expect_all_data();
}

TEST(OldMaps, AreNotCopiedOverDataThatIsMarkedFree) {
  OldScene scene;
  scene.set_bit(scene.first_old_block_of(scene.a), false);
  EXPECT_TRUE(failed_with(scene.upgrade(), Code::damaged));
  EXPECT_TRUE(scene.has_format_one());
}

TEST(OldMaps, OneLostCopyOfAPageCostsNothing) {
  OldScene scene;
  scene.garble(first_sector(scene.first_old_block_of(scene.a)));
  scene.garble(scene.root_of(scene.b).copies[0]);
  scene.wipe(scene.root_of(scene.c).copies[1], page_sectors);
  must(scene.upgrade());
  EXPECT_THAT(scene.check().findings, IsEmpty());
  scene.expect_all_data();
}

TEST(OldMaps, AWipedOneBecomesAnError) {
  OldScene scene;
  scene.wipe(first_sector(scene.first_old_block_of(scene.a)), block_sectors);
  must(scene.upgrade());
  must(scene.mount(0));
  EXPECT_TRUE(failed_with(scene.run(scene.volume(0).open(scene.a)), Code::damaged));
  EXPECT_TRUE(failed_with(scene.run(scene.volume(0).attributes(scene.a)), Code::damaged));
  EXPECT_THAT(scene.problems(), Contains(Problem::damaged_map));
  must(scene.unmount(0));
  must(scene.repair());
  EXPECT_THAT(scene.check().findings, IsEmpty());
  EXPECT_THAT(scene.plan, Contains(HasSubstr("move /a.raw to /lost+found")));
}

// Or the next new file would get its index and generation, and with them its root page.
TEST(OldTables, TheWipedRecordsOfAFileWithDataStayDamage) {
  OldScene scene;
  scene.wipe(scene.geometry().lease(scene.a.index), 2);
  must(scene.upgrade());
  must(scene.mount(0));
  EXPECT_TRUE(failed_with(scene.find(0, "/a.raw"), Code::damaged));
  std::vector<std::unique_ptr<Handle>> kept;
  while (auto made = scene.run(scene.volume(0).create_unnamed({0644}))) {
    EXPECT_NE(made->handle->id().index, scene.a.index);
    kept.push_back(std::move(made->handle));
  }
  for (const auto& handle : std::exchange(kept, {})) must(scene.run(handle->close()));
  must(scene.unmount(0));
  must(scene.repair());
  must(scene.mount(0));
  EXPECT_TRUE(scene.has_all_data(0, fmt::format("/lost+found/{}-unnamed", scene.a.index)));
}

// Neither program repairs a volume that is half converted.
TEST(OldTables, AnUnreadableSectorDoesNotStrandTheConversion) {
  OldScene scene;
  const san::SectorRange sector{scene.geometry().xattrs({60}).value, 1};
  const auto reads = {san::Operation::read, san::Operation::compare_and_write};
  scene.array().inject({san::Effect::medium_error, {.operations = reads, .sectors = sector}});
  ASSERT_TRUE(scene.upgrade());
  scene.expect_all_data();
}

#ifdef ATSFS_TEST_HOOKS
TEST(OldMaps, AWipedOneWouldElseBecomeHoles) {
  OldScene scene;
  scene.wipe(first_sector(scene.first_old_block_of(scene.a)), block_sectors);
  remove_guard("conversion_keeps_damage");
  must(scene.upgrade());
  remove_guard("");
  must(scene.mount(0));
  EXPECT_FALSE(scene.has_all_data(0, "/a.raw"));
}
#endif

}  // namespace
}  // namespace atsfs::check
