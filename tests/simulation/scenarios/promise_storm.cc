// A host dies amid first writes to a clone, with everything else going on in the same few pages.
// The seeds seldom come to that, since their faults are seconds apart.
#include "tests/simulation/dice.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/scenarios/heir_stage.h"

namespace atsfs::sim {
namespace {

using enum san::Effect;

constexpr uint64_t hot_blocks = 3, hot_pages = 12;

class Storm : public HeirStage {
 public:
  explicit Storm(uint64_t seed) : HeirStage(options_for(seed)), dice(seed) {
    for (uint64_t block = 0; block < hot_blocks; ++block)
      must(image.write(block * block_bytes, hot_pages * page_bytes));
    must(image.sync());
    must(take("all"));
    disk = &clone(0, "clone", "all");
    must(disk->set_access(Access::exclusive));
    delete_file(image, "image");
    begin(read(open(2, "clone").open_for_writing()));
    begin(administer());
    for (uint64_t queues = dice.between(1, 4); queues > 0; --queues) begin(run_guest());
    cluster.intercept = std::bind_front(&Storm::meet, this);
  }

  void crash(Life& victim) {
    faults.crash(victim);
    if (dice.one_in(2)) faults.later(dice.spread(1us, 5ms), [this] { faults.power_cut({}); });
  }

  void verify_and_finish() {
    tripwire.disarm();
    is_over_ = true;
    for (size_t host = 0; host < cluster.hosts(); ++host) {
      if (!life(host).is_serving()) mount(host);
    }
    wait_for_recovery(writer);
    CheckedFile& next = open(0, "clone");
    must(next.set_access(Access::exclusive));
    for (uint64_t block = 0; block < hot_blocks; ++block)
      must(next.read(block * block_bytes, 2 * hot_pages * page_bytes), "P1");
    for (const std::string& name : kept_)
      require(verify(0, next, name), "P1", "snapshot {} is lost", name);
    finish({});
  }

  Dice dice;
  CheckedFile* disk;
  Life& writer = life(0);

 private:
  static ClusterOptions options_for(uint64_t seed) {
    Dice dice(seed * 7);
    ClusterOptions options = small_cluster(seed, 3);
    options.workers = dice.below(3);
    options.array.volatile_cache = dice.one_in(2);
    options.array.force_unit_access = dice.one_in(2);
    options.format.journal_bytes = dice.pick({16, 256}) * journal_bytes_per_page;
    fit_array(options, 24);
    return options;
  }

  san::Treatment meet(Life& sender, const san::CommandView& command) {
    if (&sender != &writer || command.operation != san::Operation::write || !dice.one_in(6))
      return tripwires_(sender, command);
    if (dice.one_in(4)) {
      referee.note_failing_commands();
      return {dice.pick({tear, fail_late})};
    }
    return faults.hold(sender, command.id, dice.pick({hold_in_fabric, hold_inside, hold_reply}),
                       dice.spread(100us, 20ms));
  }

  uint64_t some_block() { return dice.below(hot_blocks) * block_bytes; }

  Task<Status> some_request() {
    const uint64_t block = some_block(), page = block + dice.below(hot_pages) * page_bytes;
    const uint64_t pages = dice.spread(1, 6) * page_bytes, odd = dice.between(1, page_bytes);
    if (dice.one_in(24)) return disk->zero(block, block_bytes, ZeroMode::punch, true);
    if (dice.one_in(12)) return disk->zero(page, pages, ZeroMode::punch, true);
    if (dice.one_in(8)) return write_a_series(page, odd);
    if (dice.one_in(6)) return disk->read(page, pages);
    return dice.one_in(4) ? disk->sync() : disk->write(page, pages);
  }

  Task<Status> write_a_series(uint64_t offset, uint64_t length) {
    for (int step = 0; step < 4; ++step) CO_TRY(co_await disk->write(offset += length, length));
    co_return ok();
  }

  Task<Status> run_guest() {
    while (writer.is_serving()) {
      (void)co_await some_request();
      if (dice.one_in(2)) co_await cluster.world().sleep(dice.spread(10us, 20ms));
    }
    co_return ok();
  }

  Task<Status> administer() {
    for (uint64_t step = 0; writer.is_serving(); ++step) {
      if (dice.one_in(6)) {
        (void)co_await writer.volume().snapshots().flatten(disk->id());
      } else if (kept_.size() > dice.below(3)) {
        const std::string name = dice.pick_from(kept_);
        std::erase(kept_, name);
        (void)co_await snapshots.remove(writer, *disk, name);
      } else if (const std::string name = fmt::format("s{}", step);
                 co_await snapshots.take(writer, *disk, name)) {
        kept_.push_back(name);
        (void)co_await snapshots.read(writer, *disk, name, some_block());
      }
      co_await cluster.world().sleep(dice.spread(1ms, 100ms));
    }
    co_return ok();
  }

  Task<Status> read(CheckedFile& reader) {
    while (!is_over_) {
      CO_TRY(co_await reader.read(some_block(), hot_pages * page_bytes));
      co_await cluster.world().sleep(writer.is_serving() ? dice.spread(100us, 20ms) : 200ms);
    }
    co_return ok();
  }

  const decltype(cluster.intercept) tripwires_ = cluster.intercept;
  std::vector<std::string> kept_;
  bool is_over_ = false;
};

SCENARIO(promises_outlive_a_storm_and_the_death_of_their_judge) {
  Storm storm(seed);
  storm.cluster.run_for(storm.dice.spread(5ms, 1500ms));
  storm.crash(storm.writer);
  storm.tripwire.arm_for_takeover(storm.dice.below(80), [&](Life& judge, const san::CommandView&) {
    storm.faults.later(storm.dice.spread(1us, 1ms), [&] { storm.crash(judge); });
    return san::Treatment{};
  });
  storm.cluster.run_for(2 * storm.window());
  storm.verify_and_finish();
}

SCENARIO(promises_outlive_a_storm_and_a_restart) {
  Storm storm(seed);
  storm.cluster.run_for(storm.dice.spread(5ms, 1500ms));
  storm.crash(storm.writer);
  storm.cluster.run_for(10ms);
  storm.cluster.machine(0).mount.inherited_files = {{storm.disk->id(), {}}};
  storm.mount(0);
  storm.cluster.machine(0).mount.inherited_files.clear();
  storm.cluster.run(storm.cluster.volume(0).end_adoption());
  storm.verify_and_finish();
}

}  // namespace
}  // namespace atsfs::sim
