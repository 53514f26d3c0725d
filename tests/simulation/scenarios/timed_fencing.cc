// Fencing by waiting, on an array with no reservations, against fencing by the device.
#include "tests/simulation/scenarios.h"
#include "tests/simulation/stage.h"

namespace atsfs::sim {
namespace {

constexpr Duration declared_delay = 30s;

ClusterOptions fenced_by(uint64_t seed, Duration max_io_delay) {
  ClusterOptions options = small_cluster(seed, 3);
  options.format.stale_window = 15s;
  options.format.timed_fencing = max_io_delay > 0s;
  options.format.max_io_delay = max_io_delay;
  if (max_io_delay > 0s) options.array.reservations = san::Reservations::none;
  return options;
}

// Host 0 loses its heartbeat but goes on writing for as long as it dares, and every one of those
// writes is delayed by `delay`.
void write_late(uint64_t seed, Duration delay) {
  Stage stage(fenced_by(seed, declared_delay));
  Life& victim = stage.life(0);
  CheckedFile& image = stage.create(0, "image");
  stage.populate(image, 0, 1);
  stage.cluster.run_for(Duration(stage.cluster.world().random() % Duration(2s).count()));

  const Geometry& geometry = stage.cluster.geometry();
  Sector data = first_sector(geometry.first_data_block);
  stage.faults.hinder(victim, {san::Effect::hold_in_fabric,
                               {.sectors = {{geometry.slot_table.value, geometry.slot_count()}}},
                               10min});
  stage.cluster.intercept = [&](Life& life, const san::CommandView& command) {
    bool is_data = &life == &victim && command.operation == san::Operation::write &&
                   command.ranges.front().first >= data.value;
    if (!is_data) return san::Treatment{};
    return stage.faults.hold(life, command.id, san::Effect::hold_inside, delay);
  };
  for (uint64_t page = 0; page < 400 && !victim.fate.recovered.has_come(); ++page) {
    stage.begin(image.write(page % 2 * page_bytes, page_bytes));
    stage.cluster.run_for(500ms);
  }
  stage.wait_for_recovery(victim);
  stage.populate(stage.open(1, "image"), 0, 1);
  stage.cluster.run_for(delay);
  stage.finish();
}

SCENARIO(timed_fencing_holds_within_its_delay) { write_late(seed, declared_delay - 10ms); }
// This one breaks P3, and must.
SCENARIO(timed_fencing_fails_beyond_its_delay) { write_late(seed, 3 * declared_delay); }

// No command is delayed here. The danger is the host's own resending, when its path comes back.
SCENARIO(timed_fencing_holds_through_a_long_cut_off) {
  Stage stage(fenced_by(seed, declared_delay));
  Life& victim = stage.life(0);
  CheckedFile& image = stage.create(0, "image");
  stage.populate(image, 0, 1);
  stage.cluster.run_for(2s);
  stage.must(image.write(0, page_bytes));
  stage.faults.hinder(victim, {.effect = san::Effect::cut_off, .duration = 4 * declared_delay});
  stage.wait_for_recovery(victim);
  stage.populate(stage.open(1, "image"), 0, 1);
  stage.cluster.run_for(4 * declared_delay);
  stage.finish();
}

SCENARIO(timed_fencing_holds_a_write_through_a_long_cut_off) {
  Stage stage(fenced_by(seed, declared_delay));
  Life& victim = stage.life(0);
  CheckedFile& image = stage.create(0, "image");
  stage.populate(image, 0, 1);
  stage.cluster.run_for(2s);
  stage.must(image.write(0, page_bytes));
  stage.faults.hinder(victim, {.effect = san::Effect::cut_off, .duration = 4 * declared_delay});
  stage.begin(image.write(0, page_bytes));
  stage.wait_for_recovery(victim);
  stage.populate(stage.open(1, "image"), 0, 1);
  stage.cluster.run_for(4 * declared_delay);
  stage.finish();
}

// Nor here: BUSY means that the command did not run. The host keeps its path, and keeps trying.
SCENARIO(timed_fencing_holds_while_the_array_is_busy) {
  Stage stage(fenced_by(seed, declared_delay));
  Life& victim = stage.life(0);
  CheckedFile& image = stage.create(0, "image");
  stage.populate(image, 0, 1);
  // The write is taken a second before the heartbeat that would have told the host.
  stage.faults.hinder(victim, {.effect = san::Effect::busy, .duration = 4 * declared_delay - 1s});
  stage.faults.hinder(
      victim,
      {san::Effect::busy, {.operations = {san::Operation::compare_and_write}}, 4 * declared_delay});
  stage.begin(image.write(0, page_bytes));
  stage.wait_for_recovery(victim);
  stage.cluster.run_for(4 * declared_delay);
  stage.finish();
}

// The path comes back late, and then what is sent again takes as long as it may.
SCENARIO(timed_fencing_holds_when_a_resend_is_delayed) {
  Stage stage(fenced_by(seed, declared_delay));
  Life& victim = stage.life(0);
  CheckedFile& image = stage.create(0, "image");
  stage.populate(image, 0, 1);
  stage.cluster.run_for(2s);
  stage.must(image.write(0, page_bytes));
  stage.faults.hinder(victim, {.effect = san::Effect::cut_off, .duration = declared_delay});
  stage.cluster.intercept = [&](Life& life, const san::CommandView& command) {
    if (&life != &victim || command.operation != san::Operation::write) return san::Treatment{};
    return stage.faults.hold(life, command.id, san::Effect::hold_inside, declared_delay - 10ms);
  };
  stage.wait_for_recovery(victim);
  stage.cluster.run_for(declared_delay);
  stage.finish();
}

// The host's path is back, and its heartbeat is not. With no key, the array tells it nothing.
SCENARIO(timed_fencing_answers_nothing_from_memory) {
  Stage stage(fenced_by(seed, declared_delay));
  Life& victim = stage.life(0);
  CheckedFile& image = stage.create(0, "image");
  stage.must(image.truncate(block_bytes));
  stage.cluster.run_for(2s);
  stage.faults.hinder(
      victim,
      {san::Effect::busy, {.operations = {san::Operation::compare_and_write}}, 4 * declared_delay});
  stage.wait_for_recovery(victim);
  stage.begin(image.sync());
  stage.cluster.run_for(1s);
  stage.finish();
}

// A read is sent again when its path comes back, and by then its block is another file's.
SCENARIO(timed_fencing_discards_a_late_read) {
  Stage stage(fenced_by(seed, declared_delay));
  Life& victim = stage.life(0);
  CheckedFile& image = stage.create(0, "image");
  stage.populate(image, 0, 1);
  stage.must(image.write(0, page_bytes));
  stage.must(image.sync());
  stage.faults.hinder(victim, {.effect = san::Effect::cut_off, .duration = 4 * declared_delay});
  stage.faults.hinder(
      victim,
      {san::Effect::busy, {.operations = {san::Operation::compare_and_write}}, 5 * declared_delay});
  stage.begin(image.read(0, KiB));
  stage.wait_for_recovery(victim);
  stage.must(stage.client(1).unlink(in_root("image")));
  stage.cluster.run_for(5s);
  stage.populate(stage.create(1, "other"), 0, 56);
  stage.cluster.run_for(4 * declared_delay);
  stage.finish();
}

// The only host slot's owner dies while it waits out the four dead joiners in the rescue slots.
SCENARIO(rescue_slots_outlive_their_recoverer) {
  ClusterOptions options = fenced_by(seed, declared_delay);
  options.hosts = 1 + rescue_slots;
  options.format.max_hosts = 1;
  options.mount_all = false;
  Stage stage(options);
  stage.mount(0);
  for (size_t host = 1; host <= rescue_slots; ++host) stage.cluster.start(host);
  stage.cluster.run_for(200ms);
  for (size_t host = 1; host <= rescue_slots; ++host) stage.faults.crash(stage.life(host));
  stage.cluster.run_for(stage.window() + 5s);
  require(stage.life(rescue_slots).fate.deposed.has_come(), "progress", "nobody was deposed");
  stage.faults.crash(stage.life(0));
  stage.mount(0);
  stage.finish({});
}

// A joiner is about to move from a rescue slot to a host's, and is held up. Meanwhile it is taken
// over, and another joiner gets that rescue slot.
SCENARIO(timed_fencing_stops_a_joiner_whose_rescue_slot_was_reused) {
  ClusterOptions options = fenced_by(seed, declared_delay);
  options.hosts = 5;
  options.format.max_hosts = 2;
  options.mount_all = false;
  Stage stage(options);
  stage.mount(0);
  stage.mount(1);
  const Geometry& geometry = stage.cluster.geometry();
  const Sector rescue_slot = geometry.slot(SlotIndex{uint16_t(geometry.host_slots)});
  stage.faults.pause(stage.life(0), 7s);  // or the joiner would find the volume full
  Life& joiner = stage.cluster.start(2);
  stage.cluster.run_for(4200ms);
  stage.must(stage.life(1).unmount());
  // Its next heartbeat shows it the free slot, and the change after that is its leave.
  stage.tripwire.arm(
      [&](Life& life, const san::CommandView& command) {
        return &life == &joiner && command.operation == san::Operation::compare_and_write &&
               command.ranges.front().first == rescue_slot.value;
      },
      1,
      [&](Life& life, const san::CommandView& command) {
        return stage.faults.hold(life, command.id, san::Effect::hold_in_fabric, 4 * declared_delay);
      });
  stage.wait_for_recovery(joiner);
  require(joiner.fate.recovered.has_come(), "progress", "the joiner was not taken over");
  stage.mount(3);
  require(!stage.cluster.mount(4), "progress", "the last joiner needed no rescue slot");
  stage.cluster.run_for(4 * declared_delay);
  require(!joiner.is_mounting() && !joiner.has_mounted(), "P3", "a joiner outlived its takeover");
  stage.must(stage.life(3).unmount());
  stage.finish({});
}

// A recoverer meets BUSY in the middle of its takeover, until after it has been taken over itself.
SCENARIO(timed_fencing_holds_back_a_deposed_recoverer) {
  Stage stage(fenced_by(seed, declared_delay));
  stage.faults.crash(stage.life(0));
  const Geometry& geometry = stage.cluster.geometry();
  Life* recoverer = nullptr;
  const san::SectorRange events{geometry.event_table.value,
                                geometry.journal_area - geometry.event_table};
  auto refuse = [&](Life& life, san::SectorRange sectors, Duration duration) {
    stage.faults.hinder(life,
                        {san::Effect::busy,
                         {.operations = {san::Operation::compare_and_write}, .sectors = sectors},
                         duration});
  };
  // It reads the record of the event just before it writes that.
  stage.cluster.intercept = [&](Life& life, const san::CommandView& command) {
    if (recoverer || command.operation != san::Operation::read ||
        command.ranges.front().first - events.first >= events.count) {
      return san::Treatment{};
    }
    recoverer = &life;
    stage.faults.later(0s, [&] {
      refuse(*recoverer, events, 2 * declared_delay);
      refuse(*recoverer, {geometry.slot_table.value, geometry.slot_count()}, 3 * declared_delay);
      refuse(stage.life(recoverer == &stage.life(1) ? 2 : 1), events, 3 * declared_delay);
    });
    return san::Treatment{};
  };
  stage.cluster.run_for(8 * declared_delay);
  require(recoverer && recoverer->fate.recovered.has_come(), "progress", "nobody was deposed");
  stage.finish();
}

// Likewise, but what it has left to write is the victim's slot.
SCENARIO(timed_fencing_keeps_a_deposed_recoverer_from_the_slot) {
  Stage stage(fenced_by(seed, declared_delay));
  const Geometry& geometry = stage.cluster.geometry();
  auto refuse = [&](Life& life, Life& owner, Duration duration) {
    const Sector slot = geometry.slot(owner.volume().incarnation().slot);
    stage.faults.hinder(
        life, {san::Effect::busy,
               {.operations = {san::Operation::compare_and_write}, .sectors = {{slot.value, 1}}},
               duration});
  };
  Life &victim = stage.life(0), &recoverer = stage.life(1);
  stage.faults.crash(victim);
  refuse(stage.life(2), victim, 4 * declared_delay);
  stage.wait_until([&] { return victim.fate.deposed.has_come(); }, "the takeover begins");
  refuse(recoverer, victim, 5 * declared_delay / 2);
  refuse(recoverer, recoverer, 3 * declared_delay);
  stage.cluster.run_for(8 * declared_delay);
  require(recoverer.fate.recovered.has_come(), "progress", "nobody was deposed");
  stage.finish();
}

// From a host's death until a peer has written to its image.
SCENARIO(failover_times) {
  for (Duration max_io_delay : {0s, 5s, 30s, 90s}) {
    Stage stage(fenced_by(seed, max_io_delay));
    stage.populate(stage.create(0, "image"), 0, 1);
    stage.cluster.run_for(Duration(stage.cluster.world().random() % Duration(2s).count()));
    Duration died = stage.cluster.world().elapsed();
    stage.faults.crash(stage.life(0));
    stage.wait_for_recovery(stage.life(0));
    stage.populate(stage.open(1, "image"), 0, 1);
    fmt::print("{{\"max_io_delay_s\":{},\"failover_ms\":{}}}\n", max_io_delay / 1s,
               (stage.cluster.world().elapsed() - died) / 1ms);
    stage.finish({});
  }
}

}  // namespace
}  // namespace atsfs::sim
