// Hosts that are well must not lose their place (P8), and one that has lost it must soon know (P3).
#include "tests/simulation/scenarios.h"
#include "tests/simulation/stage.h"

namespace atsfs::sim {
namespace {

using enum san::Effect;

// The array ends commands in silence, so a host learns of a reset only from its next probe. Here
// each reset catches the probe that followed the last one.
SCENARIO(a_storm_of_resets_evicts_nobody) {
  ClusterOptions options = small_cluster(seed, 2);
  options.array.silent_aborts = true;
  Stage stage(options);
  Life& victim = stage.life(0);
  Device& resetter = stage.cluster.open_device("resetter");
  stage.must(resetter.register_key(make_key(KeyKind::observer, seed << 8)));

  bool is_caught = false;
  stage.cluster.intercept = [&](Life& life, const san::CommandView& command) {
    if (&life != &victim || command.operation != san::Operation::compare_and_write) {
      return san::Treatment{};
    }
    is_caught = true;
    return san::Treatment{hold_inside};
  };
  for (int resets = 0; resets < 8 && victim.is_serving(); ++resets) {
    stage.wait_until([&] { return is_caught || !victim.is_serving(); }, "a heartbeat is caught");
    stage.cluster.run_for(1ms);
    is_caught = false;
    stage.referee.note_all_stalled(1s);
    stage.must(resetter.reset());
  }
  stage.cluster.intercept = nullptr;
  stage.must(resetter.unregister_key());
  stage.finish();
}

// Every host slot is held by the living or by a host that cannot be recovered yet, and every rescue
// slot by a joiner. One more joiner has a key and no slot for several windows.
SCENARIO(a_joiner_that_waits_for_a_slot_keeps_its_key) {
  constexpr size_t host_slots = 2, last = host_slots + rescue_slots;
  ClusterOptions options = small_cluster(seed, last + 1);
  options.format.max_hosts = host_slots;
  options.mount_all = false;
  fit_array(options, 16);
  Stage stage(options);
  const Geometry& geometry = stage.cluster.geometry();
  stage.mount(0);
  stage.mount(1);
  const Sector journal = geometry.journal(stage.life(1).volume().incarnation().slot, {});
  stage.faults.fail_commands({medium_error, {.sectors = {{journal.value, 2}}}});
  stage.faults.crash(stage.life(1));
  for (size_t host = host_slots; host <= last; ++host) {
    stage.cluster.start(host);
    stage.cluster.run_for(10ms);
  }
  stage.cluster.run_for(5 * stage.window());
  require(stage.life(last).is_mounting(), "P8", "a joiner lost its key while it waited");

  for (size_t host = host_slots; host < last; ++host) stage.faults.crash(stage.life(host));
  stage.must(stage.life(0).unmount());
  stage.cluster.run_for(stage.window() / 4);
  require(stage.life(last).is_serving(), "P8", "the joiner waits on, though a slot is free");
  stage.finish();
}

// With no write cache a sync needs no command, so the array cannot refuse it.
SCENARIO(an_overdue_host_answers_nothing_from_memory) {
  ClusterOptions options = small_cluster(seed, 2);
  options.array.volatile_cache = false;
  Stage stage(options);
  CheckedFile& image = stage.create(0, "image");
  stage.populate(image, 0, 1);
  stage.faults.stall(stage.life(0), hold_in_fabric, 3 * stage.window());
  stage.wait_for_recovery(stage.life(0));
  require(failed_with(stage.cluster.run(image.sync()), Code::fenced), "P3",
          "a host that was taken over in a stall still answers");
  stage.finish();
}

// None of these requests needs a command, so only the heartbeat can tell the host of its eviction.
SCENARIO(an_evicted_host_answers_from_memory_for_a_heartbeat_at_most) {
  ClusterOptions options = small_cluster(seed, 2);
  options.array.volatile_cache = false;
  Stage stage(options);
  CheckedFile& image = stage.create(0, "image");
  stage.must(image.truncate(2 * block_bytes));
  stage.cluster.run_for(stage.window() + Duration(stage.cluster.world().random() % 1'000'000'000));
  stage.must(stage.client(1).evict(stage.life(0)));
  stage.cluster.run_for(stage.window() / 8);

  auto is_refused = [&](Task<Status> request) {
    return failed_with(stage.cluster.run(std::move(request)), Code::fenced);
  };
  require(is_refused(image.read(0, KiB)) && is_refused(image.truncate(2 * block_bytes)) &&
              is_refused(image.zero(0, block_bytes, ZeroMode::punch, true)) &&
              is_refused(image.sync()),
          "P3", "an evicted host still answers");
  stage.finish();
}

}  // namespace
}  // namespace atsfs::sim
