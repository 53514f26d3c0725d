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

// This one breaks P11: see docs/known-issues.md.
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

}  // namespace
}  // namespace atsfs::sim::mending
