// What a bad page of slots must not cost. journal/damaged-slots.md has the table of cases.
#include "tests/simulation/scenarios.h"
#include "tests/simulation/scenarios/mending_site.h"
#include "tests/simulation/users/guest.h"

namespace atsfs::sim::mending {
namespace {

using san::Operation;

san::SectorRange first_slots(Stage& stage) {
  return {stage.cluster.geometry().slot({0}).value, page_sectors};
}

void blind(Stage& stage, const char* host, Duration duration) {
  stage.faults.fail_commands(
      {san::Effect::medium_error,
       {host, {}, {Operation::read, Operation::compare_and_write}, first_slots(stage)},
       duration});
}

bool zeroes_the_slots(Stage& stage, const san::CommandView& command) {
  return (command.operation == Operation::write_same || command.operation == Operation::write) &&
         command.ranges.front().overlaps(first_slots(stage));
}

SCENARIO(a_guest_outlives_a_restart_beside_its_destroyed_slot) {
  Stage stage(with_menders(seed));
  Guest guest(stage.referee, stage.life(0));
  stage.must(guest.attach(stage.client(0), in_root("image"), Access::exclusive));
  stage.populate(guest.disk(0), 0, 2);
  stage.cluster.run_for(2s);
  stage.must(guest.disk(0).write(4 * block_bytes, page_bytes));
  stage.faults.crash(stage.life(0));
  destroy(stage.referee, first_slots(stage), all_harms[seed % 3]);
  stage.mount(0);
  stage.must(stage.cluster.volume(0).outwait_earlier_lives());
  const auto refusal = stage.cluster.run(guest.wake(stage.life(0)));
  if (refusal) report_broken("resume", "a guest was refused: " + refusal->error.message);
  stage.must(guest.disk(0).verify());
  stage.cluster.run(guest.end());
  stage.finish({});
}

// Host 0 does not read the slots between the locker's end and the damage.
SCENARIO(a_destroyed_slot_keeps_no_lock_of_an_ended_host) {
  Site site(seed);
  CheckedFile& file = site.open(0, "locked");
  site.faults.crash(site.life(2));
  site.faults.pause(site.life(0), site.window() / 4);
  site.mount(2);
  require(site.life(0).runtime().is_paused(), "progress", "the restart was slow");
  site.strike(site.geometry.slot({0}), seed % 2 == 0 ? Harm::noise : Harm::zeros);
  site.cluster.run_for(site.window() / 4);
  require(site.must(site.lock(0, file.handle(), std::make_shared<ByteLocks>())), "lock release",
          "a lock was refused that nobody held");
  site.await_mending();
  site.finish();
}

// The second mending knows nothing of the first, nor of the life in between, but for its lease.
SCENARIO(a_life_between_two_losses_of_the_slots_ends_too) {
  Stage stage(with_menders(seed));
  stage.close(stage.create(0, "image"));
  for (const int loss : {0, 1}) {
    for (const size_t host : {0, 1, 2}) {
      if (stage.life(host).is_serving()) stage.faults.crash(stage.life(host));
    }
    destroy(stage.referee, first_slots(stage), all_harms[seed % 3]);
    stage.mount(0);
    stage.wait_for_recovery(stage.life(1));
    stage.mount(1 + loss);
    stage.must(stage.open(1 + loss, "image").set_access(Access::exclusive), "P5");
  }
  stage.finish();
}

// The mender dies before it has taken over the hosts that nobody remembers.
SCENARIO(a_slot_of_an_unknown_host_keeps_nobody_from_mending_the_superblock) {
  Site site(seed);
  for (const size_t host : {0, 1, 2}) site.faults.crash(site.life(host));
  site.strike(site.geometry.slot({0}), all_harms[seed % 3]);
  site.tripwire.arm(
      [&](Life&, const san::CommandView&) { return is_mended(site.cluster, site.page); }, 0,
      [&](Life& life, const san::CommandView&) {
        site.faults.later(0s, [&] { site.faults.crash(life); });
        return san::Treatment{};
      });
  site.cluster.start(0);
  site.wait_until([&] { return site.life(0).is_over(); }, "the slots are mended");
  site.strike(superblock_address, all_harms[seed % 3]);
  site.mount(0);
  site.await_mending();
  site.finish();
}

SCENARIO(one_hosts_long_read_error_costs_a_paused_neighbour_nothing) {
  ClusterOptions options = with_menders(seed);
  options.format.grace = 3s;
  options.format.stale_window = 60s;
  Stage stage(options);
  stage.cluster.run_for(2s);
  stage.cluster.intercept = [&](Life&, const san::CommandView& command) {
    require(!zeroes_the_slots(stage, command), "P8", "sound slots were written over");
    return san::Treatment{};
  };
  stage.faults.pause(stage.life(2), 30s);
  blind(stage, "h1", 20s);
  stage.cluster.run_for(40s);
  for (const size_t host : {0, 1, 2})
    require(stage.life(host).is_serving(), "P8", "host {} was fenced", host);
  stage.cluster.intercept = nullptr;
  stage.finish();
}

SCENARIO(zeros_that_cure_nothing_are_not_sent_again_at_once) {
  Stage stage(with_menders(seed));
  for (const size_t host : {0, 2})
    require(stage.cluster.unmount(host).has_value(), "progress", "an unmount failed");
  int zeroings = 0;
  stage.cluster.intercept = [&](Life&, const san::CommandView& command) {
    zeroings += zeroes_the_slots(stage, command);
    return san::Treatment{};
  };
  stage.referee.note_outage(2min);
  stage.cluster.note_damage({first_slots(stage).first});
  blind(stage, "h1", 40s);
  stage.cluster.run_for(60s);
  require(zeroings == 1, "P8", "the slots were written over {} times", zeroings);
  stage.cluster.intercept = nullptr;
  stage.finish();
}

}  // namespace
}  // namespace atsfs::sim::mending
