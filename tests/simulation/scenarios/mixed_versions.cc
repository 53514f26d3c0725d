// Trap 18: hosts of two versions, and the feature that the newer one adds.
#include "tests/simulation/cluster/feature_watcher.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/stage.h"

namespace atsfs::sim {
namespace {

constexpr Features added = Features::of(Feature::for_tests);

// Every machine has the old version, and none has mounted.
ClusterOptions before_the_upgrade(uint64_t seed, size_t hosts) {
  ClusterOptions options = small_cluster(seed, hosts);
  options.mount_all = false;
  options.format.features = options.mount.known_features = older_features;
  return options;
}

void mount_new(Stage& stage, size_t host) {
  stage.cluster.machine(host).mount.known_features = newer_features;
  stage.mount(host);
}

Task<Status> upgrade(Life& life) {
  CO_TRY(co_await life.volume().switch_on({}));
  co_return ok();
}

bool is_on(Stage& stage) { return features_on(stage.cluster.array()) == newer_features; }

void finish_upgraded(Stage& stage) {
  for (size_t host = 0; host < stage.cluster.hosts(); ++host) {
    stage.cluster.machine(host).mount.known_features = newer_features;
  }
  stage.finish({});
}

SCENARIO(hosts_are_upgraded_one_at_a_time) {
  Stage stage(before_the_upgrade(seed, 3));
  mount_new(stage, 0);
  for (size_t host : {1, 2}) stage.mount(host);
  for (size_t host : {1, 2}) {
    stage.populate(stage.create(host, fmt::format("image{}", host)), 0, 3);
    const Status refused = stage.cluster.run(upgrade(stage.life(0)));
    stage.cluster.run_for(stage.window());
    require(failed_with(refused, Code::busy) && refused.error().message.contains("h2 (atsfs"),
            "format", "the upgrade did not name the old host");
    stage.faults.crash(stage.life(host));
    require(!stage.cluster.run(upgrade(stage.life(0))), "format",
            "it did not wait for a dead host");
    stage.wait_for_recovery(stage.life(host));
    mount_new(stage, host);
  }
  require(stage.must(stage.life(1).volume().switch_on({})) == added, "format", "nothing went on");
  for (size_t host : {0, 1, 2}) {
    require(stage.life(host).volume().features() == newer_features, "format", "h{} has not heard",
            host);
  }
  stage.must(stage.life(2).unmount());
  stage.cluster.machine(2).mount.known_features = older_features;
  require(failed_with(stage.cluster.mount(2), Code::unsupported), "format", "an old host mounted");
  finish_upgraded(stage);
}

// Holds one host's command number `step` in the fabric, counting reads too.
void hold_command(Stage& stage, size_t host, uint64_t step, Duration duration) {
  const Geometry& geometry = stage.cluster.geometry();
  auto is_in_the_race = [&, host](Life& life, const san::CommandView& command) {
    return &life.machine() == &stage.cluster.machine(host) && !command.ranges.empty() &&
           command.ranges.front().first < geometry.event_table.value;
  };
  stage.tripwire.arm(is_in_the_race, step, [&, duration](Life& life, auto& command) {
    return stage.faults.hold(life, command.id, san::Effect::hold_in_fabric, duration);
  });
}

// Each in turn stops at each of its commands, while the other runs from start to end.
SCENARIO(an_old_joiner_and_an_upgrade_never_both_win) {
  int joins = 0, upgrades = 0;
  for (size_t stopped : {0, 1}) {
    for (uint64_t step = 0; step < 10; ++step) {
      Stage stage(before_the_upgrade(seed, 2));
      mount_new(stage, 0);
      stage.cluster.run_for(stage.window() / 16);  // between two heartbeats
      hold_command(stage, stopped, step, 50ms);
      for (size_t host : {stopped, 1 - stopped}) {
        host == 0 ? void(stage.begin(upgrade(stage.life(0)))) : void(stage.cluster.start(1));
        stage.cluster.run_for(20ms);
      }
      stage.cluster.run_for(stage.window());
      require(is_on(stage) != stage.life(1).is_serving(), "format", "both or neither won");
      ++(is_on(stage) ? upgrades : joins);
      finish_upgraded(stage);
    }
  }
  require(joins > 2 && upgrades > 2, "progress", "the race always went one way");
}

SCENARIO(an_upgrade_that_dies_at_any_step_holds_nobody_up) {
  for (uint64_t step = 0; step < 8; ++step) {
    ClusterOptions options = before_the_upgrade(seed, 3);
    options.array.force_unit_access = step % 2 == seed % 2;
    Stage stage(options);
    for (size_t host : {0, 1}) mount_new(stage, host);
    stage.cluster.run_for(stage.window() / 16);
    hold_command(stage, 0, step, 5ms);
    stage.begin(upgrade(stage.life(0)));
    stage.wait_until([&] { return !stage.tripwire.is_armed(); }, "the step is reached");
    stage.faults.crash(stage.life(0));
    stage.wait_for_recovery(stage.life(0));

    require(stage.cluster.mount(2).has_value() != is_on(stage), "format",
            "an old host must mount exactly while the feature is off");
    if (stage.life(2).is_serving()) stage.must(stage.life(2).unmount());
    stage.must(upgrade(stage.life(1)));
    require(is_on(stage), "format", "the next upgrade did not finish the job");
    finish_upgraded(stage);
  }
}

// With no FUA, a peer can read the commit before the flush that makes it last.
SCENARIO(a_feature_is_not_used_before_it_is_durably_on) {
  ClusterOptions options = before_the_upgrade(seed, 2);
  options.array.force_unit_access = false;
  Stage stage(options);
  for (size_t host : {0, 1}) mount_new(stage, host);
  auto reads_superblock = [&](Life& life, const san::CommandView& command) {
    return &life == &stage.life(1) && !command.ranges.empty() && command.ranges.front().first == 0;
  };
  stage.tripwire.arm(reads_superblock, 0, [&](Life& life, auto& command) {
    return stage.faults.hold(life, command.id, san::Effect::hold_in_fabric, 20ms);
  });
  stage.wait_until([&] { return !stage.tripwire.is_armed(); }, "the peer's read is on its way");
  stage.begin(upgrade(stage.life(0)));
  while (!is_on(stage)) stage.cluster.run_for(1us);
  stage.faults.crash(stage.life(0));
  stage.cluster.run_for(30ms);
  stage.faults.power_cut({san::PowerCut::Loss::everything});
  require(is_on(stage) || stage.life(1).volume().features() == older_features, "format",
          "a host uses a feature that the power cut switched off");
  finish_upgraded(stage);
}

}  // namespace
}  // namespace atsfs::sim
