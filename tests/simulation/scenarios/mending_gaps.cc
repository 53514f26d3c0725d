// What a mending must not get wrong although its usual evidence is missing.
#include "layout/former_hosts.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/scenarios/mending_site.h"
#include "tests/simulation/scenarios/snapshot_stage.h"

namespace atsfs::sim::mending {
namespace {

SCENARIO(df_is_right_or_unknown_beside_destroyed_slots_and_regions) {
  Site site(seed);
  const uint64_t used = site.cluster.volume(0).space_usage().used_bytes;
  const Sector region = site.region_of(*site.ours);
  site.close(*site.ours);
  require(site.cluster.unmount(0).has_value(), "progress", "an unmount failed");
  for (const size_t host : {1, 2}) site.faults.crash(site.life(host));
  site.strike(site.geometry.slot({0}), all_harms[seed % 3]);
  site.strike(region, all_harms[seed % 3]);
  site.mount(0);
  for (int looks = 0; looks < 600; ++looks, site.cluster.run_for(100ms)) {
    const SpaceUsage said = site.cluster.volume(0).space_usage();
    require(!said.is_use_known || said.used_bytes == used, "P10", "df says {} MiB for {}",
            said.used_bytes / MiB, used / MiB);
  }
  require(site.cluster.volume(0).space_usage().is_use_known, "progress", "df still fails");
  site.finish();
}

// No host has a claim there, so only the search for space meets the damage.
SCENARIO(a_write_waits_for_the_free_blocks_of_destroyed_regions) {
  Stage stage(with_menders(seed));
  for (const size_t host : {0, 1, 2})
    require(stage.cluster.unmount(host).has_value(), "progress", "an unmount failed");
  const Sector page = mend::page_of(stage.cluster.geometry().region({page_sectors}));
  destroy(stage.referee, {page.value, page_sectors}, all_harms[seed % 3]);
  stage.mount(0);
  stage.referee.note_scarcity();
  CheckedFile& file = stage.create(0, "large");
  Status status;
  for (uint64_t block = 0; status; ++block)
    status = stage.cluster.run(file.write(block * block_bytes, page_bytes));
  require(failed_with(status, Code::no_space) && is_mended(stage.cluster, page), "P7",
          "with free blocks in destroyed regions, a write got: {}", status.error().message);
  stage.finish();
}

// Its mender dies too, so nobody remembers that the slots were not counted.
SCENARIO(df_is_right_or_unknown_on_a_host_that_mounts_between_two_mendings) {
  Site site(seed);
  const uint64_t used = site.cluster.volume(0).space_usage().used_bytes;
  const Sector region = site.region_of(*site.ours);
  site.close(*site.ours);
  require(site.cluster.unmount(0).has_value(), "progress", "an unmount failed");
  for (const size_t host : {1, 2}) site.faults.crash(site.life(host));
  site.strike(site.geometry.slot({0}), all_harms[seed % 3]);
  site.faults.fail_commands(
      {san::Effect::medium_error,
       {{}, {}, {san::Operation::read}, {{round_down(region.value, page_sectors), page_sectors}}},
       1h});
  site.mount(0);
  site.cluster.run_for(1min);
  site.faults.crash(site.life(0));
  site.mount(1);
  for (int looks = 0; looks < 600; ++looks, site.cluster.run_for(100ms)) {
    if (looks == 100) site.faults.heal();
    const SpaceUsage said = site.cluster.volume(1).space_usage();
    require(!said.is_use_known || said.used_bytes == used, "P10", "df says {} MiB for {}",
            said.used_bytes / MiB, used / MiB);
  }
  require(site.cluster.volume(1).space_usage().is_use_known, "progress", "df still fails");
  site.finish();
}

SCENARIO(a_handoff_by_a_host_that_does_not_mend_outlasts_that_host_and_the_lease) {
  Site site(seed);
  const FileId file = site.ours->id();
  site.close(*site.ours);
  require(site.cluster.unmount(0).has_value(), "progress", "an unmount failed");
  site.cluster.machine(0).mount.mends = false;
  site.mount(0);
  site.must(site.client(0).handoff(file, "h1", HandoffMode::name_only));
  site.faults.crash(site.life(0));
  site.strike(site.geometry.lease(file.index), all_harms[seed % 3]);
  site.require_refusal(2, "ours");
  site.must(site.open(1, "ours").set_access(Access::exclusive));
  site.cluster.machine(0).mount.mends = true;
  site.finish();
}

// Host 1 changes a leaf, and dies. Its lease is destroyed. The first checkpoint of that map, its
// own or else its recoverer's, can write no leaf.
void lose_the_lease_beside_a_failed_checkpoint(uint64_t seed, bool is_the_writers) {
  Site site(seed);
  site.populate(*site.theirs, direct_entries + 1, 1);
  int refused = 0;
  site.referee.note_failing_commands();
  site.cluster.intercept = [&](Life&, const san::CommandView& command) {
    if (!writes_a(LeafPage::magic, command)) return san::Treatment{};
    ++refused;
    return refusal;
  };
  auto await_the_failure = [&] {
    site.wait_until([&] { return refused > 0; }, "a leaf is written");
    site.cluster.run_for(100ms);
  };
  if (is_the_writers) await_the_failure();
  site.faults.crash(site.life(1));
  destroy(site.referee, {site.geometry.lease(site.theirs->id().index).value, 1}, Harm::noise);
  if (!is_the_writers) await_the_failure();
  site.cluster.intercept = nullptr;
  site.cluster.run_for(2min);
  require(site.life(1).fate.recovered.has_come(), "P5", "the writer is not taken over");
  site.must(site.open(0, "theirs").verify());
  site.finish();
}

SCENARIO(a_replay_with_no_lease_goes_on_after_it_was_cut_short) {
  lose_the_lease_beside_a_failed_checkpoint(seed, false);
}

// This one breaks P5: see docs/known-issues.md.
SCENARIO(a_writer_that_dies_in_a_checkpoint_is_taken_over_with_no_lease) {
  lose_the_lease_beside_a_failed_checkpoint(seed, true);
}

// Three hosts share two slots. The first is taken over, and stays away.
class Absence : public Stage {
 public:
  explicit Absence(uint64_t seed) : Stage(two_slots(seed)) {
    mount(0);
    mount(1);
    end_life_of(0);
  }

