// Traps in fencing and in membership. The numbers are those of docs/testing.md.
#include <set>

#include "tests/simulation/scenarios.h"
#include "tests/simulation/stage.h"

namespace atsfs::sim {
namespace {

using enum san::Effect;

// Begins an overwrite, and keeps its command at `place`.
void hold_a_write(Stage& stage, size_t host, CheckedFile& image, san::Effect place) {
  auto is_guest_write = [&](Life& life, const san::CommandView& command) {
    return &life == &stage.life(host) && command.operation == san::Operation::write &&
           !writes_metadata(command);
  };
  stage.tripwire.arm(is_guest_write, 0, [&](Life& life, const san::CommandView& command) {
    return stage.faults.hold(life, command.id, place, 1h);
  });
  stage.begin(image.write(0, page_bytes));
  stage.wait_until([&] { return !stage.tripwire.is_armed(); }, "the write is held");
  stage.cluster.run_for(1ms);
}

// Trap 3: the write is sent again on the other path, and then overwritten.
SCENARIO(a_late_copy_never_lands_after_its_retry) {
  ClusterOptions options = small_cluster(seed, 2);
  options.paths = 2;
  options.format.stale_window = 15s;
  Stage stage(options);
  CheckedFile& image = stage.create(0, "image");
  stage.populate(image, 0, 1);
  hold_a_write(stage, 0, image, hold_inside);
  for (uint16_t portal : {1, 2}) {
    // The path that holds it is cut off; the other only drops.
    bool holds_it = stage.cluster.array().held().front().nexus.portal == portal;
    if (holds_it) stage.faults.hinder(stage.life(0), {cut_off, {.portal = portal}, 5s});
  }
  stage.cluster.run_for(4s);
  stage.begin(image.write(0, page_bytes));
  stage.cluster.run_for(500ms);
  stage.finish();
}

// Trap 3: every compare-and-write on a region, lease or name wins with its reply lost.
SCENARIO(claims_that_win_unseen_are_recognised) {
  Stage stage(small_cluster(seed, 2));
  stage.referee.note_doomed(stage.life(0));
  std::set<Bytes> seen;
  stage.cluster.intercept = [&](Life& life, const san::CommandView& command) {
    bool is_claim = command.operation == san::Operation::compare_and_write &&
                    command.ranges.front().first >= stage.cluster.geometry().region_table.value;
    if (&life != &stage.life(0) || !is_claim) return san::Treatment{};
    bool is_first_copy = seen.insert(command.request.data).second;
    return is_first_copy ? san::Treatment{lose_reply} : san::Treatment{};
  };
  CheckedFile& image = stage.create(0, "image");
  stage.populate(image, 0, 9);
  stage.close(image);
  stage.must(stage.client(0).rename(in_root("image"), in_root("moved"), RenameMode::no_replace));
  stage.cluster.intercept = nullptr;
  stage.finish();
}

// Only the claims on the file table. A host that believed each miscompare would use it all up.
SCENARIO(a_file_that_is_claimed_unseen_takes_one_record) {
  Stage stage(small_cluster(seed, 2));
  stage.referee.note_doomed(stage.life(0));
  const Geometry& geometry = stage.cluster.geometry();
  const san::SectorRange table{geometry.lease({}).value, 2 * geometry.files};
  std::set<Bytes> seen;
  stage.cluster.intercept = [&](Life&, const san::CommandView& command) {
    const bool is_claim = command.operation == san::Operation::compare_and_write &&
                          command.ranges.front().overlaps(table);
    return is_claim && seen.insert(command.request.data).second ? san::Treatment{lose_reply}
                                                                : san::Treatment{};
  };
  const SharedFile file = stage.must(stage.client(0).create_unnamed(), "P7");
  stage.cluster.intercept = nullptr;
  stage.must(file->close());
  stage.finish();
}

// Trap 4: a path comes back after the key was preempted, with a write still in its fabric.
SCENARIO(a_restored_path_does_not_register_again) {
  ClusterOptions options = small_cluster(seed, 2);
  options.paths = 2;
  options.array.reservations = san::Reservations::by_name;
  Stage stage(options);
  Life& victim = stage.life(0);
  CheckedFile& image = stage.create(0, "image");
  stage.populate(image, 0, 1);
  hold_a_write(stage, 0, image, hold_in_fabric);
  stage.faults.hinder(victim, {.effect = cut_off, .duration = 3 * stage.window()});
  stage.wait_for_recovery(victim);
  stage.populate(stage.open(1, "image"), 0, 1);
  stage.cluster.run_for(4 * stage.window());
  stage.finish();
}

// Trap 5.
SCENARIO(the_reservation_outlasts_every_host_and_old_keys_go) {
  Stage stage(small_cluster(seed, 3));
  for (size_t host = 0; host < 3; ++host) stage.must(stage.life(host).unmount());
  require(stage.cluster.array().reservations().type == 8, "P3", "the reservation has lapsed");
  stage.mount(0);
  stage.cluster.run_for(5 * stage.window());
  san::ReservationState state = stage.cluster.array().reservations();
  require(state.type == 8 && state.registrations.size() == 1, "P3", "{} keys are left",
          state.registrations.size());
  stage.finish();
}

// Reservation commands are the least trodden code of any array, and some hold up the whole LUN.
void rest_with_keys(uint64_t seed, size_t max_keys, size_t keys) {
  ClusterOptions options = small_cluster(seed, 48);
  options.device.max_keys = max_keys;
  options.workers = 3;
  fit_array(options, 200);
  options.format.stale_window = 120s;
  options.format.grace = 15s;
  Stage stage(options);
  auto count = [&](san::Operation operation) {
    uint64_t commands = 0;
    for (const auto& [name, counters] : stage.cluster.array().counters()) {
      commands += counters[size_t(operation)].commands;
    }
    return commands;
  };
  stage.cluster.run_for(1min);  // the key that `format` left is swept
  require(stage.cluster.array().reservations().registrations.size() == keys, "progress",
          "the hosts do not have {} keys", keys);
  const uint64_t changes = count(san::Operation::reserve_out);
  const uint64_t reads = count(san::Operation::reserve_in);
  stage.cluster.run_for(2min);
  require(count(san::Operation::reserve_out) == changes, "quiet", "a key changed at rest");
  // Each host once, and the janitor eight times.
  require(count(san::Operation::reserve_in) - reads <= 48 + 8, "quiet", "{} reads of the keys",
          count(san::Operation::reserve_in) - reads);
}

SCENARIO(hosts_at_rest_change_no_key_and_seldom_read_them) {
  rest_with_keys(seed, 256, 48 * 4);
  rest_with_keys(seed, assumed_key_limit, 48 * 3);
  rest_with_keys(seed, DeviceOptions().max_keys, 47 * 4 + 3);
}

// Trap 5: a stranger releases the reservation, and perhaps takes a weaker one.
void replace_reservation(uint64_t seed, uint8_t new_type) {
  Stage stage(small_cluster(seed, 2));
  auto path = make_path(stage.cluster.world(), stage.cluster.array(), "stranger", 1);
  stage.must(path->connect());
  auto reserve_out = [&](uint8_t action, uint8_t type, size_t key_offset) {
    std::array<uint8_t, 24> parameters{};
    parameters[key_offset] = 1;
    iovec piece = as_iovec(parameters);
    Command command{{0x5F, action, type, 0, 0, 0, 0, 0, 24}, 10, Buffers(&piece, 1)};
    while (stage.cluster.run(path->execute(command)).outcome == Outcome::check_condition) continue;
  };
  reserve_out(/*REGISTER*/ 0, 0, 8);
  reserve_out(/*RELEASE*/ 2, 8, 0);
  if (new_type != 0) reserve_out(/*RESERVE*/ 1, new_type, 0);
  ATSFS_ASSERT(stage.cluster.array().reservations().type == new_type);
  stage.cluster.run_for(stage.window());
  require(!stage.life(0).is_serving() && !stage.life(1).is_serving(), "P3",
          "a host goes on with no reservation");
  require(!stage.cluster.mount(0), "P3", "a host mounted a volume that has lost its reservation");
}

SCENARIO(hosts_stop_when_the_reservation_is_gone) { replace_reservation(seed, 0); }
SCENARIO(hosts_stop_when_the_reservation_is_weakened) { replace_reservation(seed, 7); }

// Trap 6: the recoverer dies while its abort is still running, so its successor finds no key.
SCENARIO(a_missing_key_is_not_a_drained_one) {
  Stage stage(small_cluster(seed, 3));
  Life& victim = stage.life(0);
  CheckedFile& image = stage.create(0, "image");
  stage.populate(image, 0, 1);
  hold_a_write(stage, 0, image, hold_inside);
  stage.faults.hinder(
      victim, {.effect = slow_abort, .duration = 3 * stage.window(), .delay = 5 * stage.window()});
  stage.faults.crash(victim);
  stage.tripwire.arm(
      [](Life&, auto& command) { return command.operation == san::Operation::reserve_out; }, 0,
      [&](Life& recoverer, auto&) {
        stage.faults.later(10ms, [&] { stage.faults.crash(recoverer); });
        return san::Treatment{};
      });
  stage.referee.note_all_stalled(10 * stage.window());
  stage.wait_for_recovery(victim);
  stage.cluster.run_for(6 * stage.window());
  stage.finish();
}

// Trap 12. It must not pass for the first machine restarted, and take it over.
SCENARIO(a_second_machine_with_the_same_name_is_refused) {
  Stage stage(small_cluster(seed, 2));
  stage.must(stage.life(1).unmount());
  stage.cluster.machine(1).mount.host_name = "h0";
  Status mounted = stage.cluster.mount(1);
  stage.cluster.run_for(stage.window());
  stage.referee.check_survival(stage.life(0));
  require(failed_with(mounted, Code::exists), "P4", "two machines share a name");
  stage.finish();
}

// Trap 12: it mounts while the first is stalled, for less than a stale window and for more.
SCENARIO(a_stalled_host_keeps_its_name_until_it_is_taken_over) {
  for (Duration stall : {6s, 12s, 40s}) {
    ClusterOptions options = small_cluster(seed, 3);
    options.format.stale_window = 15s;
    Stage stage(options);
    stage.must(stage.life(1).unmount());
    stage.cluster.machine(1).mount.host_name = "h0";
    Life& first = stage.life(0);
    stage.faults.stall(first, hold_in_fabric, stall);
    const Status mounted = stage.cluster.mount(1);
    require(mounted.has_value() == first.fate.deposed.has_come(), "P4",
            "a second h0 has {}mounted during a stall of {}", mounted ? "" : "not ",
            format_duration(stall));
    require(mounted.has_value() == (stall > stage.window()), "P8", "the wrong h0 has the name");
    stage.cluster.run_for(stall);
    stage.cluster.machine(1).mount.host_name = "h1";
    stage.finish();
  }
}

// Trap 12: one is held at each of its commands in turn, and the other mounts meanwhile.
SCENARIO(of_two_joiners_with_one_name_exactly_one_mounts) {
  for (uint64_t command = 0;; ++command) {
    for (Duration hold : {Duration(1ms), Duration(2s)}) {
      ClusterOptions options = small_cluster(seed, 2);
      options.format.stale_window = 15s;
      options.mount_all = false;
      Stage stage(options);
      stage.cluster.machine(1).mount.host_name = "h0";
      Life& first = stage.cluster.start(0);
      stage.tripwire.arm([&](Life& life, auto&) { return &life == &first; }, command,
                         [&](Life& life, const san::CommandView& held) {
                           return stage.faults.hold(life, held.id, hold_in_fabric, hold);
                         });
      stage.wait_until([&] { return !stage.tripwire.is_armed(); }, "a command is held");
      if (first.has_mounted()) return stage.finish();
      Life& second = stage.cluster.start(1);
      stage.wait_until([&] { return !first.is_mounting() && !second.is_mounting(); }, "both end");
      require(first.has_mounted() != second.has_mounted(), "P4",
              "{} of two hosts named h0 mounted, with command {} held",
              first.has_mounted() ? "both" : "neither", command);
    }
  }
}

// Trap 13: every host dies, every slot is taken, and they all return with new local disks.
SCENARIO(all_state_is_on_the_lun) {
  ClusterOptions options = small_cluster(seed, 3);
  options.format.max_hosts = 3;
  Stage stage(options);
  for (size_t host = 0; host < 3; ++host) {
    stage.populate(stage.create(host, fmt::format("image{}", host)), 0, 3);
  }
  for (size_t host = 0; host < 3; ++host) {
    stage.faults.crash(stage.life(host));
    stage.cluster.machine(host).mount.machine_id += 100;
  }
  stage.faults.power_cut({san::PowerCut::Loss::everything});
  for (size_t host = 0; host < 3; ++host) stage.mount(host);
  stage.finish();
}

// Trap 15. `atsfs format` tests the LUN first; this is what happens if that was skipped.
SCENARIO(a_lun_that_only_claims_compare_and_write_is_refused) {
  VirtualTime world(seed);
  TraceScope quiet(world);
  san::Array array(world, {.bytes = GiB, .compare_and_write = false});
  auto formatter = world.run(san::open_in_process(world, array, "format")).value();
  std::ignore = world.run(format_volume(world, *formatter, {}));
  world.run(formatter->close());
  auto device = world.run(san::open_in_process(world, array, "h0")).value();
  auto volume = world.run(Volume::mount(world, *device, {.host_name = "h0"}));
  require(!volume, "P2", "a host has mounted a LUN that rejects compare-and-write");
  world.run(device->close());
}

}  // namespace
}  // namespace atsfs::sim
