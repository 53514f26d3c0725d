// Needs that are easily overlooked, and whatever could keep one from being heard.
#include "tests/simulation/scenarios.h"
#include "tests/simulation/scenarios/silence.h"
#include "tests/simulation/users/checked_locks.h"

namespace atsfs::sim {
namespace {

using enum san::Effect;

// The step lands, and the victim never learns of it.
void crash_at_step(Silence& stage, uint64_t step, const Request& request) {
  stage.shift_phase();
  stage.tripwire.arm_for_step(stage.victim, step, [&](Life& life, auto& command) {
    return stage.faults.hold(life, command.id, hold_reply, 1s);
  });
  stage.begin(request());
  stage.wait_until([&] { return !stage.tripwire.is_armed(); }, "the step is reached");
  stage.cluster.run_for(10ms);
  stage.faults.crash(stage.victim);
}

// Nothing in the victim's slot or regions shows that its end would free anything.
SCENARIO(whoever_is_short_of_space_gets_a_dead_hosts_open_orphan) {
  for (Duration asked : {5s, 40s}) {
    Silence stage(seed, 2);
    stage.referee.note_scarcity();
    stage.populate(stage.create(0, "orphan"), 0, 8);
    stage.must(stage.client(0).unlink(in_root("orphan")));
    CheckedFile& filler = stage.create(1, "filler");
    const uint64_t blocks = stage.cluster.geometry().data_blocks();
    stage.populate(filler, 0, blocks - 8);
    stage.cluster.run_for(5s);
    const Request grow = [&] { return filler.write((blocks - 8) * block_bytes, page_bytes); };
    require(failed_with(stage.cluster.run(grow()), Code::no_space), "P7", "the volume is not full");
    stage.crash();
    stage.require_served(asked, grow, 3s);  // a sweep and the freeing follow the takeover
    stage.finish({});
  }
}

// More than the volume has, and more than it has free.
SCENARIO(a_reservation_that_does_not_fit_is_no_need) {
  ClusterOptions options = with_defaults(seed, 2);
  fit_array(options, 150);
  Silence stage(options);
  stage.referee.note_scarcity();
  const uint64_t blocks = stage.cluster.geometry().data_blocks();
  CheckedFile &guest = stage.create(0, "guest"), &large = stage.create(1, "large");
  stage.must(guest.reserve(0, blocks / 3 * block_bytes, false));
  stage.shift_phase();
  stage.faults.stall(stage.victim, hold_in_fabric, 60s);
  stage.run_until(stage.grace_ends() + 1s);
  for (uint64_t wanted : {100 * blocks, blocks * 5 / 6}) {
    const Duration asked = stage.now();
    const Status reserved = stage.cluster.run(large.reserve(0, wanted * block_bytes, false));
    require(!stage.victim.fate.deposed.has_come(), "P8", "a hopeless request cost a host");
    require(failed_with(reserved, Code::no_space) && stage.now() < asked + 1s, "P7",
            "a hopeless request was not refused at once");
  }
  stage.must(guest.write(0, page_bytes), "P8");
  stage.finish({});
}

SCENARIO(a_reservation_waits_for_the_frees_that_make_it_fit) {
  ClusterOptions options = with_defaults(seed, 2);
  fit_array(options, 150);
  Silence stage(options);
  stage.referee.note_scarcity();
  const uint64_t most = stage.cluster.geometry().data_blocks() * 2 / 3 * block_bytes;
  CheckedFile &old = stage.create(0, "old"), &large = stage.create(1, "large");
  stage.must(old.reserve(0, most, false));
  stage.close(old);
  stage.cluster.run_for(2s);
  stage.must(stage.client(1).unlink(in_root("old")));
  stage.must(large.reserve(0, most, false), "P7");
  stage.finish({});
}

// As for a backing file. The reader that is well would be in the way after any takeover.
SCENARIO(a_request_that_a_live_host_refuses_too_is_no_need) {
  Silence stage(seed, 3);
  stage.close(stage.create(0, "base"));
  for (size_t host : {0, 1}) stage.must(stage.open(host, "base").set_access(Access::shared));
  auto slot_of = [&](size_t host) { return stage.cluster.volume(host).incarnation().slot; };
  Life& silent = stage.life(slot_of(0) < slot_of(1) ? 0 : 1);  // the one that is met first
  stage.faults.stall(silent, hold_in_fabric, 60s);
  stage.cluster.run_for(default_grace + 3s);
  require(failed_with(stage.cluster.run(stage.client(2).unlink(in_root("base"))), Code::busy), "P4",
          "a backing file was deleted");
  require(!silent.fate.deposed.has_come(), "P8", "a hopeless request cost a host");
  stage.finish({});
}

SCENARIO(a_lock_that_a_live_host_refuses_too_is_no_need) {
  Silence stage(seed, 3);
  stage.close(stage.create(0, "state"));
  auto try_lock = [&](size_t host, bool alone) {
    Handle& file = stage.open(host, "state").handle();
    const auto locks = stage.cluster.volume(host).locks(file, std::make_shared<ByteLocks>());
    return std::pair(stage.must(locks->try_lock(file, {every_byte, alone, {1}, {1}})), locks);
  };
  const auto silent = try_lock(0, false), live = try_lock(1, false);
  stage.faults.stall(stage.victim, hold_in_fabric, 60s);
  stage.run_until(stage.grace_ends() + 2s);
  require(silent.first && live.first && !try_lock(2, true).first, "lock exclusion",
          "shared locks did not keep out another");
  require(!stage.victim.fate.deposed.has_come(), "P8", "a hopeless request cost a host");
  stage.finish({});
}

SCENARIO(whoever_finds_the_file_table_full_needs_a_silent_host) {
  for (Duration asked : {5s, 40s}) {
    ClusterOptions options = with_defaults(seed, 2);
    options.format.max_files = 4;
    Silence stage(options);
    stage.referee.note_scarcity();
    stage.create(0, "orphan");
    stage.must(stage.client(0).unlink(in_root("orphan")));
    for (const char* name : {"one", "two"}) stage.create(1, name);
    stage.cluster.run_for(5s);
    const Request create = [&] {
      return status_of(stage.client(1).make_directory(in_root("new")));
    };
    require(failed_with(stage.cluster.run(create()), Code::no_space), "P7",
            "the table is not full");
    stage.crash();
    stage.require_served(asked, create, 3s);
    stage.finish({});
  }
}

// The victim has the directory's lease, and has not yet locked its name.
SCENARIO(a_new_name_needs_the_silent_remover_of_its_directory) {
  for (Duration asked : {5s, 40s}) {
    Silence stage(seed, 2);
    const Place place{stage.must(stage.client(0).make_directory(in_root("pool"))), "image"};
    stage.cluster.run_for(2s);
    crash_at_step(stage, 0, [&] { return stage.client(0).remove_directory(in_root("pool")); });
    stage.require_served(asked, [&] { return status_of(stage.client(1).make_directory(place)); });
    require(stage.victim.fate.deposed.has_come(), "progress", "the remover was not in the way");
    stage.finish();
  }
}

SCENARIO(a_removal_waits_for_the_silent_remover_of_its_directory) {
  Silence stage(seed, 2);
  stage.must(stage.client(0).make_directory(in_root("pool")));
  stage.cluster.run_for(2s);
  crash_at_step(stage, 0, [&] { return stage.client(0).remove_directory(in_root("pool")); });
  stage.must(stage.client(1).remove_directory(in_root("pool")));
  require(stage.victim.fate.deposed.has_come(), "progress", "the remover was not in the way");
  stage.finish();
}

// The victim dies in a rename over a file. Some steps leave two files with that name, which the
// sweep after a third host's end then tries to settle.
SCENARIO(the_sweeper_is_no_need_and_holds_up_none) {
  for (uint64_t step = 2; step < 6; ++step) {
    for (Duration asked : {17s, 40s}) {
      Silence stage(seed, 3);
      for (const char* name : {"old", "new"}) stage.close(stage.create(0, name));
      stage.cluster.run_for(2s);
      crash_at_step(stage, step, [&] {
        return stage.client(0).rename(in_root("new"), in_root("old"), RenameMode::replace);
      });
      stage.faults.crash(stage.life(2));
      stage.must(stage.client(1).evict(stage.life(2)));
      require(stage.now() < stage.victim.fate.last_beat + default_grace - 2s, "progress",
              "the sweep began too late");

      stage.run_until(stage.victim.fate.last_beat + asked);
      require(!stage.victim.fate.deposed.has_come(), "P8", "the sweeper took a host over");
      stage.require_served(asked, [&] { return stage.client(1).unlink(in_root("old")); });
      stage.finish();
    }
  }
}

// Stalls host 1 for 7 s after each `gap`, until it has been well for `total`.
void stall_the_observer_again_and_again(Silence& stage, Duration gap, Duration total) {
  // It loses up to two heartbeats at the edges of each stall.
  for (Duration well{}; well < total; well += gap - 2s) {
    stage.cluster.run_for(gap);
    stage.faults.stall(stage.life(1), hold_in_fabric, 7s);
    stage.cluster.run_for(7s);
  }
}

SCENARIO(stalls_of_the_observer_do_not_restart_the_window) {
  for (Duration gap : {10s, 50s}) {
    Silence stage(seed, 2);
    stage.crash();
    stall_the_observer_again_and_again(stage, gap, default_stale_window);
    require(stage.victim.fate.deposed.has_come(), "P5", "stalls postponed a takeover for ever");
    stage.finish();
  }
}

// The victim enters the stall 10 s before its peer, and leaves it 13 s after.
SCENARIO(a_stall_of_all_gives_a_whole_new_grace) {
  Silence stage(seed, 2);
  CheckedFile &image = stage.create(0, "image"), &wanted = stage.open(1, "image");
  stage.shift_phase();
  stage.faults.stall(stage.victim, hold_in_fabric, 53s);
  stage.cluster.run_for(10s);
  stage.faults.stall(stage.life(1), hold_in_fabric, 30s);
  for (const Duration end = stage.now() + 50s; stage.now() < end;) {
    require(!stage.cluster.run(wanted.write(0, page_bytes)), "P8",
            "a stall of all cost a host its image");
  }
  stage.must(image.write(0, page_bytes), "P8");
  stage.finish();
}

}  // namespace
}  // namespace atsfs::sim