  void end_life_of(size_t host) {
    faults.crash(life(host));
    wait_for_recovery(life(host));
  }

  bool is_remembered() {
    for (uint64_t index = 0; index < former_hosts; ++index) {
      SectorBytes bytes;
      cluster.array().peek(former_host_table + index, bytes);
      if (slot_in(bytes).name == "h0") return true;
    }
    return false;
  }

 private:
  static ClusterOptions two_slots(uint64_t seed) {
    ClusterOptions options = with_menders(seed);
    options.format.max_hosts = 2;
    options.mount_all = false;
    fit_array(options, 32);
    return options;
  }
};

// Only that record keeps the snapshots under its guests' overlays.
SCENARIO(an_absent_host_is_remembered_however_often_others_are_taken_over) {
  Absence stage(seed);
  for (int takeovers = 0; takeovers < 400; ++takeovers) {
    stage.mount(2);
    require(stage.is_remembered(), "P11", "it was forgotten after {} takeovers", takeovers);
    stage.end_life_of(2);
  }
  stage.finish();
}

SCENARIO(an_absent_host_is_remembered_however_many_are_absent) {
  Absence stage(seed);
  for (int absent = 0; absent < 400; ++absent) {
    stage.cluster.machine(2).mount.host_name = fmt::format("spare{}", absent);
    stage.mount(2);
    require(stage.is_remembered(), "P11", "it was forgotten beside {} others", absent);
    stage.end_life_of(2);
  }
  stage.finish();
}

SCENARIO(a_mount_is_refused_before_an_absent_host_loses_its_snapshot) {
  Absence stage(seed);
  CheckedFile& made = stage.create(1, "base");
  stage.close(made);
  auto locks_a_snapshot = [&](size_t host, bool alone) {
    CheckedFile& file = stage.open(host, "base");
    const auto locks =
        stage.cluster.volume(host).locks(file.handle(), std::make_shared<ByteLocks>());
    const bool is_granted =
        stage.must(locks->try_lock(file.handle(), {snapshot_byte(1), alone, {1}, {1}}));
    if (!alone) stage.end_life_of(host);
    return is_granted;
  };
  int absent = 0;
  for (; absent < 60; ++absent) {
    stage.cluster.machine(2).mount.host_name = fmt::format("spare{}", absent);
    const Status mounted = stage.cluster.mount(2);
    if (failed_with(mounted, Code::no_space)) break;
    require(mounted && locks_a_snapshot(2, false), "progress", "spare {} has no snapshot", absent);
  }
  for (int each = 0; each < absent; ++each) {
    require(each == 0 || !locks_a_snapshot(1, true), "P11", "the snapshot of spare {} is free",
            each);
    const Status forgotten =
        stage.cluster.run(stage.cluster.volume(1).forget(fmt::format("spare{}", each)));
    require(forgotten.has_value(), "P11", "the volume has lost spare {}", each);
  }
  require(absent >= 50, "progress", "only {} hosts could be absent", absent);
  stage.mount(2);
  stage.finish();
}

}  // namespace
}  // namespace atsfs::sim::mending
