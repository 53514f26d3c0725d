// A recoverer whose heartbeat is healthy, and whose takeover gets nowhere (P5). No host that is
// well may be lost to that if it can be helped (P8), and what was stuck must do no harm (P3).
#include "layout/pages.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/stage.h"

namespace atsfs::sim {
namespace {

using enum san::Effect;
using enum san::Operation;

// h0 has died with changes that only its journal knows. Every other host has a guest.
struct Outage {
  Outage(uint64_t seed, size_t hosts, uint16_t paths = 1)
      : Outage(options_for(seed, hosts, paths)) {}
  explicit Outage(ClusterOptions options, bool has_second_image = false) : stage(options) {
    for (size_t host = 1; host < options.hosts; ++host) {
      guests.push_back(&stage.create(host, fmt::format("guest{}", host)));
      stage.populate(*guests.back(), 0, 1);
    }
    stage.cluster.run_for(stage.window());
    CheckedFile& image = stage.create(0, "image");
    root = root_address(stage.cluster.geometry(), image.id().index).copies[0];
    if (has_second_image) stage.populate(stage.create(0, "second"), 0, 1);
    stage.populate(image, 0, 2);
    stage.faults.crash(victim);
  }

  static ClusterOptions options_for(uint64_t seed, size_t hosts, uint16_t paths) {
    ClusterOptions options = small_cluster(seed, hosts);
    options.paths = paths;
    options.format.stale_window = 8s;
    fit_array(options, 24);
    return options;
  }

  Incarnation named_recoverer() {
    SectorBytes bytes;
    const Geometry& geometry = stage.cluster.geometry();
    const Sector slot = geometry.slot(victim.volume().incarnation().slot);
    stage.cluster.array().peek(slot, bytes);
    return decode<SlotRecord>(bytes, geometry, slot).value().record.recoverer;
  }

  // Calls `action` just after step 1.
  void on_first_step(std::function<void(Life& recoverer)> action) {
    stage.wait_until([&] { return victim.fate.deposed.has_come(); }, "the takeover begins");
    for (Life& life : stage.cluster.lives()) {
      if (life.volume().incarnation() == named_recoverer()) first_recoverer = &life;
    }
    action(*first_recoverer);
  }

  // From the first step on, only so many of the recoverer's flushes ever end.
  void stick_flushes_after(uint64_t good_ones) {
    on_first_step([&](Life& recoverer) {
      stage.faults.hinder(recoverer, {hold_in_fabric, {.operations = {flush}}, 1h, {}, good_ones});
    });
  }

  void require_recovery_in_time() {
    const Duration deadline =
        victim.fate.ended.time + reclaim_limit(stage.cluster.options().format);
    require(stage.cluster.world().run_until([&] { return victim.fate.recovered.has_come(); },
                                            deadline - stage.cluster.world().elapsed()),
            "P5", "the dead host was not recovered in time");
  }

  void require_losses_of_at_most(ptrdiff_t hosts) {
    const auto lost = std::ranges::count_if(stage.cluster.lives(), [&](Life& life) {
      return &life != &victim && (life.fate.deposed.has_come() || !life.is_serving());
    });
    require(lost <= hosts, "P8", "one takeover has cost {} more hosts", lost);
  }

  // The heir changes the map that the replay wrote, so a late write of that would show.
  void go_on_and_finish() {
    size_t heir = 1;
    auto is_unfit = [&](Life& life) {
      return &life == first_recoverer || life.fate.deposed.has_come();
    };
    while (heir + 1 < stage.cluster.hosts() && is_unfit(stage.life(heir))) ++heir;
    CheckedFile& image = stage.open(heir, "image");
    stage.populate(image, 2, 2);
    stage.close(image);
    stage.populate(*guests[heir - 1], 0, 2);
    stage.finish({});
  }

