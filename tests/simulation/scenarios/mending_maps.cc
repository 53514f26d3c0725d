// One copy of a map page is bad.
#include "check/reading/maps.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/scenarios/clone_stage.h"
#include "tests/simulation/scenarios/mending_site.h"

namespace atsfs::sim::mending {
namespace {

bool are_equal(SimulatedCluster& cluster, PageAddress page) {
  std::array copies{Bytes(page_bytes), Bytes(page_bytes)};
  for (const int copy : {0, 1}) {
    if (cluster.array().is_spoilt({page.copies[copy].value, page_sectors})) return false;
    cluster.array().peek(page.copies[copy], copies[copy]);
  }
  return copies[0] == copies[1];
}

// Without `mend` in between, that would lose every one of the pages.
void lose_each_copy_in_turn(Stage& stage, const std::vector<PageAddress>& pages, uint64_t seed,
                            const std::function<void()>& mend) {
  for (const uint64_t copy : {seed % 2, 1 - seed % 2}) {
    for (const PageAddress& page : pages)
      destroy(stage.referee, {page.copies[copy].value, page_sectors}, all_harms[seed % 3]);
    mend();
    for (const PageAddress& page : pages)
      require(are_equal(stage.cluster, page), "P1", "sector {} stays bad", page.copies[copy]);
  }
}

SCENARIO(the_patrol_mends_the_maps_of_written_shared_and_idle_files) {
  Site site(seed);
  std::vector<PageAddress> pages;
  for (CheckedFile* file : {site.ours, site.theirs, site.base, site.locked})
    pages.push_back(root_address(site.geometry, file->id().index));
  for (CheckedFile* file : {site.ours, site.theirs})
    pages.push_back(site.root_of(*file).leaf_address({0}));
  lose_each_copy_in_turn(site, pages, seed, [&] { site.cluster.run_for(11min); });
  site.finish();
}

ClusterOptions with_snapshots(uint64_t seed) {
  ClusterOptions options = with_menders(seed);
  return options;
}

SCENARIO(an_operator_mends_every_kind_of_page_of_a_template) {
  CloneStage stage(with_snapshots(seed));
  CheckedFile& clone = stage.clone(1, "clone");
  stage.must(clone.set_access(Access::exclusive));
  stage.populate(stage.image, 0, 2);
  stage.must(stage.image.publish());
  const auto& map = *stage.image.handle().image().content()->map();
  const std::vector pages{root_address(stage.cluster.geometry(), stage.image_id.index),
                          map.root().table_address(), map.root().header_address({1}),
                          map.header({1}).leaf_address({0}), map.root().use_address(0)};
  stage.close(stage.image);
  stage.cluster.run_for(3s);
  lose_each_copy_in_turn(stage, pages, seed, [&] { stage.must(stage.cluster.volume(2).mend()); });
  stage.must(clone.verify());
  stage.finish({.delete_everything = false});
}

SCENARIO(a_slow_mending_of_a_map_page_undoes_no_checkpoint) {
  Site site(seed);
  const PageAddress root = root_address(site.geometry, site.ours->id().index);
  site.strike(root.copies[seed % 2], all_harms[seed % 3]);
  site.tripwire.arm([](Life&, const auto& command) { return writes_a(RootPage::magic, command); },
                    0,
                    [&](Life& life, const san::CommandView& command) {
                      return site.faults.hold(life, command.id, san::Effect::hold_in_fabric, 1s);
                    });
  const auto& mended = site.begin([](Volume& volume) -> Task<Status> {
    CO_TRY(co_await volume.mend());
    co_return ok();
  }(site.cluster.volume(0)));
  site.wait_until([&] { return !site.tripwire.is_armed(); }, "the copy is sent");
  site.populate(*site.ours, 5, 1);
  site.must(site.ours->publish());
  site.wait_until([&] { return mended.has_value(); }, "the mending ends");
  require(are_equal(site.cluster, root), "P1", "one copy of the root page has gone back");
  site.finish();
}

SCENARIO(a_torn_root_beside_a_destroyed_lease_holds_up_no_takeover) {
  Site site(seed);
  CheckedFile& file = seed % 2 == 0 ? *site.theirs : site.create(1, "new");
  site.populate(file, 5, 1);
  site.faults.crash(site.life(1));
  site.strike(root_address(site.geometry, file.id().index).copies[0], Harm::noise);
  destroy(site.referee, {site.geometry.lease(file.id().index).value, 1}, Harm::noise);
  site.wait_for_recovery(site.life(1));
  site.must(site.cluster.volume(0).mend());
  site.finish();
}

SCENARIO(a_file_that_has_only_a_snapshot_is_replayed_with_no_lease) {
  Stage stage(with_snapshots(seed));
  CheckedFile& file = stage.create(1, "empty");
  stage.tripwire.arm([](Life&, const auto& command) { return writes_a(RootPage::magic, command); },
                     0,
                     [&](Life& life, const san::CommandView&) {
                       stage.faults.later(0s, [&] { stage.faults.crash(life); });
                       return refusal;
                     });
  CheckedSnapshots snapshots(stage.referee);
  require(!stage.cluster.run(snapshots.take(stage.life(1), file, "first")), "progress",
          "the host did not crash");
  destroy(stage.referee, {stage.cluster.geometry().lease(file.id().index).value, 1}, Harm::noise);
  stage.wait_for_recovery(stage.life(1));
  stage.must(stage.cluster.volume(0).mend());
  stage.finish();
}

}  // namespace
}  // namespace atsfs::sim::mending
