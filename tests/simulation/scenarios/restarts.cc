// A daemon is killed with writes that no fsync has covered, on an array that loses its cache and
// tells nobody. The referee holds every later life to all of those writes.
#include "tests/simulation/scenarios.h"
#include "tests/simulation/stage.h"

namespace atsfs::sim {
namespace {

using enum san::Effect;
using san::Operation;

ClusterOptions silent_cluster(uint64_t seed, size_t hosts) {
  ClusterOptions options = small_cluster(seed, hosts);
  options.array.login_attention = false;
  return options;
}

void lose_the_cache(Stage& stage) { stage.faults.power_cut({san::PowerCut::Loss::everything}); }

// An overwrite, a first write, a discard and a new size.
Lineage kill_with_unflushed_writes(Stage& stage) {
  CheckedFile& image = stage.create(0, "image");
  stage.populate(image, 0, 2);
  stage.cluster.run_for(2s);
  stage.must(image.write(0, 2 * page_bytes));
  stage.must(image.write(page_bytes, page_bytes));
  stage.must(image.zero(block_bytes, page_bytes, ZeroMode::punch, true));
  stage.must(image.write(5 * block_bytes, 2 * page_bytes));
  stage.faults.crash(stage.life(0));
  return stage.cluster.volume(0).lineage();
}

// As a guest would: under the lease, and with no stat first.
void read_back_and_finish(Stage& stage) {
  const FileId id = stage.must(stage.cluster.volume(0).lookup(root_directory, "image")).id;
  const SharedFile image = stage.must(stage.client(0).open(id));
  stage.must(image->set_access(Access::exclusive));
  stage.must(image->verify());
  stage.must(image->close());
  stage.finish({});
}

void require_continued(Stage& stage, Lineage lineage) {
  require(stage.cluster.volume(0).lineage() == lineage, "progress",
          "a restart alone broke the lineage");
}

// Starts host 0, and kills it as it sends a step. False if it has mounted before that step.
bool kill_at_step(Stage& stage, uint64_t step, bool lands) {
  Life& life = stage.cluster.start(0);
  stage.tripwire.arm_for_step(life, step, [&](Life&, const san::CommandView& command) {
    return stage.faults.hold(life, command.id, lands ? hold_reply : hold_in_fabric, 1h);
  });
  stage.wait_until([&] { return !stage.tripwire.is_armed() || !life.is_mounting(); }, "the step");
  const bool was_mounting = !stage.tripwire.is_armed();
  stage.tripwire.disarm();
  stage.cluster.run_for(1ms);
  stage.faults.crash(life);
  return was_mounting;
}

// Keeps the next command of `life` that passes the filter in the fabric.
void hold_next(Stage& stage, Life& life, Duration duration,
               std::function<bool(const san::CommandView&)> filter) {
  stage.tripwire.arm(
      [&](Life& sender, auto& command) { return &sender == &life && filter(command); }, 0,
      [&](Life&, const san::CommandView& command) {
        return stage.faults.hold(life, command.id, hold_in_fabric, duration);
      });
  stage.wait_until([&] { return !stage.tripwire.is_armed(); }, "the command is held");
}

bool is_write(const san::CommandView& command) { return command.operation == Operation::write; }

// Starts host 0, and kills it once it has become its predecessor's recoverer.
void kill_before_inheriting(Stage& stage) {
  Life& victim = stage.life(0);
  Life& next = stage.cluster.start(0);
  stage.wait_until([&] { return victim.fate.deposed.has_come(); }, "the restart has begun");
  hold_next(stage, next, 1h,
            [](auto& command) { return command.operation == Operation::compare_and_write; });
  stage.faults.crash(next);
}

SCENARIO(a_restart_finds_every_write_though_the_array_lost_its_cache) {
  for (bool is_timed : {false, true}) {
    ClusterOptions options = silent_cluster(seed, 2);
    if (is_timed) {
      options.format.timed_fencing = true;
      options.format.max_io_delay = 3s;
      options.array.reservations = san::Reservations::none;
    }
    Stage stage(options);
    const Lineage lineage = kill_with_unflushed_writes(stage);
    lose_the_cache(stage);
    stage.mount(0);
    require_continued(stage, lineage);
    read_back_and_finish(stage);
  }
}

// The successor is killed at each of its steps, and its own successor at every fifth.
SCENARIO(a_restart_may_be_killed_at_any_step) {
  bool was_mounting = true;
  for (uint64_t step = 0; was_mounting; ++step) {
    for (uint64_t second = (step + seed) % 5; second < 40; second += 5) {
      Stage stage(silent_cluster(seed, 2));
      const Lineage lineage = kill_with_unflushed_writes(stage);
      lose_the_cache(stage);
      was_mounting = kill_at_step(stage, step, second % 2 == 0);
      lose_the_cache(stage);
      kill_at_step(stage, second, step % 2 == 0);
      lose_the_cache(stage);
      stage.mount(0);
      require_continued(stage, lineage);
      read_back_and_finish(stage);
    }
  }
}

SCENARIO(a_peer_leaves_a_broken_restart_to_the_next) {
  Stage stage(silent_cluster(seed, 2));
  const Lineage lineage = kill_with_unflushed_writes(stage);
  lose_the_cache(stage);
  Life& first = stage.cluster.start(0);
  hold_next(stage, first, 1h, is_write);
  stage.faults.crash(first);

  // The peer looks at the slots while the job is open.
  Life& second = stage.cluster.start(0);
  hold_next(stage, second, stage.window() / 8 + 10ms,
            [&](auto&) { return first.fate.shut_out.has_come(); });
  stage.wait_until([&] { return !second.is_mounting(); }, "it has mounted");
  require_continued(stage, lineage);
  read_back_and_finish(stage);
}

SCENARIO(a_peer_leaves_a_restart_that_broke_early_to_the_next) {
  Stage stage(silent_cluster(seed, 2));
  const Lineage lineage = kill_with_unflushed_writes(stage);
  lose_the_cache(stage);
  kill_before_inheriting(stage);
  Life& first = stage.life(0);

  // The peer looks at the slots while the job is open.
  Life& second = stage.cluster.start(0);
  hold_next(stage, second, stage.window() / 8 + 10ms,
            [&](auto&) { return first.fate.shut_out.has_come(); });
  stage.wait_until([&] { return !second.is_mounting(); }, "it has mounted");
  require_continued(stage, lineage);
  read_back_and_finish(stage);
}

SCENARIO(a_host_that_a_peer_recovered_vouches_for_nothing) {
  Stage stage(silent_cluster(seed, 2));
  kill_with_unflushed_writes(stage);
  lose_the_cache(stage);
  stage.wait_for_recovery(stage.life(0));
  stage.mount(0);
  read_back_and_finish(stage);
}

// The peer comes first, or after a restart that was killed. It dies in the middle of its replay.
SCENARIO(nothing_is_inherited_once_a_peer_has_begun_to_replay) {
  enum { never, early, in_its_replay };
  for (auto restart_dies : {never, early, in_its_replay}) {
    Stage stage(silent_cluster(seed, 2));
    const Lineage lineage = kill_with_unflushed_writes(stage);
    if (restart_dies == early) kill_before_inheriting(stage);
    if (restart_dies == in_its_replay) {
      hold_next(stage, stage.cluster.start(0), 1h, is_write);
      stage.faults.crash(stage.life(0));
    }
    Life& peer = stage.life(1);
    hold_next(stage, peer, 1h, is_write);
    stage.faults.crash(peer);
    // Its own successor only drains it, so that the job is open when host 0 comes.
    hold_next(stage, stage.cluster.start(1), 1h,
              [&](auto&) { return peer.fate.shut_out.has_come(); });
    stage.faults.crash(stage.life(1));
    stage.mount(0);
    require(stage.cluster.volume(0).lineage() != lineage, "P3",
            "a host went on although a peer had taken it over");
    stage.finish({});
  }
}

SCENARIO(a_restart_does_not_repeat_a_replay_for_another_host) {
  Stage stage(silent_cluster(seed, 2));
  stage.populate(stage.create(1, "image"), 0, 1);
  stage.faults.crash(stage.life(1));
  std::optional<uint64_t> page;
  hold_next(stage, stage.life(0), 1h, [&](const san::CommandView& command) {
    if (is_write(command)) page = command.ranges.front().first;
    return page && command.operation == Operation::flush;
  });
  Life& recoverer = stage.life(0);
  stage.faults.crash(recoverer);

  // From its drain on, any host may take its job, finish it, and give that page a new use.
  stage.tripwire.arm(
      [](Life&, auto& command) { return is_write(command); }, 0,
      [&](Life&, const san::CommandView& command) {
        require(command.ranges.front().first != *page || recoverer.fate.recovered.has_come(), "P2",
                "a successor wrote to a map that its predecessor never held");
        return san::Treatment{};
      });
  stage.mount(0);
  stage.finish({});
}

SCENARIO(a_restart_does_not_repeat_what_was_flushed) {
  Stage stage(silent_cluster(seed, 2));
  for (size_t host : {0, 1}) {
    CheckedFile& image = host == 0 ? stage.create(0, "image") : stage.open(1, "image");
    stage.populate(image, 0, 1);
    stage.close(image);
  }
  stage.faults.crash(stage.life(0));
  stage.mount(0);
  read_back_and_finish(stage);
}

SCENARIO(a_damaged_record_is_not_believed) {
  Stage stage(silent_cluster(seed, 2));
  const Lineage lineage = kill_with_unflushed_writes(stage);
  stage.cluster.machine(0).memory->bytes()[0] ^= 0x80;
  stage.mount(0);
  read_back_and_finish(stage);
  require(stage.cluster.volume(0).lineage() != lineage, "P1", "a damaged record was vouched for");
}

SCENARIO(a_host_mounts_although_the_array_refuses_its_last_writes) {
  Stage stage(silent_cluster(seed, 2));
  kill_with_unflushed_writes(stage);
  lose_the_cache(stage);
  stage.faults.fail_commands(
      {.effect = no_space, .scope = {"h0", {}, {Operation::write}}, .count = 1});
  stage.mount(0);
  read_back_and_finish(stage);
}

// One write is refused, and then a flush is stuck until another is sent.
SCENARIO(half_an_inheritance_does_not_outlive_the_takeover) {
  Stage stage(silent_cluster(seed, 2));
  kill_with_unflushed_writes(stage);
  const Sector slot = stage.cluster.geometry().slot(stage.cluster.volume(0).incarnation().slot);
  stage.faults.fail_commands(
      {.effect = no_space, .scope = {"h0", {}, {Operation::write}}, .count = 1});
  auto is_flush = [](const san::CommandView& command) {
    return command.operation == Operation::flush;
  };
  Life& successor = stage.cluster.start(0);
  hold_next(stage, successor, 1h, is_flush);
  stage.tripwire.arm(
      [&](Life& life, const san::CommandView& command) {
        const bool changes_slot = command.operation == Operation::compare_and_write &&
                                  command.ranges.front().first == slot.value;
        return &life == &successor && (changes_slot || is_flush(command));
      },
      0,
      [&](Life&, const san::CommandView& command) {
        require(is_flush(command), "P2", "a successor yielded with writes that it may send again");
        return san::Treatment{};
      });
  stage.wait_until([&] { return !stage.tripwire.is_armed(); }, "the flush is sent again");
  stage.finish({});
}

SCENARIO(an_orderly_restart_outlasts_the_reuse_of_its_slot) {
  ClusterOptions options = silent_cluster(seed, 2);
  options.mount_all = false;
  Stage stage(options);
  stage.mount(0);
  stage.must(stage.create(0, "image").write(0, page_bytes));
  const Lineage lineage = stage.cluster.volume(0).lineage();
  const SlotIndex slot = stage.cluster.volume(0).incarnation().slot;
  stage.must(stage.life(0).unmount());
  lose_the_cache(stage);
  stage.mount(1);
  require(stage.cluster.volume(1).incarnation().slot == slot, "progress", "the slot is unused");
  stage.mount(0);
  require_continued(stage, lineage);
  read_back_and_finish(stage);
}

// The LUN is rolled back under a running host, of which the slot is all that it can see. Its
// sessions end, or they last.
SCENARIO(a_host_stops_when_the_lun_goes_back_in_time) {
  for (bool ends_sessions : {true, false}) {
    Stage stage(silent_cluster(seed, 1));
    CheckedFile& image = stage.create(0, "image");
    const Sector slot = stage.cluster.geometry().slot(stage.cluster.volume(0).incarnation().slot);
    SectorBytes earlier;
    stage.cluster.array().peek(slot, earlier);
    stage.populate(image, 0, 1);
    stage.cluster.run_for(2s + stage.window() / 16);
    stage.must(image.write(0, page_bytes));

    stage.referee.note_doomed(stage.life(0));
    stage.cluster.array().poke(slot, earlier);
    if (ends_sessions) {
      stage.faults.drop_connections(stage.life(0), std::nullopt);
    } else {
      stage.cluster.run_for(stage.window() / 4);
    }
    require(!stage.cluster.run(image.sync()), "P1", "a sync succeeded on a LUN that had gone back");
    stage.mount(0);
    stage.finish({});
  }
}

}  // namespace
}  // namespace atsfs::sim
