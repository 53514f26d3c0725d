// Commands for snapshots: from another host, through deaths and migrations, and beside guests.
#include "image/image.h"
#include "layout/snapshot_request.h"
#include "tests/simulation/crashes/interruption.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/scenarios/fleet.h"
#include "tests/simulation/users/checked_snapshots.h"

namespace atsfs::sim {
namespace {

bool writes_a_table(const san::CommandView& command) {
  return writes_metadata(command) && magic_of(command.request.data) == SnapshotTable::magic;
}

// Host 0 is writing the disks "a" and "b". Nobody holds "c".
class GroupStage : public Stage {
 public:
  explicit GroupStage(uint64_t seed) : Stage(small_cluster(seed, 4)) {
    for (const char* name : names) {
      disks.push_back(&create(0, name));
      files.push_back(disks.back()->id());
      must(disks.back()->set_access(Access::exclusive));
      populate(*disks.back(), 0, 1);
    }
    close(*disks.back());
    disks.pop_back();
  }

  Task<Status> take(size_t host, std::string name, SnapshotCall call = {}) {
    return snapshots.take_group(life(host), {root_directory}, files, std::move(name), call);
  }
  Status outcome_of(const std::optional<Status>& request) {
    wait_until([&] { return request.has_value(); }, "the command has returned");
    return *request;
  }
  // Checks the snapshot of each disk, and returns how many have it.
  size_t verify(size_t host, const std::string& name) {
    size_t count = 0;
    for (const char* disk : names) {
      CheckedFile& file = open(host, disk);
      if (must(snapshots.is_listed(life(host), file.id(), name))) {
        must(snapshots.read(life(host), file, name, 0), "P11");
        snapshots.check_instant(file.id(), name);
        ++count;
      }
      close(file);
    }
    return count;
  }
  bool has_a_request(size_t host) {
    return cluster.run(cluster.volume(host).get_xattr(files_in_order()[0], request_xattr))
        .has_value();
  }
  std::vector<FileId> files_in_order() const {
    return {std::min(files[0], files[1]), std::max(files[0], files[1])};
  }