  Stage stage;
  Life& victim = stage.life(0);
  std::vector<CheckedFile*> guests;
  Sector root;
  Life* first_recoverer = nullptr;
};

// False once the takeover has fewer commands than that.
bool stick_one_command(uint64_t seed, size_t hosts, uint64_t skip, san::Effect place) {
  Outage outage(seed, hosts, 1 + skip % 2);
  Stage& stage = outage.stage;
  stage.tripwire.arm_for_takeover(skip, [&](Life& life, const san::CommandView& command) {
    return stage.faults.hold(life, command.id, place, 1h);
  });
  outage.require_recovery_in_time();
  const bool was_stuck = !stage.tripwire.is_armed();
  stage.tripwire.disarm();
  // A command that the takeover did not wait for is not this scenario's concern.
  if (stage.cluster.world().elapsed() < outage.victim.fate.deposed.time + 5s) stage.faults.heal();
  stage.cluster.run_for(5s);
  outage.require_losses_of_at_most(0);
  outage.go_on_and_finish();
  return was_stuck;
}

SCENARIO(any_one_command_of_a_takeover_may_be_stuck) {
  for (size_t hosts : {2, 3}) {
    for (san::Effect place : {hold_in_fabric, hold_inside, hold_reply}) {
      uint64_t skip = 0;
      while (stick_one_command(seed, hosts, skip, place)) ++skip;
      require(skip >= 12, "progress", "a takeover had only {} commands", skip);
    }
  }
}

// It is the first command of the new session, or a later one by which that is brought up.
SCENARIO(a_command_that_brings_the_only_path_up_may_be_stuck) {
  Stage stage(Outage::options_for(seed, 2, 1));
  Life& host = stage.life(0);
  for (const san::Operation stuck : {other, reserve_in, read}) {
    stage.tripwire.arm(
        [&host, stuck, has_begun = false](Life& life, const san::CommandView& command) mutable {
          has_begun |= &life == &host && command.operation == other;
          return &life == &host && has_begun && command.operation == stuck;
        },
        0, [](Life&, const san::CommandView&) { return san::Treatment{hold_in_fabric}; });
    stage.faults.drop_connections(host, 1);
    stage.cluster.run_for(20s);
    require(!stage.tripwire.is_armed(), "progress", "no path was brought up again");
    require(host.is_serving(), "P8", "one stuck command has cost a host");
  }
  stage.finish({});
}

SCENARIO(the_only_survivor_gets_past_a_stuck_write) {
  Outage outage(seed, 2);
  outage.on_first_step([&](Life& recoverer) {
    outage.stage.faults.hinder(
        recoverer,
        {hold_in_fabric, {.operations = {write}, .sectors = {{outage.root.value, 1}}}, 1h, 1});
  });
  outage.require_recovery_in_time();
  outage.require_losses_of_at_most(0);
  outage.go_on_and_finish();
}

// The replay's flush waits for it, so it is the flush that seems overdue.
SCENARIO(the_only_survivor_gets_past_a_stuck_resend) {
  Outage outage(seed, 2);
  Stage& stage = outage.stage;
  outage.on_first_step([&](Life& recoverer) {
    const auto hold =
        stage.cluster.array().inject({hold_in_fabric, {.operations = {reserve_out, flush}}});
    stage.must(outage.guests[0]->write(0, page_bytes));
    stage.faults.hinder(recoverer, {hold_in_fabric, {.operations = {write}}, 1h, 1});
    stage.faults.drop_connections(recoverer, 1);
    stage.cluster.array().clear(hold);
  });
  outage.require_recovery_in_time();
  outage.require_losses_of_at_most(0);
  outage.go_on_and_finish();
}

SCENARIO(a_recoverer_whose_writes_all_stick_yields_and_lives) {
  Outage outage(seed, 3);
  outage.on_first_step([&](Life& recoverer) {
    outage.stage.faults.hinder(
        recoverer,
        {hold_in_fabric, {.operations = {write}, .sectors = {{outage.root.value, 1}}}, 1h});
  });
  outage.require_recovery_in_time();
  outage.require_losses_of_at_most(0);
  outage.go_on_and_finish();
}

// Before it has written, with one copy of the page written, and with both.
SCENARIO(a_recoverer_that_cannot_flush_yields_and_lives) {
  for (uint64_t good_flushes : {1, 0, 2}) {
    for (bool loses_the_cache : {false, true}) {
      Outage outage(seed, 3);
      Stage& stage = outage.stage;
      outage.stick_flushes_after(good_flushes);
      if (loses_the_cache) {
        stage.wait_until([&] { return !outage.named_recoverer(); }, "the job is given up");
        stage.faults.power_cut({san::PowerCut::Loss::everything});
      }
      outage.require_recovery_in_time();
      outage.require_losses_of_at_most(0);

      stage.cluster.intercept = [&](Life& life, const san::CommandView& command) {
        require(&life != outage.first_recoverer || command.operation != write, "P2",
                "a recoverer wrote to a map after it had yielded");
        return san::Treatment{};
      };
      stage.faults.drop_connections(*outage.first_recoverer, std::nullopt);
      stage.cluster.run_for(1s);
      stage.cluster.intercept = nullptr;
      outage.go_on_and_finish();
    }
  }
}

// One image's page is stuck, and whatever the recoverer writes after that is slow.
void yield_with_a_stuck_write(uint64_t seed, uint16_t paths) {
  Outage outage(Outage::options_for(seed, 3, paths), /*has_second_image=*/true);
  Stage& stage = outage.stage;
  outage.stick_flushes_after(1);
  uint64_t writes = 0;
  stage.cluster.intercept = [&](Life& life, const san::CommandView& command) {
    if (&life != outage.first_recoverer || command.operation != write || ++writes == 1) {
      return san::Treatment{};
    }
    if (writes == 2 && paths > 1) {
      stage.faults.later(1s, [&stage, &life, portal = command.nexus.portal] {
        stage.faults.hinder(life, {cut_off, {.portal = portal}, 1min});
      });
    }
    return stage.faults.hold(life, command.id, hold_in_fabric, writes == 2 ? Duration(1h) : 10s);
  };
  const Incarnation first = outage.first_recoverer->volume().incarnation();
  stage.wait_until([&] { return outage.named_recoverer() != first; }, "the job is given up");
  const auto keys = stage.cluster.array().reservations().registrations;
  for (const san::HeldCommand& held : stage.cluster.array().held()) {
    const bool may_land = std::ranges::count(keys, held.nexus, &san::Registration::nexus) > 0;
    require(held.operation != write || !may_land, "P2",
            "a recoverer yielded with a write on its way");
  }
  outage.require_recovery_in_time();
  stage.cluster.intercept = nullptr;
  require(writes == (paths > 1 ? 3 : 2), "progress", "the recoverer sent {} writes", writes);
  outage.require_losses_of_at_most(0);
  outage.go_on_and_finish();
}

// With one path a login ends that write. With two, its port goes, and the yield could go round it.
SCENARIO(a_recoverer_that_cannot_flush_yields_only_after_its_writes) {
  for (uint16_t paths : {1, 2}) yield_with_a_stuck_write(seed, paths);
}

SCENARIO(a_recoverer_that_cannot_flush_yields_although_its_guest_writes) {
  Outage outage(seed, 3);
  Stage& stage = outage.stage;
  uint64_t flushes = 0;
  outage.on_first_step([&](Life& recoverer) {
    stage.cluster.intercept = [&](Life& life, const san::CommandView& command) {
      if (&life != &recoverer || command.operation != flush) return san::Treatment{};
      return stage.faults.hold(life, command.id, hold_reply, ++flushes == 1 ? 1s : Duration(1h));
    };
  });
  stage.wait_until([&] { return flushes > 0; }, "the replay begins");
  CheckedFile& guest = *outage.guests[outage.first_recoverer == &stage.life(1) ? 0 : 1];
  const std::optional<Status>& written = stage.begin(guest.write(0, 16 * KiB));
  outage.require_recovery_in_time();
  stage.cluster.intercept = nullptr;
  outage.require_losses_of_at_most(0);
  stage.faults.heal();
  stage.wait_until([&] { return written.has_value(); }, "the guest's write has ended");
  outage.go_on_and_finish();
}

// The flush that was sent beside it has long succeeded.
SCENARIO(an_overdue_flush_that_fails_in_the_end_is_not_forgotten) {
  Outage outage(seed, 3);
  Stage& stage = outage.stage;
  outage.on_first_step([&](Life& recoverer) {
    stage.faults.hinder(recoverer, {hold_in_fabric, {.operations = {flush}}, 40s, 1, 1});
  });
  stage.cluster.run_for(39s);
  require(outage.victim.fate.recovered.has_come(), "P5", "the takeover waited for a lost flush");
  stage.faults.fail_commands(
      {medium_error, {outage.first_recoverer->machine().name, {}, {flush}}, 2s, 1});
  stage.cluster.run_for(2s);
  require(!outage.first_recoverer->is_serving(), "P1", "a failed flush was forgotten");
  stage.finish({});
}

// Nobody can write the root page. With `abort_time`, a host that tries to end its write falls
// silent.
void stick_a_sector(Outage outage, Duration abort_time, ptrdiff_t losses) {
  constexpr Duration duration = 115s;
  Stage& stage = outage.stage;
  for (size_t host = 1; host < stage.cluster.hosts(); ++host) {
    stage.faults.hinder(
        stage.life(host),
        {hold_inside, {.operations = {write}, .sectors = {{outage.root.value, 1}}}, duration});
    if (abort_time == 0s) continue;
    stage.faults.hinder(stage.life(host),
                        {.effect = slow_abort, .duration = duration, .delay = abort_time});
  }
  stage.cluster.run_for(duration - 1s);
  require(!outage.victim.fate.recovered.has_come(), "progress", "the sector was not needed");
  outage.require_losses_of_at_most(losses);
  stage.wait_for_recovery(outage.victim);
  stage.cluster.run_for(abort_time);
  outage.go_on_and_finish();
}

SCENARIO(a_stuck_sector_costs_no_host) { stick_a_sector({seed, 6}, 0s, 0); }
SCENARIO(a_stuck_sector_that_resists_aborts_costs_one_host) { stick_a_sector({seed, 6}, 15s, 1); }

SCENARIO(an_abort_that_ends_within_the_stale_window_costs_no_host) {
  ClusterOptions options = Outage::options_for(seed, 4, 1);
  options.format.stale_window = 60s;
  options.format.grace = 8s;
  stick_a_sector(Outage(options), 25s, 0);
}

// Every command of the replay takes `delay`, while heartbeats are prompt. Returns how often
// the root page was sent.
uint64_t replay_slowly(uint64_t seed, Duration delay) {
  Outage outage(seed, 3);
  Stage& stage = outage.stage;
  uint64_t root_writes = 0;
  stage.cluster.intercept = [&](Life& life, const san::CommandView& command) {
    const bool is_slow = command.operation == write || command.operation == flush;
    if (!is_slow || !outage.victim.fate.deposed.has_come()) return san::Treatment{};
    root_writes += command.operation == write && command.ranges.front().first == outage.root.value;
    return stage.faults.hold(life, command.id, hold_in_fabric, delay);
  };
  stage.wait_until([&] { return outage.victim.fate.recovered.has_come(); }, "the replay has ended");
  stage.cluster.intercept = nullptr;
  outage.require_losses_of_at_most(0);
  stage.faults.heal();
  outage.go_on_and_finish();
  return root_writes;
}

SCENARIO(a_slow_recoverer_is_left_to_finish) {
  require(replay_slowly(seed, 13s) == 1, "P8", "a recoverer that was getting on was interrupted");
}

SCENARIO(a_recoverer_that_is_slower_than_its_patience_gets_there) { replay_slowly(seed, 20s); }

// From its second flush on, so that its patience has not grown. No abort can hurry them.
void flush_slowly(uint64_t seed, Duration delay, san::Effect place) {
  Outage outage(seed, 4);
  Stage& stage = outage.stage;
  uint64_t flushes = 0;
  outage.on_first_step([&](Life& recoverer) {
    stage.faults.hinder(recoverer, {.effect = slow_abort, .duration = 1h, .delay = delay});
    stage.cluster.intercept = [&](Life& life, const san::CommandView& command) {
      if (command.operation != flush || ++flushes == 1) return san::Treatment{};
      return stage.faults.hold(life, command.id, place, delay);
    };
  });
  stage.wait_until([&] { return outage.victim.fate.recovered.has_come(); }, "the replay has ended");
  stage.cluster.intercept = nullptr;
  stage.faults.heal();
  outage.require_losses_of_at_most(0);
  outage.go_on_and_finish();
}

SCENARIO(flushes_that_turn_slow_in_a_replay_cost_no_host) {
  for (san::Effect place : {hold_inside, hold_in_fabric}) {
    for (Duration delay : {14s, 20s, 45s, 90s}) flush_slowly(seed, delay, place);
  }
}

// The first recoverer waits 30 s for a flush, the second 60 s and the third 120 s.
SCENARIO(a_job_does_not_go_round_the_hosts_of_a_slow_array) {
  Outage outage(seed, 12);
  Stage& stage = outage.stage;
  outage.on_first_step([&](Life&) {
    stage.cluster.intercept = [&](Life& life, const san::CommandView& command) {
      if (command.operation != flush) return san::Treatment{};
      return stage.faults.hold(life, command.id, hold_inside, 90s);
    };
  });
  Incarnation last;
  for (int turns = 0; !outage.victim.fate.recovered.has_come(); stage.cluster.run_for(1s)) {
    const Incarnation named = outage.named_recoverer();
    turns += named != std::exchange(last, named) && named;
    require(turns <= 3, "progress", "the job goes round");
    require(stage.cluster.world().elapsed() < outage.victim.fate.deposed.time + 10min, "progress",
            "the replay does not end");
  }
  stage.cluster.intercept = nullptr;
  stage.faults.heal();
  outage.require_losses_of_at_most(0);
  outage.go_on_and_finish();
}

SCENARIO(a_stuck_preemption_holds_up_no_takeover) {
  Outage outage(seed, 3);
  Stage& stage = outage.stage;
  stage.tripwire.arm([](Life&, auto& command) { return command.operation == reserve_out; }, 0,
                     [&](Life& life, const san::CommandView& command) {
                       return stage.faults.hold(life, command.id, hold_reply, 1h);
                     });
  outage.require_recovery_in_time();
  outage.require_losses_of_at_most(0);
  outage.go_on_and_finish();
}

SCENARIO(a_stuck_preemption_holds_up_no_unmount) {
  Outage outage(seed, 2);
  Stage& stage = outage.stage;
  outage.on_first_step([&](Life& recoverer) {
    stage.faults.hinder(recoverer, {hold_reply, {.operations = {reserve_out}}, 1h, 1});
  });
  stage.close(*outage.guests[0]);
  const std::optional<Status>& unmounted = stage.begin(stage.life(1).unmount());
  stage.cluster.run_for(40s);
  require(unmounted.has_value(), "progress",
          "an unmount waited for a preemption that was given up");
  stage.finish({});
}

SCENARIO(the_only_survivor_gets_past_a_stuck_reset) {
  Outage outage(seed, 2);
  outage.on_first_step([&](Life& recoverer) {
    // With the reply to its preemption lost, it finds the key missing.
    outage.stage.faults.hinder(recoverer, {lose_reply, {.operations = {reserve_out}}, 1s, 1});
    outage.stage.faults.hinder(recoverer, {hold_reply, {.operations = {management}}, 1h, 1});
  });
  outage.require_recovery_in_time();
  outage.require_losses_of_at_most(0);
  outage.go_on_and_finish();
}

}  // namespace
}  // namespace atsfs::sim
