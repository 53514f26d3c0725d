// A guest whose QEMU takes no locks, as Proxmox's (P4), and the reads that let it go on (P6).
#include <nlohmann/json.hpp>

#include "image/image.h"
#include "image/tickets.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/scenarios/silence.h"

namespace atsfs::sim {
namespace {

using enum san::Effect;
using enum HandoffMode;

CheckedFile& start_qemu(Stage& stage, size_t host, Program program = Program::incoming_guest) {
  CheckedFile& image = stage.open(host, "image").open_for_writing(program);
  stage.must(image.read(0, KiB));
  return image;
}

CheckedFile& start_guest(Stage& stage) {
  CheckedFile& image = stage.create(0, "image").open_for_writing();
  tickets::show(image.handle(), Credential::needless());
  stage.populate(image, 0, 1);
  return image;
}

void name(Stage& stage, size_t on, const CheckedFile& image, const char* successor) {
  stage.must(stage.client(on).handoff(image.id(), successor, name_only));
}

CheckedFile& boot(Stage& stage, size_t host) {
  CheckedFile& image = start_qemu(stage, host, Program::guest);
  tickets::show(image.handle(), Credential::needless());
  return image;
}

// As `atsfs handoff --here --from` does.
Credential vouch(Stage& stage, size_t host, size_t source) {
  CheckedFile& image = stage.open(host, "image");
  name(stage, host, image, stage.cluster.machine(host).name.c_str());
  const Credential credential =
      stage.must(tickets::redeem(image.handle(), {.kind = Voucher::Kind::from_host,
                                                  .host = stage.cluster.machine(source).name}),
                 "migration");
  stage.close(image);
  return credential;
}

CheckedFile& start_target(Stage& stage, size_t host, Credential credential) {
  CheckedFile& image = start_qemu(stage, host);
  tickets::show(image.handle(), credential);
  return image;
}

CheckedFile& start_target(Stage& stage, size_t host = 1, size_t source = 0) {
  return start_target(stage, host, vouch(stage, host, source));
}

// It has its hold from the open.
CheckedFile& boot_without_a_write(Stage& stage) {
  stage.close(stage.create(2, "image"));
  CheckedFile& image = boot(stage, 0);
  stage.must(stage.referee.attempt(stage.life(0), image.id(), tickets::begin_hold(image.handle())));
  return image;
}

void require_refused(Stage& stage, CheckedFile& image, const char* whose) {
  require(!stage.cluster.run(image.write(0, page_bytes)), "P4", "{} write was not refused", whose);
}

// Prints the longest first write of a target.
SCENARIO(a_guest_with_no_locks_migrates_there_and_back) {
  Silence stage(seed, 2);
  CheckedFile* source = &start_guest(stage);
  Duration worst{};
  for (uint64_t trip = 1; trip <= 8; ++trip) {
    stage.shift_phase();
    const size_t to = trip % 2;
    name(stage, trip / 2 % 2, *source, to == 0 ? "h0" : "h1");
    CheckedFile& target = start_target(stage, to, 1 - to);
    stage.must(source->zero((trip - 1) * block_bytes, block_bytes, ZeroMode::punch, true));
    stage.populate(*source, trip, 1);
    stage.must(target.verify());

    const Duration asked = stage.now();
    stage.must(target.write(0, page_bytes), "migration");
    worst = std::max(worst, stage.now() - asked);
    require_refused(stage, *source, "a source's");
    source = &target;
  }
  require(worst < 100ms, "migration", "a target waited {}", format_duration(worst));
  fmt::print("{}\n", nlohmann::json{{"worst_ms", worst / 1ms}}.dump());
  stage.finish();
}

SCENARIO(only_the_holders_ticket_makes_a_source_let_go) {
  Silence stage(seed, 3);
  stage.close(stage.create(1, "image"));
  CheckedFile& old = boot(stage, 1);
  stage.populate(old, 0, 1);
  stage.must(stage.client(1).handoff(old.id(), "h0", release));
  CheckedFile& source = boot(stage, 0);
  stage.populate(source, 0, 1);
  auto require_source_stays = [&](CheckedFile& other, const char* whose) {
    require_refused(stage, other, whose);
    stage.must(source.write(0, page_bytes), "P4");
  };

  require_source_stays(start_target(stage, 1, Credential::missing()), "an unnamed host's");
  CheckedFile& target = start_target(stage);
  require_source_stays(start_target(stage, 1, Credential::missing()), "an untold target's");
  require_source_stays(start_target(stage, 2, Credential::missing()), "a third host's");
  require_source_stays(boot(stage, 1), "a new guest's");
  require_source_stays(old, "an earlier guest's");
  require(!stage.cluster.run(stage.open(1, "image").truncate(0)), "P4",
          "an open with O_TRUNC emptied a running guest's disk");
  stage.cluster.run(tickets::go_on(source.handle()));
  require_source_stays(target, "a left-over target's");
  CheckedFile& next = start_target(stage);
  stage.must(source.set_access(Access::exclusive));
  require_source_stays(next, "under a lock, a target's");
  stage.finish();
}

SCENARIO(a_name_lets_in_no_program_without_the_ticket) {
  Silence stage(seed, 2);
  CheckedFile& source = start_guest(stage);
  name(stage, 1, source, "h1");
  for (Program program : {Program::unknown, Program::other, Program::qemu_img, Program::qemu_tool,
                          Program::guest, Program::incoming_guest}) {
    require_refused(stage, start_qemu(stage, 1, program), "a stranger's");
    stage.must(source.write(0, page_bytes), "P4");
  }
  stage.must(start_target(stage).write(0, page_bytes), "migration");
  stage.finish();
}

SCENARIO(a_source_lets_go_although_a_tool_once_locked_its_image) {
  for (bool closes : {false, true}) {
    Silence stage(seed, 2);
    CheckedFile &source = start_guest(stage), &tool = start_qemu(stage, 0, Program::qemu_img);
    stage.must(tool.set_access(Access::exclusive));
    if (closes) stage.close(tool);
    if (!closes) stage.must(tool.set_access(Access::none));
    name(stage, 1, source, "h1");
    stage.must(start_target(stage).write(0, page_bytes), "migration");
    stage.finish();
  }
}

// The guest has moved, and not written since. Its old QEMU still has the lease.
SCENARIO(a_second_name_waits_for_the_end_of_the_first_source) {
  Silence stage(seed, 3);
  CheckedFile& first = start_guest(stage);
  const FileId image = first.id();
  CheckedFile& second = start_target(stage);
  (void)stage.cluster.run(stage.client(2).handoff(image, "h2", name_only));
  stage.close(first);
  stage.cluster.run_for(200ms);
  CheckedFile& third = start_target(stage, 2, 1);
  stage.must(second.write(0, page_bytes), "migration");
  stage.cluster.run_for(3s);
  stage.must(third.write(0, page_bytes), "migration");
  stage.finish();
}

SCENARIO(a_name_passes_through_restarts_before_its_target_starts) {
  for (bool has_gone_on : {false, true}) {
    Silence stage(seed, 2);
    CheckedFile& source = start_guest(stage);
    const Credential left = vouch(stage, 1, 0);
    for (int restart = 0; restart < 3; ++restart) {
      stage.cluster.run_for(4min);
      stage.faults.crash(stage.life(1));
      stage.mount(1);
    }
    if (has_gone_on) stage.cluster.run(tickets::go_on(source.handle()));
    CheckedFile& target = start_target(stage, 1, left);
    if (has_gone_on) require_refused(stage, target, "a left-over target's");
    if (!has_gone_on) stage.must(target.write(0, page_bytes), "migration");
    stage.finish();
  }
}

// Nobody is left to cancel it.
SCENARIO(a_guest_that_is_started_on_a_third_host_outwaits_a_dead_sources_name) {
  for (Duration copying : {0s, 90s}) {
    Silence stage(seed, 3);
    name(stage, 1, start_guest(stage), "h1");
    stage.cluster.run_for(copying);
    stage.faults.crash(stage.victim);
    stage.cluster.run_for(2s);
    stage.must(start_qemu(stage, 2, Program::guest).write(0, page_bytes), "restart");
    stage.finish();
  }
}

SCENARIO(a_source_that_has_let_go_stays_out_though_its_target_dies) {
  Silence stage(seed, 2);
  CheckedFile& source = start_guest(stage);
  name(stage, 0, source, "h1");
  stage.begin(start_target(stage).write(0, page_bytes));
  stage.wait_until([&] { return source.handle().token().has_let_go; }, "the source lets go");
  stage.faults.crash(stage.life(1));
  stage.cluster.run_for(40s);
  require_refused(stage, source, "a source's");
  stage.populate(start_qemu(stage, 0), 0, 1);
  stage.finish();
}

// QEMU has opened its disk again, for reading only, before it closes the descriptor that wrote.
SCENARIO(a_source_that_has_released_goes_on_if_its_migration_fails) {
  Silence stage(seed, 2);
  CheckedFile &first = start_guest(stage), &again = start_qemu(stage, 0);
  name(stage, 1, first, "h1");
  stage.close(first);
  require_refused(stage, start_qemu(stage, 0), "a stranger's");
  stage.must(again.write(0, page_bytes), "migration");
  stage.finish();
}

// The guest is running there already. The source has missed the name as well.
SCENARIO(a_target_outwaits_a_source_that_has_stalled_or_died) {
  for (bool dies : {false, true}) {
    Silence stage(seed, 2);
    CheckedFile& source = start_guest(stage);
    stage.populate(source, 1, 2);
    const Credential left = vouch(stage, 1, 0);
    name(stage, 1, source, "");
    stage.cluster.run_for(3s);
    if (dies) stage.faults.crash(stage.victim);
    if (!dies) stage.faults.stall(stage.victim, hold_in_fabric, 8s);
    const Duration began = stage.now();
    name(stage, 1, source, "h1");
    CheckedFile& target = start_target(stage, 1, left);
    stage.must(target.verify());
    stage.must(target.write(0, page_bytes), "migration");
    require(stage.now() < began + (dies ? default_grace + 3s : 11s), "migration",
            "it took too long");
    require(stage.victim.fate.deposed.has_come() == dies, "P8", "a short stall cost a host");
    stage.finish();
  }
}

// The source's host beats all the while.
SCENARIO(a_target_outwaits_a_source_that_is_slow_to_let_go) {
  Silence stage(seed, 2);
  start_guest(stage);
  CheckedFile& target = start_target(stage);
  stage.faults.hinder(
      stage.victim,
      {.effect = hold_reply, .scope = {.operations = {san::Operation::write}}, .duration = 4s});
  const Duration began = stage.now();
  stage.must(target.write(0, page_bytes), "migration");
  require(stage.now() > began + 3s, "progress", "the fault missed the release");
  stage.finish();
}

// Nothing keeps its QEMU from starting, and a guest that boots survives no failed write.
SCENARIO(a_guest_that_is_started_elsewhere_waits_only_for_a_silent_host) {
  for (bool dies : {false, true}) {
    Silence stage(seed, 2);
    CheckedFile& old = start_guest(stage);
    stage.shift_phase();
    if (dies) stage.faults.crash(stage.victim);
    if (!dies) stage.faults.stall(stage.victim, hold_in_fabric, 8s);
    stage.cluster.run_for(1s);
    CheckedFile& image = start_qemu(stage, 1);
    if (dies) {
      stage.must(image.write(0, page_bytes), "restart");
      require(stage.now() < stage.grace_ends() + 1s, "P5", "it waited for longer than the grace");
    } else {
      require_refused(stage, image, "a second guest's");
      stage.must(old.write(0, page_bytes), "P8");
      std::vector<const std::optional<Status>*> writes;
      for (int count = 0; count < 32; ++count)
        writes.push_back(&stage.begin(image.write(0, page_bytes)));
      stage.cluster.run_for(2500ms);
      for (const auto* write : writes) require(*write && !**write, "P4", "a refusal is overdue");
    }
    stage.finish();
  }
}

// Each write makes the file longer, and so takes a record.
Task<Status> keep_appending(CheckedFile& file, const bool& is_over) {
  while (!is_over) CO_TRY(co_await file.write(file.handle().size(), page_bytes));
  co_return ok();
}

// Its journal grows in every round trip. Prints the longest read.
SCENARIO(a_reader_does_not_chase_the_end_of_a_busy_journal) {
  ClusterOptions options = with_defaults(seed, 2);
  options.format.journal_bytes = 8192 * journal_bytes_per_page;
  fit_array(options, 32);
  Silence stage(options);
  start_guest(stage);
  CheckedFile& target = start_qemu(stage, 1);
  bool is_over = false;
  std::vector<CheckedFile*> logs;
  for (int log = 0; log < 12; ++log) logs.push_back(&stage.create(0, fmt::format("log{}", log)));
  for (CheckedFile* log : logs) stage.begin(keep_appending(*log, is_over));
  Duration worst{};
  for (const Duration began = stage.now(); stage.now() < began + 100ms;) {
    const Duration asked = stage.now();
    stage.must(target.read(0, KiB));
    worst = std::max(worst, stage.now() - asked);
  }
  is_over = true;
  stage.cluster.run_for(1s);
  require(worst < 20ms, "migration", "a read took {}", format_duration(worst));
  fmt::print("{}\n", nlohmann::json{{"worst_us", worst / 1us}}.dump());
  stage.finish({});
}

SCENARIO(a_guest_may_first_write_to_a_disk_while_it_migrates) {
  for (Duration copying : {1s, 90s}) {
    Silence stage(seed, 3);
    CheckedFile &source = boot_without_a_write(stage), &target = start_target(stage);
    require_refused(stage, start_qemu(stage, 2), "a third host's");
    stage.cluster.run_for(copying);
    stage.must(source.write(0, page_bytes), "migration");
    stage.must(source.sync());
    stage.cluster.run_for(copying);
    stage.must(target.read(0, KiB));
    stage.must(target.write(0, page_bytes), "migration");
    require_refused(stage, source, "a source's");
    stage.finish();
  }
}

SCENARIO(a_source_that_never_wrote_stays_out_once_its_target_has) {
  for (bool comes_back : {false, true}) {
    Silence stage(seed, 3);
    CheckedFile &source = boot_without_a_write(stage), &target = start_target(stage);
    stage.cluster.run_for(90s);
    stage.populate(target, 0, 1);
    CheckedFile* returned = nullptr;
    if (comes_back) {
      name(stage, 1, source, "h0");
      require_refused(stage, source, "on a named host, an old source's");
      stage.must(target.write(0, page_bytes), "P4");
      returned = &start_target(stage, 0, 1);
      stage.populate(*returned, 0, 1);
    }
    stage.close(target);
    require_refused(stage, source, "a source's");
    if (returned) stage.close(*returned);
    stage.populate(start_qemu(stage, 0), 0, 1);
    stage.finish();
  }
}

SCENARIO(a_forgotten_name_lets_no_stranger_in_but_a_long_migration_ends_well) {
  Silence stage(seed, 2);
  CheckedFile& source = start_guest(stage);
  const Credential left = vouch(stage, 1, 0);
  stage.cluster.run_for(9min);
  CheckedFile& target = start_target(stage, 1, left);
  stage.cluster.run_for(2min);
  CheckedFile& stranger = start_target(stage, 1, Credential::missing());
  require_refused(stage, stranger, "long after the name, a stranger's");
  stage.must(source.write(0, page_bytes), "P4");
  stage.close(stranger);
  stage.must(target.write(0, page_bytes), "migration");
  stage.finish();
}

// It does so in the same tenure. Neither writer is a guest, so no ticket changes.
SCENARIO(a_writable_handle_notices_that_a_tidier_now_writes) {
  Silence stage(seed, 2);
  CheckedFile& first = stage.create(0, "image").open_for_writing();
  stage.populate(first, 0, 1);
  stage.populate(first, 1, 12);
  CheckedFile& writer = start_qemu(stage, 0);
  const LeaseHolder& lease_holder = writer.handle().image().lease_holder();
  stage.cluster.run_for(5s);
  stage.must(first.zero(block_bytes, 2 * block_bytes, ZeroMode::punch, true));
  stage.close(first);
  auto is_about_a_region = [&](Life& life, const san::CommandView& command) {
    const Geometry& geometry = stage.cluster.geometry();
    return &life == &stage.victim && lease_holder.state() == ImageState::tidying &&
           !command.ranges.empty() && command.ranges.front().first >= geometry.region({0}).value &&
           command.ranges.front().first < geometry.region({16}).value;
  };
  stage.tripwire.arm(is_about_a_region, 0, [&](Life& life, const san::CommandView& command) {
    return stage.faults.hold(life, command.id, hold_reply, 1s);
  });
  stage.wait_until([&] { return !stage.tripwire.is_armed(); }, "the tidier has the lease");
  CheckedFile& reader = start_qemu(stage, 1);
  stage.must(writer.write(20 * block_bytes, page_bytes));
  stage.must(writer.sync());
  stage.must(reader.read(20 * block_bytes, KiB));
  stage.finish();
}

bool is_data(Stage& stage, const san::CommandView& command) {
  return !command.ranges.empty() &&
         command.ranges.front().first >=
             stage.cluster.geometry().first_data_block.value * block_bytes / sector_bytes;
}

// Nothing in the lease record changes when its writer is taken over.
SCENARIO(a_block_that_only_a_lost_record_mapped_is_not_read) {
  Stage stage(small_cluster(seed, 3));
  stage.referee.note_scarcity();
  CheckedFile &image = stage.create(0, "image"), &other = stage.create(2, "other");
  stage.must(image.truncate(block_bytes));
  stage.cluster.run_for(2500ms);
  stage.leave_a_record_in_the_cache(image, 0);
  stage.faults.crash(stage.life(0));
  CheckedFile& reader = stage.open(1, "image");
  stage.faults.power_cut({.loss = san::PowerCut::Loss::everything});
  auto is_its_read = [&](Life& life, const san::CommandView& command) {
    return &life == &stage.life(1) && command.operation == san::Operation::read &&
           is_data(stage, command);
  };
  stage.tripwire.arm(is_its_read, 0, [&](Life& life, const san::CommandView& command) {
    return stage.faults.hold(life, command.id, hold_in_fabric, 20s);
  });
  const auto& read = stage.begin(reader.read(0, KiB));
  stage.wait_for_recovery(stage.life(0));
  stage.populate(other, 0, stage.cluster.geometry().data_blocks());
  require(!read, "progress", "the fault missed the read");
  stage.wait_until([&] { return read.has_value(); }, "the read returns");
  stage.finish({});
}

// One wrong bit would be mended.
void destroy_damaged_pages(Stage& stage, SlotIndex slot) {
  const Geometry& geometry = stage.cluster.geometry();
  Bytes page(page_bytes);
  for (Sequence sequence; sequence.value < geometry.journal_capacity; ++sequence) {
    for (int copy : {0, 1}) {
      const Sector first = geometry.journal(slot, sequence, copy);
      stage.cluster.array().peek(first, page);
      if (is_all_zeros(page) || open_envelope(page)) continue;
      stage.cluster.array().poke(first, Bytes(page_bytes, 0x5A));
    }
  }
}

// Both copies of a discard's page are bad, so the journal seems to end after the block was mapped.
SCENARIO(a_journal_that_is_misread_leads_into_no_reused_block) {
  for (Duration phase : {0ms, 250ms, 500ms, 750ms}) {
    Stage stage(small_cluster(seed, 2));
    stage.referee.note_scarcity();
    stage.referee.note_failing_commands();
    CheckedFile &image = stage.create(0, "image"), &other = stage.create(0, "other");
    stage.must(image.truncate(block_bytes));
    stage.populate(other, 0, stage.cluster.geometry().data_blocks() - 1);
    stage.cluster.run_for(2s + phase);
    stage.must(image.write(0, page_bytes));
    const Geometry& geometry = stage.cluster.geometry();
    for (int copy : {0, 1}) {
      const san::SectorRange ring{
          geometry.journal(stage.life(0).volume().incarnation().slot, {}, copy).value,
          geometry.journal_capacity * page_sectors};
      stage.faults.fail_commands({.effect = flip_bit,
                                  .scope = {.operations = {san::Operation::write}, .sectors = ring},
                                  .count = 1});
    }
    stage.must(image.zero(0, block_bytes, ZeroMode::punch, true));
    destroy_damaged_pages(stage, stage.life(0).volume().incarnation().slot);
    stage.must(other.write(100 * block_bytes, page_bytes));
    const auto reader = stage.cluster.run(stage.client(1).open(image.id()));
    if (reader) (void)stage.cluster.run((*reader)->read(0, KiB));
    if (reader) (void)stage.cluster.run((*reader)->close());
    stage.cluster.run_for(2s);
    stage.finish({});
  }
}

}  // namespace
}  // namespace atsfs::sim
