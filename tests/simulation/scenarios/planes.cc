// Wide planes, changed directly: their checkpoints, replay, readers elsewhere, and removal.
#include "image/image.h"
#include "tests/simulation/cluster/plane_driver.h"
#include "tests/simulation/crashes/interruption.h"
#include "tests/simulation/scenarios.h"

namespace atsfs::sim {
namespace {

using enum PlaneStep::Kind;

ClusterOptions with_a_small_cache(uint64_t seed, uint64_t regions) {
  ClusterOptions options = small_cluster(seed, 3);
  options.mount.map_cache_bytes = page_bytes;
  fit_array(options, regions);
  return options;
}

// Host 0 holds a file, and has yet to play the script.
class PlanesStage : public Stage {
 public:
  PlanesStage(uint64_t seed, PlaneScript script, uint64_t regions = 16)
      : Stage(with_a_small_cache(seed, regions)), driver(cluster, 0, std::move(script)) {}

  // Host 0 comes back, and its tenure goes on.
  void restart() {
    cluster.machine(0).mount.inherited_files = {{driver.file(), cluster.volume(0).lineage()}};
    mount(0);
    cluster.machine(0).mount.inherited_files.clear();
    move_to(0);
    cluster.run(cluster.volume(0).end_adoption());
  }

  // Either copy of a header must now be able to stand in for the other.
  void move_to(size_t host) {
    driver.move_to(host);
    const RootPage& root = driver.map().root();
    for (Plane plane{1}; plane.value <= root.planes; ++plane) {
      std::array<Bytes, 2> copies{Bytes(page_bytes), Bytes(page_bytes)};
      for (int copy : {0, 1})
        cluster.array().peek(root.header_address(plane).copies[copy], copies[copy]);
      require(copies[0] == copies[1], "P1", "the copies of header {} differ", plane);
    }
    require_consistent(cluster);
  }

  Task<Status> unlink(size_t host) {
    return cluster.volume(host).unlink(root_directory, PlaneDriver::file_name);
  }

  // The calm phase requires that every block comes back.
  void end(size_t holder) {
    driver.close();
    must(unlink(holder));
    finish({});
  }

