// Hosts that are well must not lose their place (P8), and one that has lost it must soon know (P3).
#include "tests/simulation/scenarios.h"
#include "tests/simulation/stage.h"

namespace atsfs::sim {
namespace {

using enum san::Effect;

// The array ends commands in silence, so a host learns of a reset only from its next probe. Here
// each reset catches the probe that followed the last one.
SCENARIO(a_storm_of_resets_evicts_nobody) {
  ClusterOptions options = small_cluster(seed, 2);
  options.array.silent_aborts = true;
  Stage stage(options);
  Life& victim = stage.life(0);
  Device& resetter = stage.cluster.open_device("resetter");
  stage.must(resetter.register_key(make_key(KeyKind::observer, seed << 8)));

  bool is_caught = false;
  stage.cluster.intercept = [&](Life& life, const san::CommandView& command) {
    if (&life != &victim || command.operation != san::Operation::compare_and_write) {
      return san::Treatment{};
    }
    is_caught = true;
    return san::Treatment{hold_inside};
  };
  for (int resets = 0; resets < 8 && victim.is_serving(); ++resets) {
    stage.wait_until([&] { return is_caught || !victim.is_serving(); }, "a heartbeat is caught");
    stage.cluster.run_for(1ms);
    is_caught = false;
    stage.referee.note_all_stalled(1s);
    stage.must(resetter.reset());
  }
  stage.cluster.intercept = nullptr;
  stage.must(resetter.unregister_key());
  stage.finish();
}

// Every host slot is held by the living or by a host that cannot be recovered yet, and every rescue
// slot by a joiner. One more joiner has a key and no slot for several windows.
SCENARIO(a_joiner_that_waits_for_a_slot_keeps_its_key) {
  constexpr size_t host_slots = 2, last = host_slots + rescue_slots;
  ClusterOptions options = small_cluster(seed, last + 1);
  options.format.max_hosts = host_slots;
  options.mount_all = false;
  fit_array(options, 16);
  Stage stage(options);
  const Geometry& geometry = stage.cluster.geometry();
  stage.mount(0);
  stage.mount(1);
  for (int copy : {0, 1}) {
    const Sector journal = geometry.journal(stage.life(1).volume().incarnation().slot, {}, copy);
    stage.faults.fail_commands({medium_error, {.sectors = {{journal.value, 2}}}});
  }
  stage.faults.crash(stage.life(1));
  for (size_t host = host_slots; host <= last; ++host) {
    stage.cluster.start(host);
    stage.cluster.run_for(10ms);
  }
  stage.cluster.run_for(5 * stage.window());
  require(stage.life(last).is_mounting(), "P8", "a joiner lost its key while it waited");

  for (size_t host = host_slots; host < last; ++host) stage.faults.crash(stage.life(host));
  stage.must(stage.life(0).unmount());
  stage.cluster.run_for(stage.window() / 4);
  require(stage.life(last).is_serving(), "P8", "the joiner waits on, though a slot is free");
  stage.finish();
}

// With no write cache a sync needs no command, so the array cannot refuse it.
SCENARIO(an_overdue_host_answers_nothing_from_memory) {
  ClusterOptions options = small_cluster(seed, 2);
  options.array.volatile_cache = false;
  Stage stage(options);
  CheckedFile& image = stage.create(0, "image");
  stage.populate(image, 0, 1);
  stage.faults.stall(stage.life(0), hold_in_fabric, 3 * stage.window());
  stage.wait_for_recovery(stage.life(0));
  require(failed_with(stage.cluster.run(image.sync()), Code::fenced), "P3",
          "a host that was taken over in a stall still answers");
  stage.finish();
}

// A sparse image whose writer, h0, can answer everything below with no command.
struct SparseImage {
  explicit SparseImage(uint64_t seed) : stage(options_for(seed)), image(stage.create(0, "image")) {
    stage.must(image.truncate(2 * block_bytes));
    stage.cluster.run_for(stage.window() +
                          Duration(stage.cluster.world().random() % 1'000'000'000));
  }

  static ClusterOptions options_for(uint64_t seed) {
    ClusterOptions options = small_cluster(seed, 3);
    options.array.volatile_cache = false;
    options.format.stale_window = 15s;
    return options;
  }

  void ask_from_memory() {
    stage.begin(image.read(0, KiB));
    stage.begin(image.seek_data(0));
    stage.begin(image.truncate(2 * block_bytes));
    stage.begin(image.zero(0, block_bytes, ZeroMode::punch, true));
    stage.begin(image.set_access(Access::exclusive));
    stage.begin(image.sync());
  }

  void evict_cut_off_and_overwrite() {
    stage.faults.hinder(stage.life(0), {cut_off, {}, stage.window()});
    stage.must(stage.client(1).evict(stage.life(0)));
    CheckedFile& heir = stage.open(1, "image");
    stage.populate(heir, 0, 3);
    stage.close(heir);
  }

  Stage stage;
  CheckedFile& image;
};

SCENARIO(an_evicted_host_answers_nothing_from_memory) {
  SparseImage story(seed);
  story.stage.must(story.stage.client(1).evict(story.stage.life(0)));
  story.ask_from_memory();
  story.stage.finish();
}

// The clocks are as far apart as the simulation allows, and the recoverer's also jumps.
SCENARIO(an_evicted_host_that_is_cut_off_answers_nothing_from_memory) {
  SparseImage story(seed);
  Stage& stage = story.stage;
  stage.faults.set_clock_rate(stage.life(0), 1 / max_clock_rate);
  stage.faults.set_clock_rate(stage.life(1), max_clock_rate);
  stage.faults.later(200ms, [&] { stage.faults.jump_clock(stage.life(1), 1h, 0s); });
  story.evict_cut_off_and_overwrite();
  story.ask_from_memory();
  stage.finish();
}

SCENARIO(an_evicted_host_that_is_cut_off_shows_no_old_size) {
  SparseImage story(seed);
  story.evict_cut_off_and_overwrite();
  Stage& stage = story.stage;
  require(!stage.cluster.run(stage.life(0).volume().open(story.image.id())), "P10",
          "an evicted host opened a file as it was before a peer's write and close");
  stage.finish();
}

// Its clock all but stands still, as in a virtual machine that has been paused.
SCENARIO(an_evicted_host_whose_clock_stands_still_answers_nothing_from_memory) {
  SparseImage story(seed);
  Stage& stage = story.stage;
  stage.faults.set_clock_rate(stage.life(0), 0.001);
  story.evict_cut_off_and_overwrite();
  story.ask_from_memory();
  stage.cluster.run_for(1s);
  stage.faults.set_clock_rate(stage.life(0), 1);
  stage.finish();
}

SCENARIO(answers_from_memory_cost_a_round_trip_and_wait_for_no_heartbeat) {
  SparseImage story(seed);
  Stage& stage = story.stage;
  Life& life = stage.life(0);
  auto ask = [&](Task<Status> request) {
    const Duration began = stage.cluster.world().elapsed();
    stage.must(std::move(request));
    const Duration took = stage.cluster.world().elapsed() - began;
    require(took < 10ms, "P9", "a request waited for the heartbeat");
    require(took > 0s, "P3", "a heartbeat vouched for an answer from memory");
  };
  for (int round = 0; round < 50; ++round) {
    ask(story.image.read(0, KiB));
    ask(story.image.sync());
    stage.cluster.run_for(70ms);
  }
  const Sector slot = stage.cluster.geometry().slot(life.volume().incarnation().slot);
  stage.faults.hinder(
      life, {hold_in_fabric,
             {.operations = {san::Operation::compare_and_write}, .sectors = {{slot.value, 1}}},
             4s});
  stage.cluster.run_for(3s);
  ask(story.image.read(0, KiB));
  stage.finish();
}

// A host of 0.2 answers from memory for a while after each heartbeat, and none may show its
// version.
SCENARIO(a_takeover_outwaits_the_memory_of_an_older_version) {
  constexpr Duration its_memory = 1500ms;
  SparseImage story(seed);
  Stage& stage = story.stage;
  Life& victim = stage.life(0);
  stage.faults.set_clock_rate(stage.life(1), max_clock_rate);
  stage.faults.later(200ms, [&] { stage.faults.jump_clock(stage.life(1), 1h, 0s); });
  stage.faults.hinder(victim, {cut_off, {}, stage.window()});
  stage.begin(stage.client(1).evict(victim));
  stage.cluster.run_for(std::chrono::duration_cast<Duration>(its_memory * max_clock_rate));
  require(!victim.fate.recovered.has_come(), "P10", "its files passed on while it could answer");
  stage.cluster.run_for(3s);
  require(victim.fate.recovered.has_come(), "progress", "the takeover waited for too long");
  stage.finish();
}

// A dead host can answer nothing, and its next life or a long silence proves that.
SCENARIO(a_takeover_with_proof_of_silence_does_not_wait) {
  enum class Proof { restart, restart_during_an_eviction, long_silence };
  for (Proof proof : {Proof::restart, Proof::restart_during_an_eviction, Proof::long_silence}) {
    SparseImage story(seed);
    Stage& stage = story.stage;
    Life& dead = stage.life(0);
    stage.faults.crash(dead);
    if (proof == Proof::long_silence) stage.cluster.run_for(9s);
    if (proof != Proof::restart) stage.begin(stage.client(1).evict(dead));
    stage.cluster.run_for(50ms);
    if (proof != Proof::long_silence) stage.cluster.start(0);
    stage.cluster.run_for(250ms);
    require(dead.fate.recovered.has_come(), "progress", "takeover {} waited", int(proof));
    stage.finish();
  }
}

}  // namespace
}  // namespace atsfs::sim
