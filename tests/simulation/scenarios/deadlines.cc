// The grace and the stale window, at their defaults: who is taken over, and when.
#include <nlohmann/json.hpp>

#include "cluster/feature_switch.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/scenarios/silence.h"
#include "tests/simulation/users/checked_locks.h"
#include "volume/attach.h"

namespace atsfs::sim {
namespace {

using enum san::Effect;

constexpr LockedRange whole_file{every_byte, true};

struct Locker : CheckedLocks {
  Locker(Stage& stage, size_t host, CheckedFile& file)
      : CheckedLocks(stage.referee, stage.life(host), file, std::make_shared<ByteLocks>()) {}
};

// Meanwhile a peer reads its image, lists, grows, and deletes a file with blocks in its regions.
SCENARIO(a_host_that_nobody_needs_outlives_90_seconds) {
  for (san::Effect effect : {hold_in_fabric, hold_inside, hold_reply, cut_off}) {
    Silence stage(seed, 3);
    CheckedFile &image = stage.create(0, "image"), &spare = stage.create(0, "spare");
    stage.populate(spare, 0, 1);
    stage.close(spare);
    stage.shift_phase();
    stage.populate(image, 0, 1);
    stage.faults.hinder(stage.victim, {.effect = effect, .duration = 90s});
    const auto& written = stage.begin(image.write(block_bytes, page_bytes));
    const auto& read = stage.begin(stage.open(1, "image").read(0, KiB));

    stage.cluster.run_for(30s);
    stage.must(stage.client(1).list(root_directory));
    stage.must(stage.client(1).unlink(in_root("spare")));
    stage.populate(stage.create(2, "other"), 0, 12);
    const VolumeCounters counters = stage.life(1).volume().counters();
    require(counters.silent_hosts == 1 && std::chrono::abs(counters.until_takeover - 90s) < 3s,
            "progress", "the silent host does not show");
    stage.cluster.run_for(70s);
    require(!stage.victim.fate.deposed.has_come() && written && *written && read && *read, "P8",
            "a silence of 90 s cost more than time");
    stage.must(image.sync());
    stage.finish();
  }
}

SCENARIO(a_host_that_nobody_needs_is_taken_over_after_the_window) {
  Silence stage(seed, 2);
  stage.populate(stage.create(0, "image"), 0, 2);
  stage.faults.crash(stage.victim);
  CheckedFile &plain = stage.open(1, "image"), &info = stage.open(1, "image");
  while (!stage.victim.fate.deposed.has_come()) {
    require(stage.now() < stage.victim.fate.last_beat + 2 * default_stale_window, "P5",
            "no takeover came");
    stage.must(plain.read(block_bytes, KiB), "P10");
    (void)stage.cluster.run(info.set_access(Access::shared));  // as qemu-img info does
    stage.cluster.run_for(1s);
  }
  stage.wait_for_recovery(stage.victim);
  stage.must(info.set_access(Access::shared), "P5");
  stage.must(info.set_access(Access::none));
  const Duration silence = stage.victim.fate.deposed.time - stage.victim.fate.last_beat;
  require(silence >= default_stale_window, "P8", "a read or a reader lease took a host over");
  require(silence <= default_stale_window + 3s, "P5", "the window was overrun");
  stage.finish();
}

// QEMU reads before it asks for the lease. Some of that only the dead host's journal knows.
SCENARIO(a_silent_writer_holds_up_no_read) {
  enum Change { first_write, discard, growth, shrinking };
  for (Change change : {first_write, discard, growth, shrinking}) {
    Silence stage(seed, 2);
    CheckedFile& held = stage.create(0, "image");
    stage.populate(held, 0, 2);
    stage.populate(held, 3, 1);
    stage.cluster.run_for(2s);
    const uint64_t offset = (change == first_write ? 2 : change == discard ? 1 : 3) * block_bytes;
    if (change == first_write) stage.must(held.write(offset, page_bytes));
    if (change == discard) stage.must(held.zero(offset, block_bytes, ZeroMode::punch, true));
    if (change == growth) stage.must(held.write(offset, 8 * page_bytes));
    if (change == shrinking) stage.must(held.truncate(offset + KiB));
    stage.must(held.sync());
    const uint64_t size = held.handle().size();
    stage.faults.crash(stage.victim);
    stage.cluster.run_for(5s);

    CheckedFile& image = stage.open(1, "image");
    const Duration asked = stage.now();
    require(stage.must(stage.client(1).attributes(image.id())).size == size &&
                stage.must(stage.client(1).lookup(in_root("image"))).size == size,
            "P1", "the size before the lock is not the one that was fsynced");
    stage.must(image.read(0, 4 * KiB));
    stage.must(image.read(offset, (change == growth ? 4 : 2) * page_bytes));
    stage.must(image.seek_data(block_bytes));
    stage.must(image.seek_hole(block_bytes));
    require(stage.now() < asked + 1s, "P5", "a read waited for the window");
    stage.finish();
  }
}

SCENARIO(a_request_refused_before_the_grace_leaves_no_need) {
  Silence stage(seed, 2);
  CheckedFile& image = stage.create(0, "image");
  Locker holder(stage, 0, stage.create(0, "lock")), rival(stage, 1, stage.open(1, "lock"));
  stage.must(holder.lock(whole_file));
  stage.shift_phase();
  stage.faults.stall(stage.victim, hold_in_fabric, 90s);
  stage.cluster.run_for(9s);
  require(!stage.cluster.run(stage.open(1, "image").write(0, page_bytes)) &&
              !stage.cluster.run(rival.lock(whole_file)),
          "P4", "a request was granted in the grace");
  stage.cluster.run_for(90s);
  require(!stage.victim.fate.deposed.has_come(), "P8", "a refused request took a host over");
  stage.must(image.write(0, page_bytes));
  stage.finish();
}

// Prints the worst delay after the later of the request and the end of the grace.
SCENARIO(whoever_needs_an_image_has_it_after_the_grace) {
  enum Need { write, qemus_lock, truncate, unlink, under_a_reader, from_a_successor };
  Duration worst = Duration::min();
  for (Need need : {write, qemus_lock, truncate, unlink, under_a_reader, from_a_successor}) {
    for (Duration asked : {5s, 40s}) {
      Silence stage(seed, 3);
      CheckedFile& held = stage.create(need == from_a_successor ? 2 : 0, "image");
      stage.populate(held, 0, 2);
      if (need == under_a_reader) stage.must(held.set_access(Access::shared));
      if (need == from_a_successor) {
        stage.must(stage.client(2).handoff(held.id(), "h0", HandoffMode::release));
      }
      stage.crash();
      CheckedFile& image = stage.open(1, "image");
      worst = std::max(worst, stage.require_served(asked, [&] {
        if (need == qemus_lock) return image.set_access(Access::exclusive);
        if (need == truncate) return image.truncate(KiB);
        return need == unlink ? stage.client(1).unlink(in_root("image"))
                              : image.write(0, page_bytes);
      }));
      stage.finish();
    }
  }
  fmt::print("{}\n", nlohmann::json{{"worst_ms", worst / 1ms}}.dump());
}

SCENARIO(whoever_needs_a_lock_has_it_after_the_grace) {
  for (bool waits : {false, true}) {
    for (Duration asked : {5s, 40s}) {
      Silence stage(seed, 2);
      Locker holder(stage, 0, stage.create(0, "lock")), rival(stage, 1, stage.open(1, "lock"));
      stage.must(holder.lock(whole_file));
      stage.crash();
      std::function<bool()> keep_waiting;
      if (waits) keep_waiting = [] { return true; };
      stage.require_served(asked, [&] { return rival.lock(whole_file, keep_waiting); });
      stage.must(rival.unlock_all());
      stage.finish();
    }
  }
}

SCENARIO(a_lock_of_a_whole_image_needs_its_silent_guest) {
  for (Access access : {Access::exclusive, Access::shared}) {
    Silence stage(seed, 2);
    stage.close(stage.create(0, "image"));
    stage.must(stage.open(0, "image").set_access(access));
    Locker tool(stage, 1, stage.open(1, "image"));
    stage.crash();
    stage.require_served(40s, [&] { return tool.lock(whole_file); });
    stage.must(tool.unlock_all());
    stage.finish();
  }
}

SCENARIO(a_guest_needs_the_silent_locker_of_its_image) {
  Silence stage(seed, 2);
  Locker tool(stage, 0, stage.create(0, "image"));
  stage.must(tool.lock(whole_file));
  CheckedFile& image = stage.open(1, "image");
  stage.must(image.set_access(Access::exclusive));
  stage.crash();
  {
    const auto locks = stage.life(1).volume().locks(image.handle(), std::make_shared<ByteLocks>());
    const Asking asking = stage.referee.asking(stage.life(1));
    stage.require_served(40s, [&] { return locks->check_guest_is_welcome(); });
  }
  stage.finish();
}

SCENARIO(whoever_is_short_of_space_has_it_after_the_grace) {
  for (Duration asked : {5s, 40s}) {
    Silence stage(seed, 2);
    stage.referee.note_scarcity();
    stage.populate(stage.create(0, "image"), 0, 1);
    CheckedFile& filler = stage.create(1, "filler");
    stage.crash();
    const uint64_t all_the_rest = stage.cluster.geometry().data_blocks() - 1;
    stage.require_served(asked,
                         [&] { return filler.reserve(0, all_the_rest * block_bytes, false); });
    stage.finish({});
  }
}

// The victim dies at each step of a create in turn. Some steps leave the name locked.
SCENARIO(whoever_needs_a_name_has_it_after_the_grace) {
  int takeovers = 0;
  for (uint64_t step = 0; step < 4; ++step) {
    for (bool removes : {false, true}) {
      Silence stage(seed, 2);
      stage.shift_phase();
      const Place place{stage.must(stage.client(0).make_directory(in_root("pool"))), "image"};
      stage.cluster.run_for(2s);
      stage.tripwire.arm_for_step(stage.victim, step, [&](Life& life, auto& command) {
        return stage.faults.hold(life, command.id, hold_reply, 1s);
      });
      stage.begin(status_of(stage.client(0).make_directory(place)));
      stage.wait_until([&] { return !stage.tripwire.is_armed(); }, "the step is reached");
      stage.cluster.run_for(10ms);
      stage.faults.crash(stage.victim);

      stage.cluster.run_for(40s);
      const Duration asked = stage.now();
      const Status status =
          stage.cluster.run(removes ? stage.client(1).remove_directory(in_root("pool"))
                                    : status_of(stage.client(1).make_directory(place)));
      require(
          stage.now() <= asked + 1s && (status || stage.cluster.run(stage.client(1).lookup(place))),
          "P5", "a dead host's lock on a name outlasted the grace");
      takeovers += stage.victim.fate.deposed.has_come();
      stage.finish();
    }
  }
  require(takeovers >= 2, "progress", "no name was left locked");
}

// It has seen none of the silence, so it counts a grace of its own.
void require_mount_after_a_grace(Silence& stage, size_t host) {
  stage.cluster.run_for(40s);
  const Duration began = stage.now();
  const Status mounted = stage.cluster.mount(host);
  require(mounted && stage.now() <= began + default_grace + 4s, "P5", "a joiner waited too long");
  require(stage.now() >= began + default_grace, "P8", "a joiner did not wait for the grace");
}

SCENARIO(a_rebooted_machine_needs_its_namesake) {
  Silence stage(seed, 2);
  stage.crash();
  stage.cluster.machine(0).mount.machine_id += 100;
  require_mount_after_a_grace(stage, 0);
  stage.finish();
}

SCENARIO(a_joiner_needs_one_slot) {
  ClusterOptions options = with_defaults(seed, 4);
  options.format.max_hosts = 3;
  options.mount_all = false;
  Stage stage(options);
  for (size_t host : {0, 1, 2}) stage.mount(host);
  for (size_t host : {0, 1}) stage.faults.crash(stage.life(host));
  const Duration began = stage.cluster.world().elapsed();
  require(stage.cluster.mount(3) && stage.cluster.world().elapsed() <= began + default_grace + 4s,
          "P5", "a joiner waited too long for a slot");
  require(stage.life(0).fate.deposed.has_come() != stage.life(1).fate.deposed.has_come(), "P8",
          "a joiner took more hosts over than it needed");
  stage.finish();
}

SCENARIO(a_takeover_needs_its_recoverer) {
  Silence stage(seed, 3);
  stage.populate(stage.create(2, "image"), 0, 2);
  stage.faults.crash(stage.life(2));
  stage.begin(stage.client(0).evict(stage.life(2)));
  stage.wait_until([&] { return stage.life(2).fate.deposed.has_come(); }, "the takeover begins");
  stage.faults.crash(stage.victim);
  stage.run_until(stage.grace_ends() + 5s);  // an eviction waits until its victim is mute
  require(stage.life(2).fate.recovered.has_come(), "P5", "a takeover waited for the window");
  stage.finish();
}

SCENARIO(a_need_evicts_nobody_after_a_stall_of_all) {
  Silence stage(seed, 2);
  CheckedFile& image = stage.create(0, "image");
  CheckedFile& wanted = stage.open(1, "image");
  stage.referee.note_all_stalled(104s);
  for (size_t host : {0, 1}) {
    stage.cluster.array().inject(
        {hold_in_fabric, {.host = stage.cluster.machine(host).name}, host ? 90s : 104s});
  }
  for (const Duration end = stage.now() + 110s; stage.now() < end;) {
    require(!stage.cluster.run(wanted.write(0, page_bytes)), "P8",
            "a stall of all cost a host its image");
  }
  stage.must(image.write(0, page_bytes), "P8");
  stage.finish();
}

SCENARIO(deadlines_change_under_hosts_unless_the_pace_would) {
  ClusterOptions options = small_cluster(seed, 2);
  options.format.stale_window = 15s;
  Silence stage(options);
  Volume& volume = stage.life(1).volume();
  require(failed_with(stage.cluster.run(volume.change_deadlines({.grace = 2s})), Code::busy),
          "format", "the heartbeat changed under running hosts");
  require(stage.must(stage.life(0).volume().change_deadlines({.stale_window = 120s})) ==
              Deadlines{15s, 120s},
          "format", "the grace was not kept");
  stage.cluster.run_for(5s);
  stage.faults.stall(stage.victim, hold_in_fabric, 90s);
  stage.cluster.run_for(100s);
  require(stage.victim.is_serving(), "P8", "a peer went by the old window");
  stage.finish();
}

Task<Status> retime(SimulatedCluster& cluster, Device& device) {
  CO_ASSIGN(VolumeDescription volume, co_await read_description(device));
  HostSession session(cluster.world(), device, volume);
  co_return co_await status_of(change_deadlines(session, {1s, 2s}));
}

// Each in turn stops at each of its commands, while the other runs from start to end.
SCENARIO(a_joiner_and_a_change_of_pace_never_both_win) {
  int joins = 0, changes = 0;
  for (uint64_t trial = 0; trial < 20; ++trial) {
    ClusterOptions options = small_cluster(seed, 1);
    options.mount_all = false;
    Stage stage(options);
    Device& tool = stage.cluster.open_device("tool");
    stage.must(register_if_reserved(tool, make_key(KeyKind::observer, 1)));
    const bool tool_stops = trial % 2;
    const san::Scope scope{.host = tool_stops ? "tool" : "h0",
                           .operations = {san::Operation::read, san::Operation::compare_and_write}};
    stage.cluster.array().inject({hold_in_fabric, scope, 50ms, 1, trial / 2});
    if (!tool_stops) stage.cluster.start(0);
    if (!tool_stops) stage.cluster.run_for(20ms);
    const auto& changed = stage.begin(retime(stage.cluster, tool));
    if (tool_stops) stage.cluster.run_for(20ms);
    if (tool_stops) stage.cluster.start(0);
    // A host with the old pace fences itself once it reads the superblock again.
    stage.cluster.run_for(3s);
    Life& joiner = stage.life(0);
    require(changed && (!joiner.has_mounted() || joiner.is_serving()), "format",
            "a host has mounted with another pace than the volume's");
    ++(*changed ? changes : joins);
    stage.faults.crash(joiner);
  }
  require(joins > 2 && changes > 2, "progress", "the race always went one way");
}

}  // namespace
}  // namespace atsfs::sim