  PlaneDriver driver;
};

// False if the step lies past the end of the script.
bool crash_in_the_script(uint64_t seed, Manner manner, uint64_t step) {
  PlanesStage stage(seed, script_with_every_step());
  Interruption interruption(stage, manner);
  stage.tripwire.arm_for_step(stage.life(0), step, interruption.action());
  const auto& played = stage.begin(stage.driver.play());
  const bool struck = interruption.wait(2s);
  require(struck || (played && *played && step > 50), "progress", "the script had {} steps", step);
  stage.tripwire.disarm();
  const size_t next = struck && (step + seed) % 2 == 0 ? 1 : 0;
  if (next == 1) {
    require_consistent(stage.cluster);
    interruption.wait_for_recovery();
    stage.move_to(1);
  } else if (struck) {
    stage.restart();
  }
  // A second replay must not take the next holder's records for ones that it has seen.
  stage.must(stage.driver.play());
  stage.faults.crash(stage.life(next));
  stage.wait_for_recovery(stage.life(next));
  stage.move_to(2);
  stage.end(2);
  return struck;
}

SCENARIO(a_crash_anywhere_in_changing_planes_loses_nothing) {
  for (Manner manner : all_manners) {
    for (uint64_t step = 0; crash_in_the_script(seed, manner, step);) ++step;
  }
}

// The journal then holds only one record, whose group the header may or may not name.
SCENARIO(a_crash_anywhere_in_a_checkpoint_of_planes_leaves_equal_headers) {
  for (uint64_t step = 0;; ++step) {
    PlanesStage stage(seed,
                      {{open_with_a_block, 0, 1}, {open_with_a_block, 2'000, 1}, {checkpoint}});
    stage.must(stage.driver.play(1));
    stage.cluster.run_for(stage.window());
    Interruption interruption(stage, Manner::whole);
    stage.tripwire.arm_for_step(stage.life(0), step, interruption.action());
    stage.begin(stage.driver.play());
    if (!interruption.wait(100ms)) {
      stage.tripwire.disarm();
      return stage.end(0);
    }
    interruption.wait_for_recovery();
    stage.move_to(1);
    stage.end(1);
  }
}

SCENARIO(a_crash_anywhere_in_replaying_planes_loses_nothing) {
  for (Manner manner : all_manners) {
    for (uint64_t step = 0;; ++step) {
      PlanesStage stage(seed, script_with_every_step());
      stage.must(stage.driver.play(10));  // a plane and a group are then only in the journal
      stage.faults.crash(stage.life(0));
      Interruption interruption(stage, manner);
      interruption.arm_for_recovery(step);
      const bool struck = interruption.wait(stage.window() * 2);
      require(struck || step > 10, "progress", "a takeover had {} steps", step);
      stage.tripwire.disarm();
      stage.wait_for_recovery(stage.life(0));
      interruption.wait_for_recovery();
      const size_t survivor = stage.life(1).fate.has_slot ? 1 : 2;
      stage.move_to(survivor);
      stage.end(survivor);
      if (!struck) break;
    }
  }
}

// A peer then fills the volume, so a page that was written into a freed block would be found.
SCENARIO(a_crash_anywhere_in_removing_a_file_with_planes_frees_every_block) {
  for (Manner manner : all_manners) {
    for (uint64_t step = 0;; ++step) {
      PlanesStage stage(seed, script_with_every_step(), 8);
      stage.must(stage.driver.play(11));
      stage.driver.close();
      stage.must(stage.unlink(0));
      Interruption interruption(stage, manner);
      stage.tripwire.arm_for_step(stage.life(0), step, interruption.action());
      const bool struck = interruption.wait(stage.window());
      require(struck || step > 20, "progress", "a removal had {} steps", step);
      stage.tripwire.disarm();
      interruption.wait_for_recovery();
      stage.finish();
      if (!struck) break;
    }
  }
}

SCENARIO(a_reader_with_no_lease_follows_changing_planes) {
  PlanesStage stage(seed, random_script(seed, 1500), 32);
  const std::unique_ptr<Handle> reader =
      stage.must(stage.cluster.volume(1).open(stage.driver.file()));
  for (size_t end = 3; end < 1510; end += 3) {
    const auto& played = stage.begin(stage.driver.play(end));
    while (!played) stage.must(stage.driver.verify_without_a_lease(*reader));
    require(played->has_value(), "progress", "a step failed");
    if (end % 300 == 0) require_consistent(stage.cluster);
  }
  require(stage.driver.views_verified() > 1000, "progress", "few views lasted");
  stage.must(reader->close());
  stage.faults.crash(stage.life(0));
  stage.wait_for_recovery(stage.life(0));
  stage.move_to(1);
  stage.end(1);
}

// The cache has room for only some of the leaves that one request needs.
SCENARIO(a_mebibyte_has_at_most_250_wide_versions) {
  PlaneScript script;
  for (uint32_t epoch = 1; epoch <= max_planes; ++epoch) {
    for (uint32_t mebibyte = 0; mebibyte < 20; ++mebibyte) {
      script.push_back({open_as_zeros, mebibyte, epoch, {epoch, epoch + 1}});
    }
  }
  const size_t that_fit = script.size();
  script.push_back({open_with_a_block, 0, max_planes + 1});
  PlanesStage stage(seed, script, 140);
  stage.must(stage.driver.play(that_fit));
  require(failed_with(stage.cluster.run(stage.driver.play()), Code::no_space), "P7",
          "a version was not refused with every plane in use");
  stage.driver.close();
  stage.move_to(1);
  stage.end(1);
}

SCENARIO(a_version_that_has_changed_is_not_dropped) {
  PlanesStage stage(seed,
                    {{open_as_zeros, 0, 1, {0, 1}}, {give_a_block, 0, 1}, {own, 0, 1, {1, 2}}});
  stage.must(stage.driver.play(1));
  JournalledMap& map = stage.driver.map();
  const Version garbage = map.loaded_versions({}).at(0);
  stage.must(stage.driver.play());
  stage.must(map.prepare_step(LogicalBlock{}));
  require(!map.drop({}, garbage), "P1", "an answered write was dropped");
  stage.end(0);
}

}  // namespace
}  // namespace atsfs::sim
