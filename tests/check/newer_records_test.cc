// Trap 18: what a newer atsfs wrote is refused, and is never erased or skipped. Feature flags
// should keep an older one from ever meeting such a thing, so this is the second line of defence.
#include <gmock/gmock.h>

#include "base/hooks.h"
#include "check/views/record_json.h"
#include "layout/bucket.h"
#include "layout/journal.h"
#include "tests/check/scene.h"

namespace atsfs::check {
namespace {

using testing::HasSubstr;

Bytes record_at(Scene& scene, Sector address) {
  SectorBytes first;
  scene.array().peek(address, first);
  Envelope envelope;
  Decoder{first}(envelope);
  Bytes bytes(record_bytes(envelope.magic).value());
  scene.array().peek(address, bytes);
  return bytes;
}

Bytes set_byte(Scene& scene, Sector address, ptrdiff_t offset, uint8_t value) {
  Bytes bytes = record_at(scene, address);
  bytes[offset < 0 ? bytes.size() + offset : offset] = value;
  seal(bytes);
  scene.array().poke(address, bytes);
  return bytes;
}

// Does what would rewrite each kind of record of a.raw, whether or not that is refused.
void use_the_volume(Scene& scene) {
  if (!scene.mount(0)) return;
  Volume& volume = scene.volume(0);
  (void)scene.run(volume.change_attributes(scene.a, {.mode = 0600}));
  (void)scene.run(volume.set_xattr(scene.a, "user.guest", "mail", XattrMode::any));
  (void)scene.run(volume.make_directory(root_directory, "new", {}));
  if (auto image = scene.run(volume.open(scene.a))) {
    (void)scene.run((*image)->truncate(0));
    (void)scene.run((*image)->close());
  }
  scene.run_for(10s);
  (void)scene.unmount(0);
}

std::vector<std::string> kinds_whose_new_field_is_erased() {
  using Find = Sector (*)(Scene&);
  const std::pair<const char*, Find> places[] = {
      {"superblock", [](Scene&) { return superblock_address; }},
      {"slot", [](Scene& scene) { return scene.geometry().slot({0}); }},
      {"region", [](Scene& scene) { return scene.region_of(scene.first_block_of(scene.a)); }},
      {"lease", [](Scene& scene) { return scene.geometry().lease(scene.a.index); }},
      {"inode", [](Scene& scene) { return scene.geometry().inode(scene.a.index); }},
      {"bucket", [](Scene& scene) { return scene.geometry().directory({}); }},
      {"first root", [](Scene& scene) { return scene.root_of(scene.a).copies[0]; }},
      {"second root", [](Scene& scene) { return scene.root_of(scene.a).copies[1]; }},
      {"leaf", [](Scene& scene) { return scene.first_leaf_of(scene.a).copies[1]; }}};
  std::vector<std::string> erased;
  for (auto [kind, find] : places) {
    Scene scene;
    scene.unmount_all();
    const Sector address = find(scene);
    const Bytes newer = set_byte(scene, address, -1, 1);
    use_the_volume(scene);
    const bool is_refused = failed_with(scene.repair(), Code::unsupported);
    if (!is_refused || record_at(scene, address) != newer) erased.push_back(kind);
  }
  return erased;
}

TEST(NewerRecords, AFieldIsErasedByNoDaemonAndNoRepair) {
  EXPECT_THAT(kinds_whose_new_field_is_erased(), testing::IsEmpty());
}

// The dead host's last page holds the record of a synced write, and something new.
bool is_skipped(ptrdiff_t offset, uint8_t value) {
  Scene scene;
  const auto image = scene.create(0, root_directory, "growing.raw");
  scene.write(*image, 0);
  const Geometry& geometry = scene.geometry();
  const SlotIndex slot = scene.volume(0).incarnation().slot;
  const Sequence last =
      scene.peek<SlotRecord>(geometry.slot(slot)).bulletin.journal_tail +
      (scene.volume(0).counters().journal_used_bytes / journal_bytes_per_page - 1);
  scene.crash(0);
  for (int copy : {0, 1}) set_byte(scene, geometry.journal(slot, last, copy), offset, value);
  scene.run_for(1min);
  if (scene.peek<SlotRecord>(geometry.slot(slot)).state == SlotState::recovered) return true;

  must(scene.unmount(1));
  EXPECT_THAT(
      scene.check().findings,
      testing::Contains(testing::Field(&Finding::message, HasSubstr("this atsfs does not know"))));
  EXPECT_TRUE(failed_with(scene.repair(), Code::unsupported));
  return false;
}

constexpr ptrdiff_t first_change = 52;  // docs/format.md

TEST(NewerRecords, AJournalRecordIsSkippedByNoReplayAndNoRepair) {
  EXPECT_FALSE(is_skipped(first_change, uint8_t(last_change) + 1));
  EXPECT_FALSE(is_skipped(-1, 1));
}

TEST(NewerRecords, AFeatureKeepsEveryCommandOut) {
  Scene scene;
  scene.unmount_all();
  scene.edit<Superblock>(superblock_address,
                         [](Superblock& next) { next.features.bits |= 1 << 30; });
  EXPECT_THAT(scene.mount(0).error().message, HasSubstr("(feature_30); install a newer atsfs"));
  EXPECT_TRUE(
      failed_with(scene.run(check_volume(scene.world(), scene.observer())), Code::unsupported));
  EXPECT_TRUE(failed_with(scene.repair(), Code::unsupported));
}

TEST(OlderVolumes, AreRefusedWithANextStep) {
  constexpr ptrdiff_t format = envelope_bytes, features = format + 4;
  for (const ptrdiff_t field : {format, features}) {
    Scene scene;
    scene.unmount_all();
    set_byte(scene, superblock_address, field, 1);
    EXPECT_THAT(scene.mount(0).error().message, HasSubstr("copy its files to a new volume"));
    EXPECT_TRUE(failed_with(scene.repair(), Code::unsupported));
  }
}

TEST(NewerRecords, TheFullestSlotFitsInItsSector) {
  EXPECT_TRUE(fits_in_sector(
      SlotRecord{.name = std::string(max_host_name_bytes, 'n'),
                 .bulletin = {.wanted = std::vector<RegionIndex>(regions_wanted_at_once)},
                 .version = std::string(max_version_bytes, 'v')}));
  EXPECT_LE(version_of_this_program().size(), max_version_bytes);
}

#ifdef ATSFS_TEST_HOOKS
TEST(NewerRecords, NeedEachOfTheirGuards) {
  remove_guard("unknown_fields_are_refused");
  EXPECT_THAT(kinds_whose_new_field_is_erased(), testing::SizeIs(9));
  remove_guard("unknown_record_is_not_the_end");
  EXPECT_TRUE(is_skipped(first_change, uint8_t(last_change) + 1));
  remove_guard("");
}
#endif

}  // namespace
}  // namespace atsfs::check
