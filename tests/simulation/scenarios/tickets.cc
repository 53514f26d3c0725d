// One story for each part of the rule of tickets. Fleet checks every write.
#include "tests/simulation/scenarios.h"
#include "tests/simulation/scenarios/fleet.h"

namespace atsfs::sim {
namespace {

constexpr Locking either_way[] = {Locking::on, Locking::off};

// The root page voids the list, and the claim and the release carry the tickets.
SCENARIO(a_migration_writes_its_lease_twice) {
  Fleet fleet(seed);
  Qemu &source = fleet.boot(0, Locking::on), &target = fleet.start_target(1, source);
  const uint64_t version = fleet.lease().stamp.version;
  fleet.switch_over(source, target);
  require(fleet.go_on(target).has_value(), "migration", "the target was refused");
  fleet.must(target.disk->prepare_change());
  fleet.require_runs(target);
  const uint64_t writes = fleet.lease().stamp.version - version;
  require(writes == 2, "progress", "the lease was written {} times", writes);
  fleet.end();
}

SCENARIO(a_left_over_target_is_refused) {
  for (const Locking locking : either_way) {
    for (const size_t host : {1, 0}) {
      Fleet fleet(seed);
      Qemu &source = fleet.boot(0, locking), &target = fleet.start_target(host, source);
      fleet.switch_over(source, target);
      fleet.require_runs(source);
      fleet.require_refused(target);
      fleet.quit(source);
      fleet.require_refused(target);
      fleet.end();
    }
  }
}

// The list on the disk still has the source's ticket. Its attempt must not cost the resume either.
SCENARIO(an_old_source_is_refused_after_the_death_of_its_target) {
  Fleet fleet(seed);
  Qemu &source = fleet.boot(0, Locking::on), &target = fleet.start_target(1, source);
  fleet.switch_over(source, target);
  fleet.require_runs(target);
  fleet.lose(1);
  fleet.require_refused(source);
  fleet.rejoin(1);
  fleet.resume(target);
  fleet.require_runs(target);
  fleet.end();
}

SCENARIO(a_source_goes_on_after_the_death_of_a_target_that_never_wrote) {
  Fleet fleet(seed);
  Qemu &source = fleet.boot(0, Locking::on), &target = fleet.start_target(1, source);
  fleet.switch_over(source, target);
  require(fleet.go_on(target).has_value(), "migration", "the target was refused");
  fleet.lose(1);
  fleet.require_runs(source);
  fleet.end();
}

SCENARIO(a_target_outlives_the_takeover_of_its_source) {
  for (const Locking locking : either_way) {
    Fleet fleet(seed);
    Qemu &source = fleet.boot(0, locking), &target = fleet.start_target(1, source);
    fleet.lose(0);
    fleet.rejoin(0);
    fleet.resume(source);
    require(fleet.write(source).has_value(), "resume", "a resumed guest could not write");
    target.memory = source.memory;
    fleet.lose(0);
    fleet.require_runs(target);
    fleet.end();
  }
}

// As after a rollback of the LUN to a time within that hold.
SCENARIO(the_ticket_of_a_holder_that_was_never_heard_is_refused) {
  Fleet fleet(seed);
  const Ticket ticket = fleet.boot(0, Locking::on).ticket();
  fleet.lose(0);
  fleet.require_refused(fleet.start(1, Locking::on, Credential::of(ticket)));
  fleet.end();
}

SCENARIO(no_write_precedes_a_new_ticket_that_the_array_has_failed) {
  Fleet fleet(seed);
  Qemu &source = fleet.boot(0, Locking::off), &target = fleet.start_target(1, source);
  fleet.switch_over(source, target);
  fleet.fail_writes_of_the_lease(true);
  std::ignore = fleet.go_on(source);
  std::ignore = fleet.write(source);
  fleet.fail_writes_of_the_lease(false);
  require(fleet.write(source).has_value(), "migration", "the source stays refused");
  fleet.lose(0);
  fleet.require_refused(target);
  fleet.end();
}

SCENARIO(a_saved_guest_outlasts_tools_that_change_no_content) {
  Fleet fleet(seed);
  const SaveFile saved = fleet.save_and_quit(fleet.boot(0, Locking::on));
  for (uint64_t turn = 1; turn <= 6; ++turn) {
    std::unique_ptr<Handle> tool = fleet.open_as_a_tool(turn % Fleet::hosts);
    fleet.must(tool->set_access(Access::exclusive));
    fleet.must(tool->truncate(turn * block_bytes));
    fleet.must(tool->reserve(0, turn * block_bytes, false));
    fleet.close(std::move(tool));
  }
  const Result<Qemu*> restored = fleet.restore(1, Locking::on, saved);
  require(restored.has_value(), "migration", "a saved guest was refused");
  fleet.require_runs(**restored);
  fleet.end();
}

// The tool keeps the lease, so no new tenure tells of its write.
SCENARIO(a_write_in_the_same_tenure_ends_a_ticket) {
  Fleet fleet(seed);
  Qemu &source = fleet.boot(0, Locking::on), &target = fleet.start_target(1, source);
  std::unique_ptr<Handle> tool = fleet.open_as_a_tool(0);
  fleet.must(tool->prepare_change());
  fleet.switch_over(source, target);
  fleet.write_as(*tool);
  fleet.lose(0);
  tool.reset();
  fleet.require_refused(target);
  fleet.end();
}

SCENARIO(a_save_outlasts_a_daemon_that_dies_in_its_unlock) {
  Fleet fleet(seed);
  Qemu& guest = fleet.boot(0, Locking::on);
  fleet.fail_writes_of_the_lease(true);
  require(!fleet.stop(guest), "progress", "the fault missed the release");
  fleet.faults.crash(fleet.life(0));
  fleet.fail_writes_of_the_lease(false);
  fleet.restart_daemon(0);
  const Result<Qemu*> restored = fleet.restore(1, Locking::on, fleet.save_and_quit(guest));
  require(restored.has_value(), "migration", "a saved guest was refused");
  fleet.require_runs(**restored);
  fleet.end();
}

// It may be woken with that ticket, and nobody may write under one that has been entered.
SCENARIO(a_daemon_that_stops_under_a_guest_enters_no_ticket) {
  Fleet fleet(seed);
  Qemu& guest = fleet.boot(0, Locking::on);
  const Ticket ticket = guest.ticket();
  guest.disk->strand();
  fleet.quit(guest);
  require(!fleet.redeem(1, {.ticket = ticket}), "P4", "a running guest's ticket was entered");
  fleet.end();
}

SCENARIO(a_disk_is_first_written_in_its_second_migration) {
  Fleet fleet(seed);
  Qemu &first = fleet.boot(0, Locking::off), &second = fleet.start_target(1, first);
  fleet.switch_over(first, second);
  fleet.quit(first);
  Qemu& third = fleet.start_target(2, second);
  require(fleet.write(second).has_value(), "migration", "the second source was refused");
  fleet.switch_over(second, third);
  fleet.require_runs(third);
  fleet.quit(third);
  fleet.require_refused(second);
  fleet.end();
}

SCENARIO(the_next_name_lets_an_idle_guest_begin_its_hold_first) {
  Fleet fleet(seed);
  Qemu &first = fleet.boot(0, Locking::off), &second = fleet.start_target(1, first);
  fleet.switch_over(first, second);
  fleet.quit(first);
  fleet.must(fleet.cluster.volume(2).handoff(fleet.image, "h2", HandoffMode::name_only));
  fleet.require_runs(second);
  fleet.end();
}

SCENARIO(a_guest_that_booted_beside_another_is_refused_after_a_third) {
  Fleet fleet(seed);
  Qemu& first = fleet.boot(0, Locking::off);
  Qemu& second = fleet.start(1, Locking::off, Credential::needless());
  require(!fleet.cluster.run(tickets::begin_hold(*second.disk)), "P4", "two hosts hold the image");
  fleet.cluster.run_for(1s);
  fleet.quit(first);
  fleet.quit(fleet.boot(2, Locking::off));
  fleet.require_refused(second);
  fleet.end();
}

SCENARIO(a_guest_that_booted_beside_a_writer_is_refused_after_it) {
  for (const bool has_written : {true, false}) {
    Fleet fleet(seed);
    Qemu& first = fleet.start(0, Locking::off, Credential::needless());
    fleet.must(tickets::begin_hold(*first.disk));
    if (has_written) fleet.require_runs(first);
    Qemu& second = fleet.start(1, Locking::off, Credential::needless());
    std::ignore = fleet.cluster.run(tickets::begin_hold(*second.disk));
    require(fleet.read(second) || has_written, "progress", "a template could not be shared");
    fleet.require_runs(first);
    fleet.quit(first);
    fleet.require_refused(second);
    fleet.end();
  }
}

SCENARIO(a_write_beside_a_guest_with_no_locks_voids_its_save) {
  for (const bool ends_first : {true, false}) {
    Fleet fleet(seed);
    Qemu& first = fleet.boot(0, Locking::off);
    const SaveFile saved{first.ticket(), first.memory};
    Qemu& second = fleet.start(0, Locking::off, Credential::needless());
    fleet.must(tickets::begin_hold(*second.disk));
    if (ends_first) fleet.quit(first);
    fleet.require_runs(second);
    fleet.restart_daemon(0);
    fleet.quit(second);
    if (!ends_first) fleet.quit(first);
    require(!fleet.restore(1, Locking::off, saved), "P4", "a write left a save's ticket good");
    fleet.end();
  }
}

SCENARIO(a_waiting_target_leaves_its_source_to_be_resumed) {
  Fleet fleet(seed);
  Qemu &source = fleet.boot(0, Locking::off), &target = fleet.start_target(1, source);
  fleet.lose(0);
  fleet.cluster.run_for(5s);
  fleet.rejoin(0);
  fleet.resume(source);
  fleet.cluster.run_for(2min);  // the name lapses
  fleet.switch_over(source, target);
  fleet.require_runs(target);
  fleet.end();
}

SCENARIO(a_guest_that_boots_before_a_takeover_can_migrate_without_a_write) {
  Fleet fleet(seed);
  fleet.boot(0, Locking::off);
  fleet.faults.crash(fleet.life(0));
  fleet.cluster.run_for(fleet.window() * 2 / 3);
  Qemu& guest = fleet.start(1, Locking::off, Credential::needless());
  require(!fleet.cluster.run(tickets::begin_hold(*guest.disk)), "P4", "two hosts hold the image");
  fleet.wait_for_recovery(fleet.life(0));
  fleet.cluster.run_for(2s);
  Qemu& target = fleet.start_target(2, guest);
  fleet.switch_over(guest, target);
  fleet.require_runs(target);
  fleet.end();
}

SCENARIO(a_ticket_passes_only_along_its_own_connection) {
  Fleet fleet(seed);
  Qemu& source = fleet.boot(0, Locking::on);
  Qemu& target = fleet.start(1, Locking::on, Credential::missing());
  Qemu& stranger = fleet.start(2, Locking::on, Credential::missing());
  tickets::offer_links(*target.disk, {{7}, {8}});
  tickets::offer_links(*stranger.disk, {{9}});
  tickets::set_links(*source.disk, {{8}});
  fleet.switch_over(source, target);
  fleet.require_refused(stranger);
  fleet.require_runs(target);
  fleet.end();
}

SCENARIO(guests_that_share_a_disk_keep_each_others_tickets) {
  Fleet fleet(seed);
  Qemu &first = fleet.boot(0, Locking::on), &second = fleet.boot(0, Locking::on);
  Qemu& left_over = fleet.start(1, Locking::on, Credential::of(first.ticket()));
  for (int turn = 0; turn < 4; ++turn) {
    Qemu &stopped = turn % 2 == 0 ? first : second, &running = turn % 2 == 0 ? second : first;
    std::ignore = fleet.stop(stopped);
    fleet.require_runs(running);
    stopped.memory = running.memory;  // they tell each other, as a clustered filesystem does
    fleet.require_runs(stopped);
  }
  fleet.quit(first);
  const SaveFile saved = fleet.save_and_quit(second);
  fleet.require_refused(left_over);
  fleet.quit(fleet.boot(0, Locking::on));
  require(!fleet.restore(0, Locking::on, saved), "P4", "a stranger's write left a ticket good");
  fleet.end();
}

SCENARIO(a_second_boot_that_fails_costs_a_migration_nothing) {
  Fleet fleet(seed);
  Qemu &source = fleet.boot(0, Locking::on), &target = fleet.start_target(1, source);
  Qemu& mistake = fleet.start(0, Locking::on, Credential::needless());
  std::ignore = fleet.go_on(mistake);  // QEMU locks first, and then looks for other QEMUs
  fleet.quit(mistake);
  fleet.require_runs(source);
  target.memory = source.memory;
  fleet.lose(0);
  fleet.require_runs(target);
  fleet.end();
}

// A tool keeps the lease, so no new tenure begins.
SCENARIO(a_ticket_ends_when_its_source_goes_on_in_the_same_tenure) {
  Fleet fleet(seed);
  Qemu &source = fleet.boot(0, Locking::off), &target = fleet.start_target(1, source);
  std::unique_ptr<Handle> tool = fleet.open_as_a_tool(0);
  fleet.must(tool->prepare_change());
  fleet.switch_over(source, target);
  fleet.require_runs(source);
  fleet.require_refused(target);
  fleet.close(std::move(tool));
  fleet.end();
}

// With one spare slot, the second restart reuses the one that was named.
SCENARIO(a_name_keeps_a_third_host_out_through_any_restarts) {
  Fleet fleet(seed);
  fleet.must(fleet.cluster.volume(0).handoff(fleet.image, "h1", HandoffMode::release));
  const Duration named = fleet.cluster.world().elapsed();
  std::unique_ptr<Handle> third = fleet.open_as_a_tool(2);
  for (int restart = 0; restart < 5; ++restart) {
    fleet.restart_daemon(1);
    require(!fleet.cluster.run(third->prepare_change()), "P4", "a third host took the image");
  }
  fleet.cluster.run_for(named + 65s - fleet.cluster.world().elapsed());
  fleet.restart_daemon(1);  // which does not bring it back
  fleet.write_as(*third);
  fleet.close(std::move(third));
  fleet.end();
}

SCENARIO(a_file_that_a_dead_daemon_has_replaced_is_not_written) {
  Fleet fleet(seed);
  const Geometry& geometry = fleet.cluster.geometry();
  OpenedFile other = fleet.must(fleet.cluster.volume(0).create(root_directory, "other", {}));
  const FileId replaced = fleet.image, replacement = other.handle->id();
  fleet.close(std::move(other.handle));
  std::unique_ptr<Handle> writer = fleet.open_as_a_tool(1);
  bool has_committed = false;
  fleet.cluster.intercept = [&](Life& life, const san::CommandView& command) {
    const bool unlinks = command.operation == san::Operation::compare_and_write &&
                         command.ranges.front().first == geometry.inode(replaced.index).value;
    has_committed |= unlinks;
    return unlinks ? fleet.faults.hold(life, command.id, san::Effect::hold_in_fabric, 1s)
                   : san::Treatment{};
  };
  fleet.begin(fleet.cluster.volume(0).rename(root_directory, "other", root_directory, "image",
                                             RenameMode::replace));
  fleet.wait_until([&] { return has_committed; }, "the rename commits");
  fleet.restart_daemon(0);
  require(!fleet.cluster.run(writer->truncate(0)), "P10", "a file with no name was changed");
  fleet.cluster.intercept = nullptr;
  fleet.close(std::move(writer));
  fleet.image = replacement;
  fleet.end();
}

SCENARIO(a_running_guests_disk_is_not_removed_on_its_own_host) {
  Fleet fleet(seed);
  Qemu& guest = fleet.boot(0, Locking::on);
  const Status removed = fleet.cluster.run(fleet.cluster.volume(0).unlink(root_directory, "image"));
  require(failed_with(removed, Code::busy), "P4", "a running guest's disk was deleted");
  fleet.require_runs(guest);
  fleet.end();
}

}  // namespace
}  // namespace atsfs::sim
