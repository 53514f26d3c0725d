// Versions take dirty blocks, whose masks alone hide what a stranger has left there.
#include "tests/simulation/scenarios.h"
#include "tests/simulation/scenarios/snapshot_stage.h"

namespace atsfs::sim {
namespace {

ClusterOptions poisoned(ClusterOptions options) {
  options.is_poisoned = true;
  options.array.unmap_zeroes = false;
  fit_array(options, 256);
  return options;
}

SCENARIO(first_writes_after_a_snapshot_cause_no_zeroing) {
  constexpr uint64_t mebibytes = 64;
  SnapshotStage stage(poisoned(small_cluster(seed, 2)));
  stage.populate(stage.image, 0, mebibytes);
  stage.must(stage.take("s"));
  stage.must(stage.image.write(0, page_bytes));
  stage.cluster.run_for(30s);
  uint64_t zeroed_sectors = 0;
  const auto tripwires = stage.cluster.intercept;
  stage.cluster.intercept = [&](Life&, const san::CommandView& command) {
    if (command.operation == san::Operation::write_same) zeroed_sectors += command.ranges[0].count;
    return san::Treatment{};
  };
  for (uint64_t block = 1; block < mebibytes; ++block) {
    stage.must(stage.image.write(block * block_bytes, page_bytes));
    stage.must(stage.image.read(block * block_bytes, 4 * page_bytes));
    stage.cluster.run_for(5ms);
  }
  stage.cluster.intercept = tripwires;
  require(zeroed_sectors <= 8 * block_sectors, "progress", "{} blocks were zeroed",
          zeroed_sectors / block_sectors);
  stage.finish({});
}

SCENARIO(nothing_shows_what_a_dirty_block_holds) {
  for (const ThreadId thread : {the_core, ThreadId{1}}) {
    SnapshotStage stage(poisoned(with_workers(seed)));
    CheckedFile& image = stage.image;
    image.use_thread(thread);
    stage.must(image.truncate(8 * block_bytes));
    stage.populate(image, 2, 5);
    stage.must(stage.take("s"));
    stage.must(image.write(0, page_bytes));
    stage.cluster.run_for(1s);
    stage.must(image.write(block_bytes + page_bytes + 100, page_bytes));  // parts of two pages
    stage.must(image.write(3 * block_bytes - page_bytes, 2 * page_bytes));
    stage.must(image.zero(2 * block_bytes + 100, 3 * page_bytes, ZeroMode::punch, true));
    stage.must(image.write(4 * block_bytes, page_bytes));
    stage.must(image.zero(4 * block_bytes, block_bytes, ZeroMode::punch, true));
    stage.must(image.write(4 * block_bytes, page_bytes));  // which revives it
    stage.must(image.zero(5 * block_bytes, page_bytes, ZeroMode::punch, true));
    stage.must(image.write(5 * block_bytes + 2 * page_bytes, page_bytes));
    stage.must(image.write(7 * block_bytes, page_bytes));  // a hole
    auto read_all = [&] {
      for (uint64_t block = 0; block < 8; ++block) {
        stage.must(image.read(block * block_bytes, block_bytes));
      }
    };
    read_all();
    stage.must(image.truncate(6 * block_bytes + 100));
    stage.must(image.truncate(8 * block_bytes));
    stage.must(stage.remove("s"));
    stage.cluster.run_for(5s);
    read_all();
    stage.finish({});
  }
}

}  // namespace
}  // namespace atsfs::sim
