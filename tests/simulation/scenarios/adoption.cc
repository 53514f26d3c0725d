// A daemon is killed while it holds leases and locks, and a peer asks for them all the while.
#include "tests/simulation/scenarios.h"
#include "tests/simulation/stage.h"
#include "tests/simulation/users/checked_locks.h"

namespace atsfs::sim {
namespace {

using enum san::Effect;
using san::Operation;

constexpr size_t home = 0, peer = 1, third = 2;
constexpr LockedRange alone{every_byte, true};

constexpr uint32_t roomy = 8;  // enough slots for lives that are killed while they start

ClusterOptions cluster_with_slots(uint64_t seed, size_t hosts, uint32_t slots) {
  ClusterOptions options = small_cluster(seed, hosts);
  options.format.max_hosts = slots;
  options.array.login_attention = false;
  fit_array(options, 16);
  return options;
}

// What other hosts see. The writer's own mark goes by its tenure.
WriteMark mark_in_root(Handle& handle) {
  const RootPage& root = handle.image().content()->root();
  return {root.write_count, root.last_writer};
}

// Host 0 has one file of each kind, with writes that no flush has covered.
class HostWithFiles : public Stage {
 public:
  explicit HostWithFiles(uint64_t seed, size_t hosts = 2, uint32_t slots = roomy)
      : Stage(cluster_with_slots(seed, hosts, slots)) {
    CheckedFile& image = create(home, "image");
    must(image.set_access(Access::exclusive));
    populate(image, 0, 2);
    close(create(home, "base"));
    must(open(home, "base").set_access(Access::shared));
    CheckedFile& unlinked = create(home, "unlinked");
    populate(unlinked, 0, 1);
    must(client(home).unlink(in_root("unlinked")));
    CheckedFile& locker = create(home, "locked");
    must(lock(home, locker.handle(), table));
    cluster.run_for(2s);
    must(image.write(5 * block_bytes, 2 * page_bytes));
    must(unlinked.write(block_bytes, page_bytes));

    written = image.id();
    read = must(cluster.volume(home).lookup(root_directory, "base")).id;
    orphan = unlinked.id();
    locked = locker.id();
    mark = image.handle().write_mark();
    roots_mark = mark_in_root(image.handle());
    for (FileId file : {written, read, orphan, locked}) {
      cluster.machine(home).mount.inherited_files.push_back(
          {file, cluster.volume(home).lineage(), file == locked ? table : nullptr});
    }
  }

  Task<Result<bool>> lock(size_t host, Handle& file, std::shared_ptr<ByteLocks> locks) {
    const auto kept = cluster.volume(host).locks(file, std::move(locks));
    co_return co_await kept->try_lock(file, {alone.range, true, {1}, {1}});
  }

  // The peer's copy of the slots is as fresh as it can be at each request.
  void begin_asking() {
    begin(ask_for_lease(written));
    begin(ask_for_lease(read));
    begin(ask_for_lock());
  }
  void stop_asking() {
    is_asking_ = false;
    wait_until([&] { return askers_ == 0; }, "the peer has stopped asking");
  }

  void kill() {
    faults.crash(life(home));
    faults.power_cut({san::PowerCut::Loss::everything});
  }

  // As a front end does. Whatever was acknowledged must be there.
  void carry_on() {
    Volume& volume = cluster.volume(home);
    require(volume.adopted(written).writer && volume.adopted(read).reader &&
                volume.adopted(locked).locks && table->size() == 1,
            "P4", "a restart alone let go of a lease or a lock");
    require(volume.adopted(orphan).writer, "P1", "a restart lost a file that was open");
    const SharedFile image = must(client(home).open(written));
    const SharedFile base = must(client(home).open(read));
    const SharedFile unlinked = must(client(home).open(orphan), "P1");
    must(image->set_access(Access::exclusive));
    must(base->set_access(Access::shared));
    cluster.run(volume.end_adoption());
    for (const SharedFile& file : {image, unlinked}) {
      must(file->verify(), "P1");
      must(file->write(7 * block_bytes, page_bytes));
    }
    require(image->handle().write_mark() == mark && mark_in_root(image->handle()) == roots_mark,
            "P4", "a migration's target would take a restart for another writer");
    cluster.run_for(window() / 4);
    stop_asking();
    for (const SharedFile& file : {image, base, unlinked}) must(file->close());
  }

  void end() {
    stop_asking();
    cluster.machine(home).mount.inherited_files.clear();
    if (life(home).is_serving()) cluster.run(cluster.volume(home).end_adoption());
    table->pass_to({});
    finish({});
  }

