// Paths that random faults reach too seldom to be relied on. ../rare_paths/ says which is whose.
#include "tests/simulation/scenarios.h"
#include "tests/simulation/stage.h"

namespace atsfs::sim {
namespace {

using enum san::Effect;

SCENARIO(a_heartbeat_that_lands_first_ends_the_takeover) {
  Stage stage(small_cluster(seed, 2));
  Life& suspect = stage.life(0);
  CheckedFile& image = stage.create(0, "image");
  const Geometry& geometry = stage.cluster.geometry();
  stage.faults.pause(suspect, 10 * stage.window());
  stage.tripwire.arm([&](Life&, auto& command) { return fences_a_peer(command, geometry); }, 0,
                     [&](Life& recoverer, const san::CommandView& command) {
                       stage.faults.later(0s, [&] { suspect.runtime().resume(); });
                       return stage.faults.hold(recoverer, command.id, hold_in_fabric, 100ms);
                     });
  stage.wait_until([&] { return !stage.tripwire.is_armed(); }, "the takeover begins");
  stage.cluster.run_for(stage.window());
  require(!suspect.fate.deposed.has_come(), "P8", "a host was taken over after it had come back");
  stage.populate(image, 0, 1);
  stage.finish();
}

SCENARIO(a_host_writes_over_its_damaged_slot) {
  Stage stage(small_cluster(seed, 2));
  CheckedFile& image = stage.create(0, "image");
  const Sector slot = stage.cluster.geometry().slot(stage.life(0).volume().incarnation().slot);
  stage.cluster.array().poke(slot, Bytes(sector_bytes, 0xEE));
  stage.cluster.run_for(2 * stage.window());
  stage.populate(image, 0, 1);
  stage.finish();
}

// The preemption of the path removes its key, but the reply is lost while the abort still runs.
SCENARIO(a_path_whose_preemption_is_in_doubt_is_reset) {
  using enum san::Operation;
  ClusterOptions options = small_cluster(seed, 2);
  options.paths = 3;
  options.format.stale_window = 15s;
  Stage stage(options);
  Life& life = stage.life(0);
  CheckedFile& image = stage.create(0, "image");
  stage.populate(image, 0, 1);
  stage.faults.hinder(life, {hold_inside, {.operations = {write}}, 10s, 1});
  const std::optional<Status>& written = stage.begin(image.write(0, page_bytes));
  stage.wait_until([&] { return !stage.cluster.array().held().empty(); }, "the write is held");
  const uint16_t portal = stage.cluster.array().held().front().nexus.portal;
  stage.faults.hinder(life, {lose_reply, {.operations = {reserve_out}}, 10s, 1});
  stage.faults.hinder(life, {cut_off, {.portal = portal}, 10s});
  stage.wait_until([&] { return written.has_value(); }, "the write has been sent again");
  stage.populate(image, 0, 1);
  stage.finish();
}

SCENARIO(blocks_are_zeroed_although_write_same_is_rejected) {
  ClusterOptions options = small_cluster(seed, 2);
  options.array.unmap_zeroes = false;
  options.array.write_same = san::WriteSame::none;
  Stage stage(options);
  CheckedFile& image = stage.create(0, "image");
  stage.populate(image, 0, 60);
  stage.close(image);
  stage.must(stage.client(0).unlink(in_root("image")));
  stage.finish();
}

}  // namespace
}  // namespace atsfs::sim
