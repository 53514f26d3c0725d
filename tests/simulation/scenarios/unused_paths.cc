// Which takeovers reset the LUN: those that cannot otherwise know that the victim has drained.
#include "tests/simulation/scenarios.h"
#include "tests/simulation/stage.h"

namespace atsfs::sim {
namespace {

using enum san::Effect;

ClusterOptions two_paths(uint64_t seed, size_t hosts) {
  ClusterOptions options = small_cluster(seed, hosts);
  options.paths = 2;
  options.mount_all = false;
  options.array.login_wait = san::LoginWait::commands;
  options.array.key_handover = 35ms;
  options.array.vague_resets = true;
  return options;
}

uint64_t resets(Stage& stage) {
  uint64_t count = 0;
  for (const auto& [host, counters] : stage.cluster.array().counters()) {
    count += counters[size_t(san::Operation::management)].commands;
  }
  return count;
}

void take_over_without_a_reset(Stage& stage) {
  const uint64_t before = resets(stage);
  Life& victim = stage.life(0);
  stage.faults.crash(victim);
  stage.wait_for_recovery(victim);
  require(resets(stage) == before, "P9", "the takeover reset the LUN");
  stage.cluster.array().clear_faults();
  stage.finish();
}

SCENARIO(a_standby_path_is_no_reason_for_a_reset) {
  Stage stage(two_paths(seed, 2));
  stage.cluster.array().inject({.effect = standby, .scope = {.portal = 2}});
  for (size_t host : {0, 1}) stage.mount(host);
  stage.populate(stage.create(0, "image"), 0, 1);
  take_over_without_a_reset(stage);
}

SCENARIO(a_path_that_its_host_has_buried_is_no_reason_for_a_reset) {
  Stage stage(two_paths(seed, 2));
  for (size_t host : {0, 1}) stage.mount(host);
  CheckedFile& image = stage.create(0, "image");
  stage.populate(image, 0, 1);
  stage.faults.hinder(stage.life(0),
                      {hold_in_fabric, {.portal = 2, .operations = {san::Operation::write}}, 1min});
  for (int writes = 0; writes < 4; ++writes)
    stage.begin(image.write(writes * page_bytes, page_bytes));
  stage.wait_until([&] { return !stage.cluster.array().held().empty(); }, "a write is held");
  stage.faults.hinder(stage.life(0), {cut_off, {.portal = 2}, 1min});
  stage.cluster.run_for(3s);
  take_over_without_a_reset(stage);
}

}  // namespace
}  // namespace atsfs::sim