  FileId written, read, orphan, locked;
  WriteMark mark, roots_mark;
  const std::shared_ptr<ByteLocks> table = std::make_shared<ByteLocks>();

 private:
  Task<Status> ask_for_lease(FileId file) {
    ++askers_;
    CO_ASSIGN(const auto handle, co_await cluster.volume(peer).open(file));
    while (is_asking_) {
      const Status taken = co_await handle->set_access(Access::exclusive);
      require(!taken || !is_asking_, "P4", "a peer took a lease in the middle of a restart");
    }
    --askers_;
    co_return co_await handle->close();
  }

  Task<Status> ask_for_lock() {
    ++askers_;
    CO_ASSIGN(const auto handle, co_await cluster.volume(peer).open(locked));
    const auto own_table = std::make_shared<ByteLocks>();
    while (is_asking_) {
      CO_ASSIGN(const bool granted, co_await lock(peer, *handle, own_table));
      require(!granted, "exclusion", "a peer took a lock in the middle of a restart");
      co_await cluster.world().sleep(2ms);
    }
    --askers_;
    co_return co_await handle->close();
  }

  bool is_asking_ = true;
  int askers_ = 0;
};

// Starts host 0, and kills it as it sends a step. False if it has mounted before that step.
bool kill_at_step(HostWithFiles& stage, uint64_t step, bool lands) {
  Life& life = stage.cluster.start(home);
  stage.tripwire.arm_for_step(life, step, [&](Life&, const san::CommandView& command) {
    return stage.faults.hold(life, command.id, lands ? hold_reply : hold_in_fabric, 1h);
  });
  stage.wait_until([&] { return !stage.tripwire.is_armed() || !life.is_mounting(); }, "the step");
  const bool was_mounting = !stage.tripwire.is_armed();
  stage.tripwire.disarm();
  stage.cluster.run_for(1ms);
  stage.kill();
  return was_mounting;
}

// Holds back the next command of `life` of that kind to that sector.
void hold_next(Stage& stage, Life& life, Operation operation, Sector sector, san::Effect effect,
               Duration duration) {
  stage.tripwire.arm(
      [&](Life& sender, const san::CommandView& command) {
        return &sender == &life && command.operation == operation &&
               command.ranges.front().first == sector.value;
      },
      0,
      [&](Life&, const san::CommandView& command) {
        return stage.faults.hold(life, command.id, effect, duration);
      });
  stage.wait_until([&] { return !stage.tripwire.is_armed(); }, "the command is held");
}

SCENARIO(a_restart_keeps_its_leases_and_locks) {
  HostWithFiles stage(seed);
  stage.begin_asking();
  stage.kill();
  stage.mount(home);
  stage.cluster.run_for(stage.window() / 4);  // the front end is slow
  stage.carry_on();
  stage.end();
}

// The flush of its inherited writes is prompt, and that of its replay is not.
SCENARIO(a_restart_keeps_its_leases_however_slow_its_flush) {
  HostWithFiles stage(seed);
  stage.kill();
  Life& next = stage.cluster.start(home);
  stage.faults.hinder(next, {hold_inside, {.operations = {Operation::flush}}, 50s, {}, 1});
  stage.cluster.run_for(49s);
  const bool has_waited = next.is_mounting();
  stage.wait_until([&] { return !next.is_mounting(); }, "the restart has ended");
  stage.carry_on();
  require(has_waited, "progress", "the fault missed the restart");
  stage.end();
}

SCENARIO(a_restart_gets_past_a_lost_flush) {
  for (uint64_t skip : {0, 1, 2}) {
    HostWithFiles stage(seed);
    stage.kill();
    Life& next = stage.cluster.start(home);
    stage.faults.hinder(next, {hold_in_fabric, {.operations = {Operation::flush}}, 1h, 1, skip});
    stage.cluster.run_for(20s);
    require(!next.is_mounting(), "P5", "a restart waited for a flush that was lost");
    stage.faults.heal();
    stage.carry_on();
    stage.end();
  }
}

// The successor is killed at each of its steps, and its own successor at every ninth.
void kill_an_adoption_at_every_step(uint64_t seed, uint32_t slots) {
  bool was_mounting = true;
  for (uint64_t step = 0; was_mounting; ++step) {
    for (uint64_t second = (step + seed) % 9; second < 54; second += 9) {
      HostWithFiles stage(seed, 2, slots);
      stage.begin_asking();
      stage.kill();
      was_mounting = kill_at_step(stage, step, second % 2 == 0);
      kill_at_step(stage, second, step % 2 == 0);
      stage.mount(home);
      stage.carry_on();
      stage.end();
    }
  }
}

SCENARIO(an_adoption_may_be_killed_at_any_step) { kill_an_adoption_at_every_step(seed, roomy); }

SCENARIO(an_adoption_with_every_slot_taken_may_be_killed_at_any_step) {
  kill_an_adoption_at_every_step(seed, 2);
}

SCENARIO(a_restart_with_every_slot_taken_keeps_only_what_is_open) {
  HostWithFiles stage(seed, 2, 2);
  stage.close(stage.create(home, "forgotten"));
  stage.must(stage.open(home, "forgotten").set_access(Access::shared));
  stage.begin_asking();
  stage.kill();
  stage.mount(home);
  stage.cluster.run_for(stage.window() / 4);
  stage.must(stage.open(peer, "forgotten").write(0, page_bytes), "P5");
  stage.carry_on();
  stage.end();
}

// Its heartbeat is in a rescue slot meanwhile.
SCENARIO(a_slow_restart_is_not_taken_over_for_the_slot_that_it_keeps) {
  HostWithFiles stage(seed, 2, 2);
  Life& first = stage.life(home);
  stage.kill();
  Life& second = stage.cluster.start(home);
  const san::SectorRange lease{stage.cluster.geometry().lease(stage.written.index).value, 1};
  const Duration delay = 2 * stage.window();
  stage.referee.note_delayed(second, delay);
  stage.cluster.array().inject(
      {.effect = slow,
       .scope = {.operations = {Operation::compare_and_write}, .sectors = lease},
       .count = 1,
       .skip = 1,
       .delay = delay});
  stage.wait_until([&] { return first.fate.recovered.has_come(); }, "the slot is kept");
  stage.wait_until([&] { return second.has_mounted() || second.is_over(); }, "the restart ends");
  require(!second.fate.deposed.has_come(), "P8", "a host that was beating was taken over");
  stage.carry_on();
  stage.end();
}

// The peer sweeps after the first life while the orphan's lease is with the second's rescue slot.
SCENARIO(an_orphan_is_freed_if_its_rescuer_dies) {
  HostWithFiles stage(seed, 2, 2);
  Life& first = stage.life(home);
  stage.kill();
  Life& second = stage.cluster.start(home);
  stage.wait_until([&] { return first.fate.shut_out.has_come(); }, "the first life is drained");
  stage.cluster.run_for(1ms);
  const Sector slot = stage.cluster.geometry().slot(first.volume().incarnation().slot);
  hold_next(stage, second, Operation::compare_and_write, slot, hold_reply, 1h);
  stage.wait_until([&] { return second.is_over() && !second.fate.has_slot; },
                   "both slots are free");
  stage.end();
}

// The second life dies with two slots. The peer takes the one that it had kept, and the third life
// takes its rescue slot, with the orphan's lease. So the third has no next life to pass that to.
SCENARIO(an_orphan_is_freed_if_a_peer_takes_the_slot_that_its_rescuer_needs) {
  HostWithFiles stage(seed, 2, 2);
  Life& first = stage.life(home);
  stage.kill();
  Life& second = stage.cluster.start(home);
  stage.wait_until([&] { return first.fate.recovered.has_come(); }, "the slot is kept");
  stage.faults.crash(second);

  stage.begin(stage.client(peer).evict(second));
  stage.cluster.run_for(100ms);
  stage.faults.pause(stage.life(peer), stage.window() / 4);
  Life& last = stage.cluster.start(home);
  stage.wait_until([&] { return second.fate.recovered.has_come(); }, "the rescue slot is taken");
  stage.faults.pause(last, stage.window() / 2);  // while the peer sweeps
  stage.wait_until([&] { return last.is_serving(); }, "the third life has mounted");
  require(!last.volume().adopted(stage.orphan).writer, "progress", "the peer came too late");
  stage.end();
}

SCENARIO(a_file_is_read_while_its_lease_is_in_a_rescue_slot) {
  HostWithFiles stage(seed, 2, 2);
  Life& first = stage.life(home);
  stage.kill();
  Life& second = stage.cluster.start(home);
  stage.wait_until([&] { return first.fate.shut_out.has_come(); }, "the first life is drained");
  stage.cluster.run_for(1ms);
  const Sector slot = stage.cluster.geometry().slot(first.volume().incarnation().slot);
  hold_next(stage, second, Operation::compare_and_write, slot, hold_in_fabric, 1s);
  CheckedFile& image = stage.open(peer, "image");
  stage.must(image.read(0, KiB), "P8");
  stage.close(image);
  stage.wait_until([&] { return second.is_serving(); }, "the second has mounted");
  stage.carry_on();
  stage.end();
}

// With timed fencing a restart keeps no slot, so whatever its rescue slot held would lapse unswept.
SCENARIO(an_orphan_is_freed_if_its_rescuer_keeps_nothing) {
  ClusterOptions options = cluster_with_slots(seed, 2, 2);
  options.format.stale_window = 15s;
  options.format.timed_fencing = true;
  options.format.max_io_delay = 5s;
  options.array.reservations = san::Reservations::none;
  Stage stage(options);
  CheckedFile& orphan = stage.create(home, "unlinked");
  stage.populate(orphan, 0, 1);
  stage.must(stage.client(home).unlink(in_root("unlinked")));
  Life& first = stage.life(home);
  stage.cluster.machine(home).mount.inherited_files.push_back(
      {orphan.id(), first.volume().lineage()});
  stage.faults.crash(first);
  Life& second = stage.cluster.start(home);
  stage.wait_until([&] { return first.fate.recovered.has_come(); }, "the first life is recovered");
  stage.faults.pause(second, stage.window() / 2);
  stage.wait_until([&] { return second.is_serving(); }, "the second has mounted");
  stage.cluster.run(second.volume().end_adoption());
  stage.finish({});
}

// The root says how far the first life's journal was applied, which is no measure for the second's.
SCENARIO(an_adopted_tenure_is_replayed_from_both_journals) {
  HostWithFiles stage(seed);
  stage.kill();
  stage.mount(home);
  const SharedFile image = stage.must(stage.client(home).open(stage.written));
  stage.populate(*image, 8, 1);
  stage.kill();
  stage.wait_for_recovery(stage.life(home));
  const auto recovered = stage.must(stage.cluster.volume(peer).open(stage.written));
  require(recovered->size() > 8 * block_bytes, "P1", "a write that was synced is lost");
  stage.must(recovered->close());
  stage.end();
}

SCENARIO(what_nobody_reopens_is_given_back) {
  HostWithFiles stage(seed);
  stage.kill();
  stage.table->drop_opening({1});
  stage.mount(home);
  stage.cluster.run(stage.cluster.volume(home).end_adoption());
  for (const char* name : {"image", "base"})
    stage.must(stage.open(peer, name).write(0, page_bytes), "P5");
  require(stage.must(
              stage.lock(peer, stage.open(peer, "locked").handle(), std::make_shared<ByteLocks>())),
          "lock release", "a lock that nobody holds outlived a restart");
  stage.end();
}

SCENARIO(an_adopted_lease_can_be_handed_off_before_the_adoption_ends) {
  HostWithFiles stage(seed);
  const Life& dead = stage.life(home);
  stage.kill();
  stage.mount(home);
  CheckedFile& wanted = stage.open(peer, "image");
  require(failed_with(stage.cluster.run(wanted.write(0, page_bytes)), Code::busy), "P4",
          "an adopted lease was not held");
  stage.must(stage.client(home).handoff(stage.written, "h1", HandoffMode::release));
  stage.must(wanted.write(0, page_bytes), "P4");
  stage.must(wanted.verify(), "P1");
  stage.referee.check_carried(dead, stage.life(home), stage.written);
  stage.end();
}

SCENARIO(nothing_is_adopted_once_a_write_may_be_lost) {
  HostWithFiles stage(seed);
  stage.kill();
  stage.cluster.machine(home).memory->bytes()[0] ^= 0x80;
  stage.mount(home);
  Volume& volume = stage.cluster.volume(home);
  require(!volume.adopted(stage.written).writer && !volume.adopted(stage.locked).locks &&
              stage.table->size() == 0,
          "P1", "a guest was to go on although its writes may be lost");
  stage.must(stage.open(peer, "image").write(0, page_bytes), "P5");
  stage.end();
}

// The array refuses the write that would pass the lock, so the lock lapses and the peer takes it.
SCENARIO(a_lock_that_could_not_be_passed_is_dropped) {
  HostWithFiles stage(seed);
  stage.kill();
  const Sector record = stage.cluster.geometry().directory(stage.locked.index);
  stage.faults.fail_commands(
      {.effect = no_space,
       .scope = {"h0", {}, {Operation::compare_and_write}, {{record.value, 1}}},
       .count = 1});
  stage.mount(home);
  const bool is_granted = stage.must(
      stage.lock(peer, stage.open(peer, "locked").handle(), std::make_shared<ByteLocks>()));
  require(is_granted, "lock release", "a lock outlived its host");
  require(stage.table->size() == 0 && !stage.cluster.volume(home).adopted(stage.locked).locks,
          "exclusion", "two hosts hold one lock");
  stage.end();
}

SCENARIO(a_lock_is_not_reported_free_during_a_restart) {
  HostWithFiles stage(seed);
  const auto locks = stage.cluster.volume(peer).locks(stage.open(peer, "locked").handle(),
                                                      std::make_shared<ByteLocks>());
  auto look = [&]() -> Task<Status> {
    co_await stage.cluster.world().sleep(1ms);
    CO_ASSIGN(const auto holder, co_await locks->find_remote_holder(alone));
    require(holder.has_value(), "exclusion", "a lock that was held was reported free");
    co_return ok();
  };
  const auto& looked = stage.begin(look());
  hold_next(stage, stage.life(peer), Operation::read,
            stage.cluster.geometry().directory(stage.locked.index), hold_reply, 200ms);
  stage.faults.crash(stage.life(home));
  stage.mount(home);
  stage.wait_until([&] { return looked.has_value(); }, "the peer has its answer");
  stage.end();
}

SCENARIO(a_restart_does_not_make_a_guest_of_a_plain_writer) {
  HostWithFiles stage(seed);
  const Token token = stage.create(home, "plain").handle().token();
  stage.cluster.machine(home).mount.inherited_files.push_back({token.file, token.lineage});
  stage.kill();
  stage.mount(home);
  const std::unique_ptr<Handle> restored = stage.cluster.volume(home).restore(token);
  stage.must(stage.cluster.volume(home).carry_on(*restored));
  const auto table = std::make_shared<ByteLocks>();
  require(stage.must(stage.lock(peer, stage.open(peer, "plain").handle(), table)), "lock release",
          "a lock was refused that nobody held");
  stage.must(restored->close());
  stage.end();
}

SCENARIO(a_migrations_target_stays_named_across_its_restart) {
  HostWithFiles stage(seed, 3);
  CheckedFile& image = stage.create(peer, "migrating");
  stage.must(image.set_access(Access::exclusive));
  stage.must(stage.client(home).handoff(image.id(), "h0", HandoffMode::name_only));
  stage.cluster.machine(home).mount.inherited_files.push_back({image.id()});
  stage.must(image.set_access(Access::none));
  stage.cluster.run_for(30s);
  stage.kill();
  stage.mount(home);
  stage.cluster.run_for(15s);
  CheckedFile& intruder = stage.open(third, "migrating");
  require(failed_with(stage.cluster.run(intruder.set_access(Access::exclusive)), Code::busy), "P4",
          "a third host took an image that was handed off");
  stage.cluster.run_for(20s);
  stage.must(intruder.set_access(Access::exclusive), "P5");
  stage.end();
}

// Each round trip takes a millisecond. The guests have all made first writes since the checkpoint.
SCENARIO(a_restart_with_125_images_takes_few_round_trips) {
  for (bool resets : {false, true}) {
    ClusterOptions options{.seed = seed, .qualified = !resets};
    options.array.bytes = 64 * GiB;
    options.array.fabric_delay = options.array.reply_delay = {};
    options.array.service_delay = {1ms, 1ms};
    Stage stage(options);
    std::vector<CheckedFile*> images;
    for (int index = 0; index < 125; ++index) {
      CheckedFile& image = *images.emplace_back(&stage.create(home, fmt::format("{}", index)));
      stage.populate(image, 0, 1);
      stage.cluster.machine(home).mount.inherited_files.push_back(
          {image.id(), stage.cluster.volume(home).lineage()});
    }
    stage.cluster.run_for(2s);
    for (CheckedFile* image : images) stage.begin(image->write(block_bytes, 4 * KiB));
    stage.cluster.run_for(100ms);
    stage.faults.crash(stage.life(home));

    const Duration killed = stage.cluster.world().elapsed();
    stage.mount(home);
    const Duration mounted = stage.cluster.world().elapsed();
    int running = images.size();
    auto reopen = [&](FileId file) -> Task<Status> {
      CO_ASSIGN(const SharedFile image, co_await stage.client(home).open(file));
      CO_TRY(co_await image->set_access(Access::exclusive));
      CO_TRY(co_await image->write(0, 4 * KiB));
      --running;
      co_return co_await image->close();
    };
    for (CheckedFile* image : images) stage.begin(reopen(image->id()));
    stage.wait_until([&] { return running == 0; }, "every guest has written");
    const Duration pause = stage.cluster.world().elapsed() - killed;
    trace("mounted after {}, and written after {}", format_duration(mounted - killed),
          format_duration(pause));
    require(pause < 150ms, "cost", "a restart took {}", format_duration(pause));
    stage.cluster.run(stage.cluster.volume(home).end_adoption());
    stage.cluster.machine(home).mount.inherited_files.clear();
    stage.finish({});
  }
}

}  // namespace
}  // namespace atsfs::sim
