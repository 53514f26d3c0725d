// A path that the slot does not name yet carries heartbeats and no other change. So the heartbeat
// must never wait for a change.
#include "tests/simulation/scenarios.h"
#include "tests/simulation/stage.h"

namespace atsfs::sim {
namespace {

using enum san::Effect;

// The only path left is a new one, an unflushed write is waiting to be sent again on it, and the
// array fails the first heartbeat there after taking it.
SCENARIO(a_heartbeat_that_fails_on_a_new_path_waits_for_no_resend) {
  ClusterOptions options = small_cluster(seed, 2);
  options.paths = 2;
  options.mount_all = false;
  options.format.stale_window = 15s;
  Stage stage(options);
  san::Array& array = stage.cluster.array();
  const san::FaultId second_port = array.inject({.effect = standby, .scope = {.portal = 2}});
  for (size_t host : {0, 1}) stage.mount(host);
  Life& life = stage.life(0);
  CheckedFile& image = stage.create(0, "image");
  stage.populate(image, 0, 1);
  stage.cluster.run_for(stage.window());
  stage.must(image.write(0, page_bytes));

  const Sector slot = stage.cluster.geometry().slot(life.volume().incarnation().slot);
  stage.faults.fail_commands({fail_late,
                              {.portal = 2,
                               .operations = {san::Operation::compare_and_write},
                               .sectors = {{slot.value, 1}}},
                              1min,
                              1});
  stage.faults.hinder(life, {cut_off, {.portal = 1}, 1min});
  array.clear(second_port);
  const std::optional<Status>& synced = stage.begin(image.sync());
  stage.cluster.run_for(2 * stage.window());
  require(!life.fate.deposed.has_come() && synced && *synced, "P8",
          "a host with a working path has stopped");
  stage.finish();
}

// On any path, since a flush can be slow by itself.
SCENARIO(a_heartbeat_that_fails_waits_for_no_slow_flush) {
  Stage stage(small_cluster(seed, 2));
  Life& life = stage.life(0);
  CheckedFile& image = stage.create(0, "image");
  stage.populate(image, 0, 1);
  stage.cluster.run_for(2 * stage.window());

  const Sector slot = stage.cluster.geometry().slot(life.volume().incarnation().slot);
  stage.faults.hinder(life,
                      {hold_inside, {.operations = {san::Operation::flush}}, 3 * stage.window()});
  stage.faults.fail_commands(
      {fail_late,
       {.operations = {san::Operation::compare_and_write}, .sectors = {{slot.value, 1}}},
       1min,
       1});
  stage.cluster.run_for(3 * stage.window());
  require(!life.fate.deposed.has_come(), "P8", "one failed heartbeat has cost its host");
  stage.must(image.write(0, page_bytes));
  stage.finish();
}

}  // namespace
}  // namespace atsfs::sim