  static constexpr std::array names{"a", "b", "c"};
  std::vector<CheckedFile*> disks;
  std::vector<FileId> files;
  CheckedSnapshots snapshots{referee};
};

// The array refuses the snapshot, and then the checkpoint that the release begins with.
SCENARIO(a_failed_snapshot_does_not_keep_an_idle_image) {
  Stage stage(small_cluster(seed, 2));
  CheckedSnapshots snapshots(stage.referee);
  CheckedFile& made = stage.create(0, "image");
  stage.close(made);
  stage.faults.fail_commands({san::Effect::medium_error, {"h0", {}, {san::Operation::write}}, 2s});
  const Status taken = stage.cluster.run(
      snapshots.take_group(stage.life(0), {root_directory}, {made.id()}, "refused", {}));
  require(!taken, "progress", "the snapshot was not refused");
  stage.cluster.run_for(3s);
  stage.must(stage.open(1, "image").set_access(Access::exclusive), "P5");
  stage.finish();
}

SCENARIO(commands_from_many_hosts_reach_the_holder_in_turn) {
  GroupStage stage(seed);
  const Duration began = stage.cluster.world().elapsed();
  stage.must(stage.take(1, "alone"));
  const Duration took = stage.cluster.world().elapsed() - began;
  require(took < stage.cluster.volume(0).deadlines().beat_interval() + 100ms, "progress",
          "it took {}", format_duration(took));
  std::array<const std::optional<Status>*, 4> commands{};
  for (size_t host = 0; host < 4; ++host)
    commands[host] = &stage.begin(stage.take(host, std::to_string(host)));
  for (size_t host = 0; host < 4; ++host) {
    require(stage.outcome_of(*commands[host]).has_value(), "P11", "a command failed");
    stage.populate(*stage.disks[0], 0, 1);
    stage.verify(3 - host, std::to_string(host));
  }
  require(!stage.has_a_request(1), "progress", "a request was left");
  Snapshots& remover = stage.cluster.volume(2).snapshots();
  const std::vector<Aim> all = stage.must(remover.aim_at_all({root_directory}, {}));
  stage.must(remover.remove_all(all));
  require(all.size() == 15 && stage.must(remover.aim_at_all({root_directory}, {})).empty(), "P11",
          "some snapshots were not removed");
  stage.finish({});
}

// One thread of a guest writes its two disks in turn.
SCENARIO(a_group_from_another_host_is_of_one_instant) {
  GroupStage stage(seed);
  bool goes_on = true;
  auto write_in_turn = [](std::vector<CheckedFile*> disks, const bool& is_wanted) -> Task<Status> {
    while (is_wanted) {
      for (CheckedFile* disk : disks) CO_TRY(co_await disk->write(0, page_bytes));
    }
    co_return ok();
  };
  const auto& written = stage.begin(write_in_turn(stage.disks, goes_on));
  stage.must(stage.take(1, "s"));
  goes_on = false;
  require(stage.outcome_of(written).has_value(), "P9", "a write failed");
  stage.verify(2, "s");
  stage.finish({});
}

SCENARIO(a_command_outlasts_a_crash_of_the_holder_at_any_step) {
  for (uint64_t step = 0;; ++step) {
    GroupStage stage(seed);
    stage.cluster.run_for(stage.window());
    Interruption interruption(stage, all_manners[(seed + step) % all_manners.size()]);
    stage.tripwire.arm_for_step(stage.life(0), step, interruption.action());
    const auto& command = stage.begin(stage.take(1, "s"));
    const bool struck = interruption.wait(stage.window() / 2);
    stage.tripwire.disarm();
    require(struck || step > 20, "progress", "it had only {} steps", step);
    require(stage.outcome_of(command).has_value(), "P11", "the command failed at step {}", step);
    interruption.wait_for_recovery();
    stage.verify(2, "s");
    stage.finish({});
    if (!struck) break;
  }
}

// As the program does it, when its daemon has been restarted.
SCENARIO(a_command_is_repeated_after_a_crash_of_its_asker_at_any_step) {
  for (const size_t asker : {0, 1}) {
    for (uint64_t step = 0;; ++step) {
      GroupStage stage(seed);
      stage.cluster.run_for(stage.window());
      Interruption interruption(stage, all_manners[(seed + step) % all_manners.size()]);
      stage.tripwire.arm_for_step(stage.life(asker), step, interruption.action());
      stage.begin(stage.take(asker, "s", {.request = {7}}));
      const bool struck = interruption.wait(stage.window() / 2);
      stage.tripwire.disarm();
      if (struck) {
        interruption.wait_for_recovery();
        stage.must(stage.take(2, "s", {.request = {7}, .is_repeated = true}), "P11");
      }
      stage.must(stage.take(3, "next"), "P11");
      require(stage.verify(2, "s") == 3, "P11", "step {} left a part of a group", step);
      stage.finish({});
      if (!struck) break;
    }
  }
}

// The holder dies with one disk's table written. Two hosts have the disks before the asker knows.
SCENARIO(a_group_that_cannot_be_finished_is_undone) {
  GroupStage stage(seed);
  stage.must(stage.take(0, "first"));
  const PageAddress doomed = stage.disks[1]->handle().image().content()->root().table_address();
  auto writes_it = [&](Life&, const san::CommandView& command) {
    return writes_a_table(command) &&
           std::ranges::count(doomed.copies, Sector{command.ranges.front().first}) > 0;
  };
  stage.tripwire.arm(writes_it, 0, [&](Life& holder, const san::CommandView&) {
    stage.faults.later(50ms, [&] { stage.faults.crash(holder); });
    return san::Treatment{.effect = san::Effect::hold_in_fabric};
  });
  const auto& command = stage.begin(stage.take(1, "s"));
  stage.wait_until([&] { return stage.life(0).has_crashed(); }, "the holder is dead");
  stage.faults.pause(stage.life(1), stage.window() / 4);
  stage.must(stage.client(2).evict(stage.life(0)));
  for (const size_t disk : {0, 1})
    stage.must(stage.open(2 + disk, GroupStage::names[disk]).set_access(Access::exclusive));
  require(stage.must(stage.snapshots.is_listed(stage.life(2), stage.files[0], "s")), "progress",
          "no part of the group was made");
  require(failed_with(stage.outcome_of(command), Code::busy), "P11", "two hosts took one instant");
  require(stage.verify(1, "s") == 0 && stage.verify(1, "first") == 3, "P11", "it was not undone");
  stage.finish({});
}

SCENARIO(a_command_that_was_given_up_is_never_carried_out) {
  GroupStage stage(seed);
  stage.faults.pause(stage.life(0), stage.window() / 4);
  const auto& command = stage.begin(stage.take(1, "s"));
  stage.cluster.run_for(100ms);
  require(stage.has_a_request(2), "progress", "it has not asked");
  stage.cluster.volume(1).hurry();
  require(!stage.outcome_of(command), "progress", "it did not give up");
  stage.cluster.run_for(stage.window());
  require(stage.verify(2, "s") == 0, "P11", "it was carried out");
  stage.finish({});
}

// A late write of the table would replace the next holder's.
SCENARIO(a_migration_waits_for_a_seal) {
  GroupStage stage(seed);
  CheckedFile& source = *stage.disks[0];
  stage.must(stage.snapshots.take(stage.life(0), source, "first"));
  auto is_the_tables = [](Life&, const auto& command) { return writes_a_table(command); };
  stage.tripwire.arm(is_the_tables, 0, [&](Life& sender, const san::CommandView& command) {
    return stage.faults.hold(sender, command.id, san::Effect::hold_in_fabric, 500ms);
  });
  const auto& sealed = stage.begin(stage.snapshots.take(stage.life(0), source, "source"));
  stage.cluster.run_for(50ms);
  stage.begin(source.set_access(Access::none));
  CheckedFile& target = stage.open(1, "a");
  stage.must(target.set_access(Access::exclusive));
  stage.must(stage.snapshots.take(stage.life(1), target, "target"));
  require(stage.outcome_of(sealed).has_value(), "P11", "the snapshot failed");
  for (const char* name : {"source", "target"})
    stage.must(stage.snapshots.is_listed(stage.life(2), target.id(), name));
  stage.finish({});
}

SCENARIO(a_command_follows_a_migration_at_any_moment) {
  for (Duration delay = 0ms; delay < 300ms; delay += 13ms) {
    GroupStage stage(seed);
    const auto& command = stage.begin(stage.take(2, "s"));
    stage.cluster.run_for(delay);
    for (const size_t disk : {0, 1}) {
      stage.must(stage.disks[disk]->set_access(Access::none));
      stage.populate(stage.open(1, GroupStage::names[disk]), 0, 1);
    }
    require(stage.outcome_of(command).has_value(), "P11", "the command failed");
    stage.verify(3, "s");
    stage.finish({});
  }
}

SCENARIO(the_last_space_is_refused_to_snapshots_and_reservations) {
  ClusterOptions options = small_cluster(seed, 2);
  fit_array(options, 50);
  Stage stage(options);
  stage.referee.note_scarcity();
  CheckedSnapshots snapshots(stage.referee);
  CheckedFile &image = stage.create(0, "image"), &ballast = stage.create(1, "ballast");
  stage.populate(image, 0, 1);
  stage.must(snapshots.take(stage.life(0), image, "old"));
  stage.populate(image, 0, 1);
  stage.must(snapshots.take(stage.life(0), image, "newer"));
  stage.cluster.run_for(stage.window());
  uint64_t blocks = 0;
  while (stage.cluster.run(ballast.reserve(blocks * block_bytes, 1, false))) ++blocks;
  const uint64_t left = require_consistent(stage.cluster).blocks.free;
  require(left == 4, "P7", "reservations left {} of 200 blocks", left);
  stage.must(ballast.reserve(0, blocks * block_bytes, false), "P7");
  stage.populate(ballast, blocks, 1);
  stage.cluster.run_for(stage.window());
  require(
      failed_with(stage.cluster.run(snapshots.take(stage.life(0), image, "new")), Code::no_space),
      "P7", "a snapshot was taken");
  stage.populate(image, 0, 1);
  for (++blocks; stage.cluster.run(ballast.write(blocks * block_bytes, 1));) ++blocks;
  stage.must(snapshots.remove(stage.life(1), image, "old"), "P7");
  stage.finish({});
}

Snapshots& snapshots_on(Fleet& fleet, size_t host) {
  return fleet.cluster.volume(host).snapshots();
}

SCENARIO(a_saved_guest_outlasts_snapshots_but_no_rollback) {
  for (const bool is_rolled_back : {false, true}) {
    Fleet fleet(seed);
    Qemu& guest = fleet.boot(0, Locking::on);
    fleet.must(snapshots_on(fleet, 1).create({fleet.image}, "running"));
    fleet.require_runs(guest);
    const SaveFile saved = fleet.save_and_quit(guest);
    fleet.must(snapshots_on(fleet, 2).create({fleet.image}, "stopped"));
    fleet.must(snapshots_on(fleet, 1).remove(fleet.image, "stopped"));
    const Status rolled = fleet.cluster.run(
        snapshots_on(fleet, 0).roll_back(fleet.image, is_rolled_back ? "running" : "mistyped"));
    require(rolled.has_value() == is_rolled_back, "progress", "the rollback did not do as told");
    const Result<Qemu*> restored = fleet.restore(1, Locking::on, saved);
    require(restored || is_rolled_back, "migration", "a saved guest was refused");
    if (restored)
      is_rolled_back ? fleet.require_refused(**restored) : fleet.require_runs(**restored);
    fleet.end();
  }
}

SCENARIO(a_resize_from_any_host_follows_a_migration_and_costs_no_ticket) {
  for (Duration delay = 0ms; delay < 500ms; delay += 23ms) {
    Fleet fleet(seed);
    Qemu &source = fleet.boot(0, Locking::on), &target = fleet.start_target(1, source);
    const auto& resized = fleet.begin(snapshots_on(fleet, 2).resize(fleet.image, 3 * GiB));
    fleet.cluster.run_for(delay);
    fleet.switch_over(source, target);
    fleet.cluster.run_for(seed % 2 * 30ms);
    fleet.require_runs(target);
    fleet.wait_until([&] { return resized.has_value(); }, "the resize has returned");
    require(*resized && target.disk->size() == 3 * GiB, "P10", "the image has not grown");
    require(failed_with(fleet.cluster.run(snapshots_on(fleet, 0).resize(fleet.image, GiB)),
                        Code::invalid),
            "P1", "the image has shrunk");
    const SaveFile saved = fleet.save_and_quit(target);
    fleet.must(snapshots_on(fleet, 2).resize(fleet.image, 4 * GiB));
    fleet.require_runs(*fleet.restore(0, Locking::on, saved).value());
    fleet.end();
  }
}

SCENARIO(a_fenced_guest_is_resumed_after_a_snapshot_and_after_slips_of_the_hand) {
  Fleet fleet(seed);
  Qemu& guest = fleet.boot(0, Locking::on);
  fleet.lose(0);
  fleet.must(fleet.life(1).unmount());
  fleet.mount(1);
  fleet.must(snapshots_on(fleet, 1).create({fleet.image}, "s"));
  const std::string name = fleet.must(fleet.cluster.volume(1).path_of(fleet.image)).substr(1);
  require(failed_with(fleet.cluster.run(fleet.cluster.volume(1).unlink(root_directory, name)),
                      Code::not_permitted) &&
              !fleet.cluster.run(snapshots_on(fleet, 1).roll_back(fleet.image, "mistyped")),
          "P11", "a slip was not refused");
  fleet.rejoin(0);
  fleet.resume(guest);
  fleet.require_runs(guest);
  fleet.must(snapshots_on(fleet, 1).remove(fleet.image, "s"));
  fleet.end();
}

SCENARIO(a_rollback_is_refused_while_anybody_uses_the_image) {
  for (const size_t host : {0, 1}) {
    for (const Locking locking : {Locking::on, Locking::off}) {
      Fleet fleet(seed);
      auto require_refusal = [&] {
        const Status rolled =
            fleet.cluster.run(snapshots_on(fleet, host).roll_back(fleet.image, "s"));
        require(failed_with(rolled, Code::busy), "P4", "an image in use was rolled back");
      };
      Qemu& guest = fleet.boot(0, locking);
      fleet.must(snapshots_on(fleet, host).create({fleet.image}, "s"));
      fleet.require_runs(guest);
      require_refusal();
      fleet.require_runs(guest);
      fleet.quit(guest);
      std::unique_ptr<Handle> reader = fleet.open_as_a_tool(0);
      fleet.must(reader->set_access(Access::shared));
      require_refusal();
      fleet.close(std::move(reader));
      fleet.must(snapshots_on(fleet, host).roll_back(fleet.image, "s"));
      fleet.end();
    }
  }
}

// On the same host, where the lease keeps nobody out.
SCENARIO(a_writer_that_comes_during_a_rollback_loses_nothing) {
  for (Duration delay = 0us; delay < 8ms; delay += 250us) {
    Fleet fleet(seed);
    fleet.quit(fleet.boot(0, Locking::on));
    fleet.must(snapshots_on(fleet, 0).create({fleet.image}, "s"));
    const auto& rolled = fleet.begin(snapshots_on(fleet, 0).roll_back(fleet.image, "s"));
    fleet.cluster.run_for(delay);
    Qemu& guest = fleet.boot(0, Locking::on);
    fleet.wait_until([&] { return rolled.has_value(); }, "the rollback has returned");
    fleet.require_runs(guest);
    fleet.end();
  }
}

}  // namespace
}  // namespace atsfs::sim
