// A peer takes a host over while its guests have unsynced writes, and the host comes back. Guest
// checks whatever is woken or refused.
#include "tests/simulation/scenarios.h"
#include "tests/simulation/stage.h"
#include "tests/simulation/users/checked_locks.h"
#include "tests/simulation/users/guest.h"

namespace atsfs::sim {
namespace {

using enum san::Effect;
using san::Operation;

class Story : public Stage {
 public:
  using Stage::Stage;
  explicit Story(uint64_t seed, size_t hosts = 2) : Stage(small_cluster(seed, hosts)) {}

  Guest& add_guest() { return guests_.emplace_back(referee, life(0)); }
  // On host 0, with two blocks that are checkpointed.
  Guest& start_guest(std::string image) {
    Guest& guest = add_guest();
    must(guest.attach(client(0), in_root(std::move(image)), Access::exclusive));
    populate(guest.disk(0), 0, 2);
    cluster.run_for(2s);
    return guest;
  }

  // The daemon lives, but nothing more of it reaches the array, a checkpoint's flush included.
  void cut_off() { faults.stall(life(0), hold_in_fabric, 4 * window()); }
  void lose_the_cache() { faults.power_cut({san::PowerCut::Loss::everything}); }
  void fail_flushes() { faults.fail_commands({medium_error, {"h0", {}, {Operation::flush}}}); }
  void await_takeover() { wait_for_recovery(life(0)); }
  void rejoin() {
    faults.heal();
    wait_until([&] { return life(0).is_over(); }, "the host knows of its fence");
    mount(0);
  }
  void take_over_and_rejoin() {
    cut_off();
    await_takeover();
    rejoin();
  }

  void require_resumed(Guest& guest) {
    const auto refusal = cluster.run(guest.wake(life(0)));
    if (refusal) report_broken("resume", "a guest was refused: " + refusal->error.message);
    must(guest.disk(0).write(0, page_bytes));
    must(guest.disk(0).sync());
  }
  void require_refused(Guest& guest, std::string_view reason) {
    const auto refusal = cluster.run(guest.wake(life(0)));
    require(refusal && refusal->is_final() && refusal->error.message.contains(reason), "resume",
            "a guest was not refused with '{}'", reason);
  }
  void lock_and_let_go(size_t host, std::string image, Access access = Access::exclusive) {
    CheckedFile& file = open(host, std::move(image));
    must(file.set_access(access));
    close(file);
  }
  void end() {
    for (Guest& guest : guests_) cluster.run(guest.end());
    finish({});
  }

