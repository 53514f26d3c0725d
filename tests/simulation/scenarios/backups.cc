// A snapshot is read on a host that has no lease, beside its image's writer and collector.
#include "image/image.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/scenarios/snapshot_stage.h"

namespace atsfs::sim {
namespace {

// Host 1 reads.
class BackupStage : public SnapshotStage {
 public:
  using SnapshotStage::SnapshotStage;

  Task<Status> read(std::string name) {
    return snapshots.read(life(1), reader, std::move(name), 0);
  }
  // Until the tripwire is disarmed.
  void delay_each_of_the_readers_commands(Duration delay) {
    tripwire.arm([this](Life& sender, const auto&) { return &sender == &life(1); }, 0,
                 [=, this](Life& sender, const san::CommandView& command) {
                   delay_each_of_the_readers_commands(delay);
                   return faults.hold(sender, command.id, san::Effect::hold_in_fabric, delay);
                 });
  }

  CheckedFile& reader = open(1, "image");
};

Task<Status> keep_raising(CheckedFile& image, const std::optional<Status>& read) {
  HostSession& session = image.handle().image().context().session;
  for (int raises = 0; !read && raises < 500; ++raises)
    CO_TRY(co_await outdate_views(session, image.id()));
  require(read.has_value(), "progress", "a busy writer starves the reader of a snapshot");
  co_return ok();
}

// Each of the reader's commands takes longer than one of the writer's raises.
SCENARIO(a_busy_writer_does_not_starve_the_reader_of_a_snapshot) {
  ClusterOptions options = small_cluster(seed, 2);
  options.array.service_delay = {1ms, 1ms};
  BackupStage stage(options);
  stage.must(stage.take("s"));
  stage.delay_each_of_the_readers_commands(5ms);
  const auto& read = stage.begin(stage.read("s"));
  stage.must(keep_raising(stage.image, read));
  stage.tripwire.disarm();
  require(read->has_value(), "progress", "the read has failed");
  stage.finish({});
}

// The larger change is filled upwards, and the smaller downwards. The first page moves in either.
SCENARIO(a_reader_of_a_snapshot_follows_pages_that_the_collector_has_moved) {
  for (const bool is_upwards : {true, false}) {
    BackupStage stage(small_cluster(seed, 2));
    stage.must(stage.take("old"));
    stage.must(is_upwards ? stage.image.write(8 * page_bytes, 200 * page_bytes)
                          : stage.image.write(0, page_bytes));
    stage.must(stage.take("new"));
    stage.must(stage.read("new"));
    JournalledMap& map = *stage.image.handle().image().content()->map();
    const Block block = map.loaded_versions({}).at(is_upwards ? 1 : 0).data_block();
    stage.must(stage.snapshots.remove(stage.life(0), stage.image, "old"));
    stage.wait_until([&] { return map.root().live_blocks == 2; }, "one version is freed");
    require(map.loaded_versions({}).at(0).data_block() != block, "progress", "it was the other");
    stage.cluster.array().poke(first_sector(block), Bytes(page_bytes));  // as its next owner would
    stage.must(stage.read("new"), "P11");
    stage.finish({});
  }
}

// The append begins before the first cut, and moves the size after it.
SCENARIO(changes_have_what_an_append_left_beyond_their_base) {
  BackupStage stage(small_cluster(seed, 2));
  stage.must(stage.image.append(page_bytes));
  const uint64_t end = stage.image.handle().size();
  stage.hold_next_data_write(300ms);
  stage.begin(stage.image.write(end, page_bytes));
  stage.cluster.run_for(50ms);
  stage.must(stage.take("old"));
  stage.must(stage.take("new"));
  SnapshotReaders readers;
  stage.must(readers.check_changes(stage.life(1), stage.image.id(), "old", "new", end));
  stage.finish({});
}

// The next holder finds two equal tables, and so raises nothing before it overwrites.
SCENARIO(a_snapshot_that_a_power_cut_takes_back_gives_no_later_data) {
  BackupStage stage(small_cluster(seed, 3));
  stage.must(stage.take("first"));
  stage.populate(stage.image, 0, 1);
  const PageAddress table = stage.image.handle().image().content()->root().table_address();
  Bytes before(page_bytes);
  stage.cluster.array().peek(table.copies[0], before);
  stage.refuse_table_after(1);
  require(!stage.cluster.run(stage.take("lost")), "progress", "it did not fail");
  stage.must(stage.read("lost"));
  stage.cluster.array().poke(table.copies[0], before);
  stage.populate(stage.crash_and_move_to(2), 0, 1);
  require(failed_with(stage.cluster.run(stage.read("lost")), Code::not_found), "P11",
          "it was read");
  stage.finish({});
}

}  // namespace
}  // namespace atsfs::sim
