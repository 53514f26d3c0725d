// fcntl and flock locks between hosts: what random users and faults rarely show.
#include "layout/pages.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/stage.h"
#include "tests/simulation/users/checked_locks.h"

namespace atsfs::sim {
namespace {

using enum san::Effect;
using san::Operation;

constexpr LockedRange alone{every_byte, true}, together{every_byte, false};
const std::function<bool()> for_ever = [] { return true; };

// An owner with an opening of its own, and the only one on its host.
struct Locker : CheckedLocks {
  Locker(Stage& stage, size_t host, CheckedFile& opened)
      : CheckedLocks(stage.referee, stage.life(host), opened, std::make_shared<ByteLocks>()),
        file(opened) {}
  Locker(Stage& stage, size_t host, std::string name = "file")
      : Locker(stage, host, stage.open(host, std::move(name))) {}

  CheckedFile& file;
};

struct LockStage : Stage {
  explicit LockStage(ClusterOptions options) : Stage(std::move(options)) {
    close(create(0, "file"));
  }
  LockStage(uint64_t seed, size_t hosts) : LockStage(small_cluster(seed, hosts)) {}

  Duration now() { return cluster.world().elapsed(); }
  Sector record_of(const Locker& locker) {
    return cluster.geometry().directory(locker.file.id().index);
  }
  void require_refusal(Task<Status> request) {
    require(failed_with(cluster.run(std::move(request)), Code::busy), "exclusion",
            "a lock that was held was not refused");
  }
  // Counts the commands that touch the record from now on.
  void count_commands(Sector record, uint64_t& count) {
    cluster.intercept = [record, &count](Life&, const san::CommandView& command) {
      count += !command.ranges.empty() && command.ranges.front().first == record.value;
      return san::Treatment{};
    };
  }
};

SCENARIO(a_lock_excludes_and_its_data_follows_it) {
  LockStage stage(seed, 2);
  Locker first(stage, 0), second(stage, 1);
  for (uint64_t turn = 0; turn < 2 * cells; ++turn) {
    Locker &holder = turn % 2 ? first : second, &other = turn % 2 ? second : first;
    stage.must(holder.lock(alone));
    for (uint64_t cell = 0; cell < cells; ++cell) stage.must(holder.read(cell));
    stage.must(holder.write(turn % cells), "lock data");
    stage.require_refusal(other.lock(together));
    stage.must(other.test(together));
    stage.must(holder.unlock_all());
  }
  stage.finish();
}

SCENARIO(a_lock_costs_two_commands_and_an_unlock_one) {
  LockStage stage(seed, 2);
  Locker locker(stage, 1);
  uint64_t commands = 0;
  stage.count_commands(stage.record_of(locker), commands);
  stage.must(locker.lock(alone));
  require(commands == 2, "cost", "a lock took {} commands", commands);
  stage.must(locker.unlock_all());
  stage.cluster.run_for(stage.window());
  require(commands == 3, "cost", "a lock and an unlock took {} commands", commands);
  stage.cluster.intercept = nullptr;
  stage.finish();
}

// The lease then does not change hands, which would have outdated the reader's copy of the map.
void write_beside_a_lock(Stage& stage, Locker& holder, CheckedFile& other_descriptor) {
  stage.must(holder.lock(alone));
  stage.must(other_descriptor.write(0, 64));
  stage.must(holder.unlock_all());
}

SCENARIO(data_follows_a_lock_although_the_lease_stays) {
  LockStage stage(seed, 2);
  Locker writer(stage, 0), reader(stage, 1);
  CheckedFile& other_descriptor = stage.open(0, "file");
  stage.must(other_descriptor.truncate(0));
  stage.must(reader.file.read(0, 64));
  write_beside_a_lock(stage, writer, other_descriptor);
  stage.must(reader.lock(together));
  stage.must(reader.read(0));
  stage.finish();
}

SCENARIO(a_map_that_was_loading_before_a_lock_is_not_kept) {
  LockStage stage(seed, 2);
  Locker writer(stage, 0), reader(stage, 1);
  CheckedFile& other_descriptor = stage.open(0, "file");
  stage.must(other_descriptor.truncate(0));
  stage.cluster.run_for(2s);
  // The second copy of the writer's journal is the last place in which a load looks for changes.
  const Geometry& geometry = stage.cluster.geometry();
  const Sector second_copy = geometry.journal(stage.life(0).volume().incarnation().slot, {}, 1);
  auto ends_the_load = [&](Life& life, const san::CommandView& command) {
    return &life == &stage.life(1) && command.operation == Operation::read &&
           command.ranges.front().first - second_copy.value <
               geometry.journal_capacity * page_sectors;
  };
  stage.tripwire.arm(ends_the_load, 0, [&](Life& life, const san::CommandView& command) {
    return stage.faults.hold(life, command.id, hold_reply, 200ms);
  });
  const auto& unlocked_read = stage.begin(reader.file.read(0, 64));
  stage.wait_until([&] { return !stage.tripwire.is_armed(); }, "the reader loads the map");
  stage.cluster.run_for(10ms);
  write_beside_a_lock(stage, writer, other_descriptor);
  stage.must(reader.lock(together));
  require(!unlocked_read, "progress", "the fault missed the read");
  stage.wait_until([&] { return unlocked_read.has_value(); }, "the first read returns");
  stage.must(reader.read(0));
  stage.finish();
}

SCENARIO(a_lock_ends_with_the_takeover_and_no_sooner) {
  LockStage stage(seed, 3);
  Locker victim(stage, 0), heir(stage, 1);
  stage.must(victim.lock(alone));
  stage.must(victim.write(4));
  stage.faults.pause(stage.life(0), 3 * stage.window());
  const Duration limit = stage.now() + 2 * stage.window();
  stage.must(heir.lock(alone, [&] { return stage.now() < limit; }), "lock release");
  stage.must(heir.read(4));
  stage.must(heir.write(4), "lock data");
  stage.cluster.run_for(3 * stage.window());
  require(!stage.cluster.run(victim.write(4)) && !stage.cluster.run(victim.lock(together)), "P3",
          "a holder went on after its takeover");
  stage.finish();
}

ClusterOptions one_free_index(uint64_t seed) {
  ClusterOptions options = small_cluster(seed, 3);
  options.format.max_files = 2;
  fit_array(options, 16);
  return options;
}

SCENARIO(a_deleted_files_locks_bind_nobody) {
  LockStage stage(one_free_index(seed));
  Locker old(stage, 1);
  stage.must(old.lock(alone));
  stage.must(stage.client(0).unlink(in_root("file")));
  // The sector is a directory's name bucket in between.
  const FileId directory = stage.must(stage.client(0).make_directory(in_root("directory")));
  require(stage.must(stage.client(2).list(directory)).empty(), "P10", "a new directory has names");
  stage.must(stage.client(0).remove_directory(in_root("directory")));
  stage.close(stage.create(0, "file"));

  Locker holder(stage, 0), rival(stage, 2);
  stage.must(holder.lock(alone), "lock release");
  const Status late = stage.cluster.run(old.lock({flock_byte, true}));
  stage.must(old.unlock_all());
  stage.require_refusal(rival.lock(alone));
  require(failed_with(late, Code::stale), "exclusion", "a deleted file took a lock");
  stage.finish({});
}

// The command wins, its reply is lost, and the record cannot be read back.
void fail_unawares(LockStage& stage, Sector record, Task<Status> request) {
  auto writes_it = [=](Life&, const san::CommandView& command) {
    return command.operation == Operation::compare_and_write &&
           command.ranges.front().first == record.value;
  };
  stage.tripwire.arm(writes_it, 0, [&](Life&, const san::CommandView&) {
    stage.faults.later(0s, [&] {
      stage.faults.fail_commands(
          {medium_error, {"h0", {}, {Operation::read}, {{record.value, 1}}}});
    });
    return san::Treatment{lose_reply};
  });
  stage.referee.note_failing_commands();
  require(failed_with(stage.cluster.run(std::move(request)), Code::io), "progress",
          "the fault missed its request");
  stage.faults.heal();
}

SCENARIO(a_lock_that_won_unawares_is_given_back) {
  LockStage stage(seed, 2);
  Locker unlucky(stage, 0), next(stage, 1);
  fail_unawares(stage, stage.record_of(unlucky), unlucky.lock(alone));
  stage.cluster.run_for(stage.window());
  stage.must(next.lock(alone), "lock release");
  stage.finish();
}

SCENARIO(an_unlock_that_failed_is_finished_later) {
  LockStage stage(seed, 2);
  Locker unlucky(stage, 0), next(stage, 1);
  stage.must(unlucky.lock(alone));
  stage.faults.fail_commands({medium_error, {"h0", {}, {}, {{stage.record_of(next).value, 1}}}});
  require(!stage.cluster.run(unlucky.unlock_all()), "progress", "the fault missed its request");
  stage.faults.heal();
  stage.cluster.run_for(stage.window());
  stage.must(next.lock(alone), "lock release");
  stage.finish();
}

// The write of the lock is overtaken by a rival's whole life, of which this host has yet to hear.
SCENARIO(a_rival_that_has_just_been_recovered_refuses_nobody) {
  LockStage stage(seed, 3);
  Locker slow(stage, 1), rival(stage, 2);
  const Sector record = stage.record_of(slow);
  san::CommandId held;
  stage.tripwire.arm(
      [&](Life&, const san::CommandView& command) {
        return command.operation == Operation::compare_and_write &&
               command.ranges.front().first == record.value;
      },
      0,
      [&](Life& life, const san::CommandView& command) {
        return stage.faults.hold(life, held = command.id, hold_in_fabric, 1min);
      });
  const auto& locked = stage.begin(slow.lock(alone));
  stage.wait_until([&] { return !stage.tripwire.is_armed(); }, "the lock is being written");
  stage.must(rival.lock(alone));
  stage.faults.crash(stage.life(2));
  stage.mount(2);
  stage.cluster.array().release(held);
  stage.wait_until([&] { return locked.has_value(); }, "the request has returned");
  require(locked->has_value(), "lock release", "a lock was refused for a host that has ended");
  stage.finish();
}

SCENARIO(a_full_record_refuses_locks_but_no_unlock) {
  LockStage stage(seed, 2);
  Locker greedy(stage, 0), next(stage, 1);
  stage.must(greedy.lock({all_cells, true}));
  Status status;
  for (uint64_t byte = 1000; status; byte += 2) {
    status = stage.cluster.run(greedy.lock({{byte, byte}, true}));
  }
  require(failed_with(status, Code::too_large), "exclusion", "{}", status.error().message);
  stage.must(greedy.unlock({2, 2}), "lock release");
  stage.require_refusal(next.lock({{1, 1}, false}));
  stage.must(greedy.unlock({1000, every_byte.last}), "lock release");
  stage.must(next.lock({{2, 2}, true}), "lock release");
  stage.finish();
}

// Locks again as soon as it has unlocked.
Task<Status> keep_locking(Stage& stage, Locker& locker, LockedRange lock, Duration until,
                          uint64_t& turns) {
  for (VirtualTime& world = stage.cluster.world(); world.elapsed() < until; ++turns) {
    CO_TRY(co_await locker.lock(lock, for_ever));
    co_await world.sleep(20ms);
    CO_TRY(co_await locker.unlock_all());
  }
  co_return ok();
}

// Returns the turns of each host.
std::vector<uint64_t> compete(LockStage& stage, Duration duration, auto lock_of_host) {
  std::deque<Locker> lockers;
  std::vector<uint64_t> turns(stage.cluster.hosts());
  for (size_t host = 0; host < turns.size(); ++host) lockers.emplace_back(stage, host);
  uint64_t commands = 0;
  stage.count_commands(stage.record_of(lockers[0]), commands);
  const Duration until = stage.now() + duration;
  std::vector<const std::optional<Status>*> outcomes;
  for (size_t host = 0; host < turns.size(); ++host) {
    outcomes.push_back(
        &stage.begin(keep_locking(stage, lockers[host], lock_of_host(host), until, turns[host])));
  }
  for (const auto* outcome : outcomes) {
    stage.wait_until([&] { return outcome->has_value(); }, "all have had their last turn");
    require((*outcome)->has_value(), "progress", "a waiter failed");
  }
  stage.cluster.intercept = nullptr;
  trace("turns: {}; {} commands", fmt::join(turns, " "), commands);
  return turns;
}

void require_fair(const std::vector<uint64_t>& turns) {
  const auto [fewest, most] = std::ranges::minmax(turns);
  require(most <= fewest + 2, "fairness", "one host had {} turns, and another {}", most, fewest);
}

SCENARIO(hosts_that_wait_for_a_lock_are_served_in_turn) {
  LockStage stage(seed, 6);
  require_fair(compete(stage, 10s, [](size_t) { return alone; }));
  stage.finish();
}

SCENARIO(readers_that_overlap_do_not_starve_a_writer) {
  LockStage stage(seed, 6);
  const auto turns = compete(stage, 10s, [](size_t host) { return host ? together : alone; });
  require(turns[0] >= 20, "fairness", "the writer had {} turns in 10 s", turns[0]);
  stage.finish();
}

SCENARIO(a_reader_does_not_wait_for_ever_behind_a_waiting_writer) {
  LockStage stage(seed, 3);
  Locker parent(stage, 0), writer(stage, 1), child(stage, 2);
  stage.must(parent.lock(together));
  const auto& written = stage.begin(writer.lock(alone, for_ever));
  stage.cluster.run_for(1s);
  stage.must(child.lock(together), "fairness");
  stage.must(child.unlock_all());
  const Duration limit = stage.now() + 3s;
  stage.must(child.lock(together, [&] { return stage.now() < limit; }), "fairness");
  stage.must(child.unlock_all());
  stage.must(parent.unlock_all());
  stage.wait_until([&] { return written.has_value(); }, "the writer has its lock");
  stage.finish();
}

SCENARIO(a_thousand_waiters_poll_at_a_bounded_rate) {
  LockStage stage(seed, 2);
  Locker holder(stage, 0);
  stage.must(holder.lock(alone));
  CheckedFile& file = stage.open(1, "file");
  const auto table = std::make_shared<ByteLocks>();
  std::deque<CheckedLocks> waiters;
  bool is_patient = true;
  std::vector<const std::optional<Status>*> outcomes;
  while (waiters.size() < 1000) {
    CheckedLocks& waiter = waiters.emplace_back(stage.referee, stage.life(1), file, table);
    outcomes.push_back(&stage.begin(waiter.lock(alone, [&] { return is_patient; })));
  }
  stage.cluster.run_for(3s);
  uint64_t commands = 0;
  stage.count_commands(stage.record_of(holder), commands);
  stage.cluster.run_for(4s);
  require(commands <= 4 * 510, "P12", "waiters sent {} commands in 4 s", commands);
  stage.cluster.intercept = nullptr;
  is_patient = false;
  for (const auto* outcome : outcomes) {
    stage.wait_until([&] { return outcome->has_value(); }, "every waiter has given up");
  }
  stage.finish();
}

SCENARIO(forty_eight_hosts_share_a_lock_and_then_take_turns) {
  ClusterOptions options = small_cluster(seed, 48);
  fit_array(options, 200);
  LockStage stage(options);
  {
    std::deque<Locker> lockers;
    for (size_t host = 0; host < 48; ++host) {
      stage.must(lockers.emplace_back(stage, host).lock({{2, 4}, false}));
    }
    // As in SQLite: a reader passes the gate while one reserves, and that one then closes the gate.
    stage.must(lockers[0].lock({{1, 1}, true}));
    stage.must(lockers[1].lock({{0, 0}, false}));
    stage.must(lockers[1].unlock({0, 0}));
    stage.must(lockers[0].lock({{0, 0}, true}));
    for (size_t host = 1; host < 48; ++host) {
      stage.require_refusal(lockers[0].lock({{2, 4}, true}));
      stage.must(lockers[host].unlock_all());
    }
    stage.must(lockers[0].lock({{2, 4}, true}));
    stage.must(lockers[0].unlock_all());
  }
  stage.cluster.run_for(stage.window());
  require_fair(compete(stage, 10s, [](size_t) { return alone; }));
  stage.finish({});
}

}  // namespace
}  // namespace atsfs::sim