 private:
  std::list<Guest> guests_;
};

SCENARIO(a_guest_resumes_beside_one_that_was_started_elsewhere) {
  Story story(seed);
  Guest &moved = story.start_guest("moved"), &neighbour = story.start_guest("neighbour");
  for (Guest* guest : {&moved, &neighbour}) {
    story.must(guest->disk(0).write(0, 2 * page_bytes));
    story.must(guest->disk(0).write(4 * block_bytes, 2 * page_bytes));
  }
  story.cut_off();
  story.await_takeover();
  CheckedFile& elsewhere = story.open(1, "moved");
  story.must(elsewhere.write(0, 2 * page_bytes));
  story.rejoin();
  story.require_refused(moved, "h1 has held");
  story.require_resumed(neighbour);
  story.must(elsewhere.write(0, page_bytes), "P4");
  story.take_over_and_rejoin();
  story.require_resumed(neighbour);
  story.end();
}

SCENARIO(a_guest_that_was_resumed_twice_outlives_a_restart) {
  Story story(seed);
  Guest& guest = story.start_guest("image");
  for (int takeover = 0; takeover < 2; ++takeover) {
    story.take_over_and_rejoin();
    story.require_resumed(guest);
  }
  story.faults.crash(story.life(0));
  story.mount(0);
  story.require_resumed(guest);
  story.end();
}

SCENARIO(a_rival_that_has_only_just_joined_is_named) {
  ClusterOptions options = small_cluster(seed, 3);
  options.mount_all = false;  // so that no slot has the rival's name when host 0 rejoins
  Story story(options);
  story.mount(0);
  story.mount(1);
  constexpr size_t rival = 2;
  Guest& guest = story.start_guest("image");
  story.take_over_and_rejoin();
  story.mount(rival);
  story.lock_and_let_go(rival, "image");
  story.require_refused(guest, fmt::format("h{} has held", rival));
  story.end();
}

// Even if this host has had the lease again since.
SCENARIO(a_guest_is_refused_if_its_image_was_only_held) {
  Story story(seed);
  Guest& guest = story.start_guest("image");
  story.take_over_and_rejoin();
  story.lock_and_let_go(1, "image");
  story.lock_and_let_go(0, "image");
  story.require_refused(guest, "h1 has held");
  story.end();
}

// Even if this host has read it since.
SCENARIO(a_guest_is_refused_if_its_image_was_a_backing_image_elsewhere) {
  Story story(seed);
  story.close(story.create(1, "base"));
  Guest &under = story.start_guest("under"), &over = story.start_guest("over");
  story.must(over.attach(story.client(0), in_root("base"), Access::shared));
  story.take_over_and_rejoin();
  for (const char* image : {"under", "base"}) story.lock_and_let_go(1, image, Access::shared);
  for (const char* image : {"under", "over"}) story.lock_and_let_go(0, image, Access::shared);
  story.require_refused(under, "h1 has held the file since, perhaps under an overlay");
  story.require_resumed(over);
  story.end();
}

// As QEMU does after a migration, each time before it closes the descriptor that it had.
SCENARIO(a_source_that_opens_its_image_again_is_still_superseded) {
  Story story(seed);
  CheckedFile& source = story.create(0, "image");
  story.must(source.set_access(Access::exclusive));
  story.must(source.set_access(Access::none));
  CheckedFile& target = story.open(1, "image");
  story.must(target.write(0, page_bytes));
  story.close(target);
  Handle& again = story.open(0, "image").handle();
  require(again.reopen(source.handle()).has_value(), "progress", "it could not be opened again");
  require(failed_with(story.cluster.run(again.set_access(Access::exclusive)), Code::superseded),
          "P4", "a migration's source had its image again, after the target had written");
  story.end();
}

SCENARIO(a_guest_that_is_not_resumed_cannot_open_its_image_again) {
  Story story(seed);
  Guest& guest = story.start_guest("image");
  story.take_over_and_rejoin();
  require(failed_with(story.open(0, "image").handle().reopen(guest.disk(0).handle()), Code::fenced),
          "P3", "a fenced guest had its image again, with no resume");
  story.require_resumed(guest);
  require(story.open(0, "image").handle().reopen(guest.disk(0).handle()).has_value(), "resume",
          "a resumed guest could not open its image again");
  story.end();
}

// The rival comes after the guest's first write has landed, but before it is answered.
SCENARIO(a_guest_that_slept_through_its_first_write_is_refused_for_a_rival) {
  Story story(seed);
  CheckedFile& image = story.create(1, "image");
  story.populate(image, 0, 1);
  story.close(image);
  story.tripwire.arm(
      [&](Life& life, const san::CommandView& command) {
        return &life == &story.life(0) && command.operation == Operation::write &&
               !writes_metadata(command);
      },
      0,
      [&](Life& life, const san::CommandView&) {
        story.faults.pause(life, 4 * story.window());
        return san::Treatment{};
      });
  Guest& guest = story.add_guest();
  const auto& attached = story.begin(guest.attach(story.client(0), in_root("image"), Access::none));
  story.await_takeover();
  story.lock_and_let_go(1, "image");
  story.wait_until([&] { return attached.has_value(); }, "the write is answered");
  require(guest.disks() == 1, "progress", "the write that had landed has failed");
  story.rejoin();
  story.require_refused(guest, "h1 has held");
  story.end();
}

SCENARIO(a_guest_is_refused_for_its_backing_image_and_keeps_no_lease) {
  Story story(seed);
  story.close(story.create(1, "base"));
  Guest& guest = story.start_guest("overlay");
  story.must(guest.attach(story.client(0), in_root("base"), Access::shared));
  story.take_over_and_rejoin();
  story.lock_and_let_go(1, "base");
  story.require_refused(guest, "h1 has held");
  story.lock_and_let_go(1, "overlay");
  story.end();
}

SCENARIO(a_guest_is_refused_if_its_own_host_has_written) {
  Story story(seed);
  Guest& guest = story.start_guest("image");
  story.take_over_and_rejoin();
  story.must(story.open(0, "image").write(0, page_bytes));
  story.take_over_and_rejoin();
  const auto refusal = story.cluster.run(guest.wake(story.life(0)));
  require(refusal.has_value(), "P4", "a guest went on over another process's write");
  story.end();
}

// A writer would be superseded as well, but a reader has nothing else to stop it.
SCENARIO(a_reader_does_not_carry_on_over_a_write) {
  Story story(seed);
  story.close(story.create(1, "base"));
  Guest& guest = story.start_guest("overlay");
  story.must(guest.attach(story.client(0), in_root("base"), Access::shared));
  story.must(story.life(0).unmount());
  CheckedFile& base = story.open(1, "base");
  story.must(base.write(0, page_bytes));
  story.close(base);
  story.mount(0);
  story.require_refused(guest, "h1 has held");
  story.end();
}

SCENARIO(a_rival_that_comes_during_a_resume_is_noticed) {
  Story story(seed);
  Guest& guest = story.start_guest("image");
  CheckedFile& rival = story.open(1, "image");
  story.take_over_and_rejoin();
  const Sector lease = story.cluster.geometry().lease(rival.id().index);
  const std::optional<Status>* written = nullptr;
  story.tripwire.arm(
      [&](Life& life, const san::CommandView& command) {
        return &life == &story.life(0) && command.operation == Operation::read &&
               command.ranges.front().first == lease.value && command.ranges.front().count == 1;
      },
      0,
      [&](Life& life, const san::CommandView& command) {
        story.faults.later(1us, [&] { written = &story.begin(rival.write(0, page_bytes)); });
        story.faults.later(100ms, [&] { story.begin(rival.set_access(Access::exclusive)); });
        story.faults.later(200ms, [&] { story.begin(rival.set_access(Access::none)); });
        return story.faults.hold(life, command.id, hold_in_fabric, 500ms);
      });
  story.require_refused(guest, "h1 has held");
  require(written && written->value().has_value(), "progress", "the rival did not write");
  story.end();
}

SCENARIO(a_guest_whose_lock_ended_is_refused) {
  Story story(seed);
  Guest& guest = story.start_guest("image");
  CheckedLocks locks(story.referee, story.life(0), guest.disk(0), std::make_shared<ByteLocks>());
  story.must(locks.lock({flock_byte, true}));
  story.take_over_and_rejoin();
  story.require_refused(guest, "its lock");
  story.end();
}

void lose_the_cache_after_a_write(Story& story, uint64_t offset) {
  Guest &idle = story.start_guest("idle"), &busy = story.start_guest("busy");
  story.must(busy.disk(0).write(offset, 2 * page_bytes));
  story.cut_off();
  story.lose_the_cache();
  story.await_takeover();
  story.rejoin();
  story.mount(0);
  story.require_resumed(busy);
  story.require_resumed(idle);
  story.end();
}

SCENARIO(an_overwrite_outlasts_its_host_and_the_cache) {
  Story story(seed);
  lose_the_cache_after_a_write(story, 0);
}

// The block is in no map, so only the journal can tell.
SCENARIO(a_first_write_outlasts_its_host_and_the_cache) {
  Story story(seed);
  lose_the_cache_after_a_write(story, 4 * block_bytes);
}

// The peer's replay is held up at the step that `is_step` picks, until host 0 has rejoined.
void rejoin_during_the_takeover(Story& story, Tripwire::Filter is_step) {
  story.tripwire.arm(
      [&](Life& life, const san::CommandView& command) {
        return &life == &story.life(1) && story.life(0).fate.shut_out.has_come() &&
               is_step(life, command);
      },
      0,
      [&](Life& life, const san::CommandView& command) {
        return story.faults.hold(life, command.id, hold_in_fabric, 1s);
      });
  story.faults.crash(story.life(0));
  story.wait_until([&] { return !story.tripwire.is_armed(); }, "the replay begins");
}

bool is_flush(Life&, const san::CommandView& command) {
  return command.operation == Operation::flush;
}

SCENARIO(a_guest_that_returns_during_the_replay_outlasts_the_cache) {
  Story story(seed);
  Guest& guest = story.start_guest("image");
  story.must(guest.disk(0).write(0, 2 * page_bytes));
  rejoin_during_the_takeover(story, is_flush);
  story.mount(0);
  story.lose_the_cache();
  story.require_resumed(guest);
  story.end();
}

SCENARIO(a_first_write_that_is_not_yet_replayed_outlasts_the_cache) {
  Story story(seed);
  Guest& guest = story.start_guest("image");
  story.must(guest.disk(0).write(4 * block_bytes, page_bytes));
  rejoin_during_the_takeover(story, is_flush);
  story.cluster.array().drop_cache();
  story.mount(0);
  story.require_resumed(guest);
  story.end();
}

// The tidier's lease, the freed block's next owner and the slot's next host all change what the
// guest wrote, and none of it is a loss.
SCENARIO(a_guest_resumes_after_tidying_and_the_reuse_of_its_slot) {
  ClusterOptions options = small_cluster(seed, 3);
  options.format.max_hosts = 2;  // or a joiner would take another slot
  options.mount_all = false;
  Story story(options);
  story.mount(0);
  story.mount(1);
  Guest &trimming = story.start_guest("trimming"), &growing = story.start_guest("growing");
  story.must(trimming.disk(0).write(block_bytes, 2 * page_bytes));
  story.must(trimming.disk(0).zero(block_bytes, block_bytes, ZeroMode::punch, true));
  story.cut_off();
  story.await_takeover();
  story.cluster.run_for(5s);
  story.close(story.create(1, "touched"));
  story.rejoin();
  story.require_resumed(trimming);
  story.require_resumed(growing);

  story.must(growing.disk(0).write(4 * block_bytes, 2 * page_bytes));
  const SlotIndex slot = story.cluster.volume(0).incarnation().slot;
  story.cut_off();
  story.await_takeover();
  story.mount(2);
  require(story.cluster.volume(2).incarnation().slot == slot, "progress", "the slot is unused");
  CheckedFile& other = story.create(2, "other");
  for (uint64_t size = 1; size <= 2 * story.cluster.geometry().journal_capacity; ++size) {
    story.must(other.write(size, 1));
  }
  story.close(other);
  story.must(story.life(2).unmount());
  story.rejoin();
  story.require_resumed(growing);
  story.end();
}

SCENARIO(a_guest_resumes_although_the_event_of_its_takeover_is_overwritten) {
  for (uint32_t later_lives : {events_per_slot - 1, events_per_slot}) {
    ClusterOptions options = small_cluster(seed, 3);
    options.format.max_hosts = 2;  // or a joiner would take another slot
    options.mount_all = false;
    Story story(options);
    story.mount(0);
    story.mount(1);
    Guest& guest = story.start_guest("image");
    story.cut_off();
    story.await_takeover();
    for (uint32_t life = 0; life < later_lives; ++life) {
      story.mount(2);
      require(story.cluster.unmount(2).has_value(), "progress", "an unmount failed");
    }
    story.rejoin();
    story.require_resumed(guest);
    story.end();
  }
}

// Only its slot could show that this LUN is no older copy. The doubt outlasts the life that had it.
SCENARIO(no_guest_is_resumed_once_the_lun_may_have_gone_back) {
  for (bool is_taken_over_again : {false, true}) {
    Story story(seed);
    Guest& guest = story.start_guest("image");
    const Sector slot = story.cluster.geometry().slot(story.cluster.volume(0).incarnation().slot);
    story.cut_off();
    story.await_takeover();
    story.referee.note_failing_commands();
    const Life* fenced = &story.life(0);
    int failures = 0;
    story.cluster.intercept = [&](Life& life, const san::CommandView& command) {
      const bool reads_the_slot = command.operation == Operation::read &&
                                  command.ranges.front().first == slot.value &&
                                  command.ranges.front().count == 1;
      const bool is_the_next = life.machine().name == "h0" && &life != fenced;
      const bool fails = reads_the_slot && is_the_next && ++failures <= 3;  // every try of one load
      return fails ? san::Treatment{medium_error} : san::Treatment{};
    };
    story.rejoin();
    story.cluster.intercept = nullptr;
    if (is_taken_over_again) story.take_over_and_rejoin();
    story.require_refused(guest, "may have gone back");

    Guest& later = story.start_guest("later");
    story.take_over_and_rejoin();
    story.require_resumed(later);
    story.end();
  }
}

// Once the tidier has freed the discarded block, only the journal shows that nothing was lost.
SCENARIO(a_joiner_leaves_a_suspended_guest_its_proof) {
  ClusterOptions options = small_cluster(seed, 3);
  options.mount_all = false;
  Story story(options);
  story.mount(0);
  story.mount(1);
  Guest& guest = story.start_guest("image");
  story.must(guest.disk(0).zero(block_bytes, block_bytes, ZeroMode::punch, true));
  story.must(guest.disk(0).write(4 * block_bytes, 2 * page_bytes));
  story.cut_off();
  story.await_takeover();
  story.cluster.run_for(5s);
  story.mount(2);
  CheckedFile& other = story.create(2, "other");
  for (uint64_t size = 1; size <= 2 * story.cluster.geometry().journal_capacity; ++size) {
    story.must(other.write(size, 1));
  }
  story.rejoin();
  story.require_resumed(guest);
  story.end();
}

// The guest is told that the second write failed. It must not be sent again either.
SCENARIO(a_write_that_landed_as_it_failed_is_no_loss) {
  Story story(seed);
  Guest& guest = story.start_guest("image");
  story.must(guest.disk(0).write(0, 2 * page_bytes));
  story.faults.stall(story.life(0), hold_reply, 4 * story.window());
  const std::optional<Status>& second = story.begin(guest.disk(0).write(0, page_bytes));
  story.cluster.run_for(1ms);
  story.faults.drop_connections(story.life(0), std::nullopt);
  story.await_takeover();
  story.rejoin();
  require(second && !*second, "progress", "the second write did not fail");
  story.require_resumed(guest);
  story.end();
}

Guest& guest_whose_sync_failed(Story& story) {
  Guest& guest = story.start_guest("image");
  story.must(guest.disk(0).write(0, 2 * page_bytes));
  story.fail_flushes();
  require(!story.cluster.run(guest.disk(0).sync()), "progress", "the sync did not fail");
  return guest;
}

SCENARIO(a_failed_flush_takes_no_write_with_it) {
  Story story(seed);
  Guest& guest = guest_whose_sync_failed(story);
  story.cluster.array().drop_cache();
  story.await_takeover();
  story.rejoin();
  story.require_resumed(guest);
  story.end();
}

SCENARIO(a_flush_that_fails_in_the_next_life_takes_no_write_with_it) {
  Story story(seed);
  Guest& guest = story.start_guest("image");
  story.must(guest.disk(0).write(0, 2 * page_bytes));
  story.faults.crash(story.life(0));
  story.await_takeover();
  story.fail_flushes();
  Life& next = story.cluster.start(0);
  story.wait_until([&] { return next.is_over(); }, "the next life's flush fails");
  story.rejoin();
  story.require_resumed(guest);
  story.end();
}

// The host is away, and never hears of that flush.
SCENARIO(a_flush_that_fails_for_a_peer_takes_no_write_with_it) {
  for (const bool is_dropped : {false, true}) {
    Story story(seed);
    Guest& guest = story.start_guest("image");
    story.must(guest.disk(0).write(4 * page_bytes, page_bytes));
    story.faults.crash(story.life(0));
    story.faults.fail_commands({medium_error, {"h1", {}, {Operation::flush}}});
    story.wait_until([&] { return story.life(1).is_over(); }, "the peer's flush fails");
    if (is_dropped) story.cluster.array().drop_cache();
    story.rejoin();
    story.require_resumed(guest);
    story.end();
  }
}

SCENARIO(a_restart_makes_up_for_a_failed_flush) {
  Story story(seed);
  Guest& guest = guest_whose_sync_failed(story);
  story.lose_the_cache();
  story.rejoin();
  story.require_resumed(guest);
  story.must(guest.disk(0).write(0, 2 * page_bytes));
  story.take_over_and_rejoin();
  story.require_resumed(guest);
  story.end();
}

SCENARIO(a_cache_that_is_switched_on_in_silence_takes_no_write_with_it) {
  ClusterOptions options = small_cluster(seed, 1);
  options.array.volatile_cache = false;
  Story story(options);
  Guest& guest = story.start_guest("image");
  story.faults.reconfigure({true, MiB, MiB, /*notice=*/false});
  story.must(guest.disk(0).write(4 * page_bytes, page_bytes));
  story.fail_flushes();
  story.cluster.array().drop_cache();
  story.cluster.run_for(1100ms);
  require(!story.cluster.run(guest.disk(0).sync()), "progress", "the sync did not fail");
  story.cluster.array().drop_cache();
  story.rejoin();
  story.require_resumed(guest);
  story.end();
}

// The unmount gives the lease up again before the request for it has returned.
void get_a_lease_during_an_unmount(uint64_t seed, bool is_written_first) {
  Story story(seed);
  CheckedFile& base = story.create(1, "base");
  const Sector lease = story.cluster.geometry().lease(base.id().index);
  story.must(base.write(0, page_bytes));
  story.close(base);
  Guest& guest = story.start_guest("overlay");
  story.tripwire.arm(
      [&](Life&, const san::CommandView& command) {
        return command.operation == Operation::compare_and_write &&
               command.ranges.front().first == lease.value;
      },
      0,
      [&](Life& life, const san::CommandView& command) {
        return story.faults.hold(life, command.id, hold_in_fabric, 100ms);
      });
  story.begin(guest.attach(story.client(0), in_root("base"), Access::shared));
  story.wait_until([&] { return !story.tripwire.is_armed(); }, "it asks for the lease");
  if (is_written_first) {
    CheckedFile& again = story.open(1, "base");
    story.must(again.write(0, page_bytes));
    story.close(again);
  }
  story.must(story.life(0).unmount());
  require(guest.disks() == 2, "progress", "the reader did not get its lease");
  story.mount(0);
  story.require_resumed(guest);
  story.end();
}

SCENARIO(a_reader_that_got_its_lease_during_an_unmount_carries_on) {
  for (bool is_written_first : {false, true}) get_a_lease_during_an_unmount(seed, is_written_first);
}

}  // namespace
}  // namespace atsfs::sim
