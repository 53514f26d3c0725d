// A worker's first write, whose record is late, refused, or lands in a cache that nobody knew of.
#include "tests/simulation/scenarios.h"
#include "tests/simulation/stage.h"

namespace atsfs::sim {
namespace {

using enum san::Effect;
using san::Operation;

constexpr ThreadId worker{1};
constexpr uint64_t hole = block_bytes;

// Host 0's worker has a Shortcut to an image with a hole.
class Growth : public Stage {
 public:
  explicit Growth(uint64_t seed) : Stage(with_workers(seed)), host(life(0)), image(create(0, "a")) {
    must(image.set_access(Access::exclusive));
    must(image.truncate(3 * block_bytes));
    populate(image, 0, 1);
    cluster.run_for(3s);  // the checkpoints are done, and the pool is full
    wait_until([&] { return host.volume().can_use(worker); }, "a session");
    image.use_thread(worker);
    must(image.read(0, KiB));
  }

  san::Scope records() const {
    const Geometry& geometry = cluster.geometry();
    return {
        .operations = {Operation::write},
        .sectors = {{geometry.journal_area.value, geometry.region_table - geometry.journal_area}}};
  }
  san::Scope workers_writes() const {
    return {.portal = host.portal_of(worker), .operations = {Operation::write}};
  }
  void fail_the_workers_write() {
    san::Fault fault{medium_error, workers_writes()};
    fault.count = 1;
    faults.fail_commands(fault);
  }
  void switch_the_cache_on() { faults.reconfigure({true, MiB, MiB, /*notice=*/false}); }

  const std::optional<Status>& begin_first_write() {
    const std::optional<Status>& written = begin(image.write(hole, page_bytes));
    cluster.run_for(100ms);
    return written;
  }

  // A guest that sees no cache sends no flush, so an answer is a promise.
  void lose_everything_and_check(const std::optional<Status>& written) {
    const bool was_promised = written && *written;
    faults.crash(host);
    faults.power_cut({san::PowerCut::Loss::everything});
    wait_for_recovery(host);
    Bytes found(KiB);
    const iovec piece = as_iovec(found);
    must(open(1, "a").handle().read(hole, {&piece, 1}));
    require(!was_promised || !is_all_zeros(found), "P1", "a worker's first write was lost");
    finish();
  }

  Life& host;
  CheckedFile& image;
};

SCENARIO(a_workers_first_write_waits_for_its_record) {
  for (bool is_finished_by_the_core : {false, true}) {
    Growth story(seed);
    story.faults.hinder(story.host, {hold_in_fabric, story.records(), 1h});
    if (is_finished_by_the_core) story.fail_the_workers_write();
    story.lose_everything_and_check(story.begin_first_write());
  }
}

// What is held lands after the flush with which the core greets the cache.
void straddle_a_new_cache(Growth& story, san::Scope held) {
  story.faults.hinder(story.host, {hold_in_fabric, std::move(held), 2500ms});
  const auto& written = story.begin_first_write();
  story.switch_the_cache_on();
  story.wait_until([&] { return written.has_value(); }, "the write returns");
  require(written->has_value(), "progress", "the write failed");
  story.lose_everything_and_check(written);
}

SCENARIO(a_workers_record_that_lands_in_a_new_cache_is_flushed) {
  Growth story(seed);
  straddle_a_new_cache(story, story.records());
}

SCENARIO(a_workers_data_that_lands_in_a_new_cache_is_flushed) {
  Growth story(seed);
  straddle_a_new_cache(story, story.workers_writes());
}

SCENARIO(a_worker_hears_that_the_journal_is_refused) {
  Growth story(seed);
  story.referee.note_scarcity();
  story.faults.fail_commands({no_space, story.records()});
  const auto& written = story.begin_first_write();
  story.cluster.run_for(10s);
  require(written && failed_with(*written, Code::no_space), "P7",
          "a first write was not told that the array is full");
  story.finish();
}

SCENARIO(a_worker_stops_waiting_for_a_fenced_journal) {
  Growth story(seed);
  story.faults.hinder(story.host, {hold_in_fabric, story.records(), 1h});
  const auto& written = story.begin_first_write();
  story.faults.pause(story.host, 3 * story.window());
  story.cluster.run_for(4 * story.window());
  require(written && !*written, "progress", "a first write outlived its host's fence");
  story.finish();
}

}  // namespace
}  // namespace atsfs::sim
