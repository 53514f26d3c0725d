// Traps in the write path and the journal. The numbers are those of docs/testing.md.
#include "layout/pages.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/stage.h"

namespace atsfs::sim {
namespace {

using enum san::Effect;
using enum san::PowerCut::Loss;

// Both copies: the second is sent right after the first.
void hold_next_record(Stage& stage, uint64_t skip) {
  const Geometry& geometry = stage.cluster.geometry();
  auto writes_into = [](san::SectorRange area) {
    return [area](Life&, const san::CommandView& command) {
      return command.operation == san::Operation::write && command.ranges.front().overlaps(area);
    };
  };
  auto hold = [&](Life& life, const san::CommandView& command) {
    return stage.faults.hold(life, command.id, hold_in_fabric, 1h);
  };
  const san::SectorRange first_copies{geometry.journal_area.value,
                                      geometry.sectors_of_one_journal_copy()};
  stage.tripwire.arm(writes_into(first_copies), skip,
                     [=, &stage, &geometry](Life& life, const san::CommandView& command) {
                       san::SectorRange twin = command.ranges.front();
                       twin.first += geometry.between_journal_copies();
                       stage.tripwire.arm(writes_into(twin), 0, hold);
                       return hold(life, command);
                     });
}

// Begins a first write, and keeps its journal record from the array.
void hold_a_record(Stage& stage, CheckedFile& image, uint64_t offset) {
  hold_next_record(stage, 0);
  stage.begin(image.write(offset, page_bytes));
  stage.wait_until([&] { return !stage.tripwire.is_armed(); }, "the record is held");
}

void die(Stage& stage, size_t host) {
  stage.cluster.run_for(10ms);
  stage.faults.crash(stage.life(host));
  stage.wait_for_recovery(stage.life(host));
}

// Begins `grow(offset)` in one new block after another, until one has to wait. Returns its offset.
uint64_t grow_until_waiting(Stage& stage, const std::function<Task<Status>(uint64_t)>& grow) {
  for (uint64_t offset = block_bytes;; offset += block_bytes) {
    const auto& outcome = stage.begin(grow(offset));
    stage.cluster.run_for(20ms);
    if (!outcome) return offset;
    require(outcome->has_value(), "progress", "growth failed before it had to wait");
  }
}

SCENARIO(a_wait_for_space_holds_up_no_other_request) {
  enum class Growth { aligned, unaligned, across_blocks, reserve };
  for (Growth growth :
       {Growth::aligned, Growth::unaligned, Growth::across_blocks, Growth::reserve}) {
    Stage stage(small_cluster(seed, 2));
    stage.referee.note_scarcity();
    CheckedFile& image = stage.create(0, "image");
    stage.must(image.truncate(100 * block_bytes));
    stage.cluster.run_for(stage.window());
    stage.faults.crash(stage.life(1));  // with the last free regions
    const uint64_t offset = grow_until_waiting(stage, [&](uint64_t at) {
      if (growth == Growth::reserve) return image.reserve(at, KiB, true);
      if (growth == Growth::across_blocks) return image.write(at - page_bytes, 2 * page_bytes);
      return image.write(at, growth == Growth::aligned ? page_bytes : 100);
    });
    const auto& punched = stage.begin(image.zero(offset, block_bytes, ZeroMode::punch, true));
    const auto& read = stage.begin(image.read(offset - KiB, 2 * KiB));
    stage.cluster.run_for(200ms);
    require(punched && read, "P9",
            "a request waited behind one that waits for a dead host's space");
    stage.cluster.run_for(2 * stage.window());
    stage.finish();
  }
}

SCENARIO(a_release_that_waits_for_space_holds_up_no_read) {
  Stage stage(small_cluster(seed, 2));
  stage.referee.note_scarcity();
  CheckedFile& image = stage.create(0, "image");
  stage.cluster.run_for(stage.window());
  stage.faults.crash(stage.life(1));
  grow_until_waiting(stage, [&](uint64_t at) { return image.write(at, page_bytes); });
  image.note_handoff();
  const auto& released =
      stage.begin(stage.life(0).volume().handoff(image.id(), "h1", HandoffMode::release));
  stage.cluster.run_for(100ms);
  const auto& read = stage.begin(image.read(block_bytes, KiB));
  stage.cluster.run_for(100ms);
  require(!released, "progress", "the release did not have to wait");
  require(read.has_value(), "P9",
          "a read waited behind a release that waits for a dead host's space");

  // Nor one that has had to wait for this host's own heartbeat.
  stage.faults.fail_commands({hold_in_fabric, {"h0"}, stage.window() * 2 / 3});
  stage.cluster.run_for(stage.window() * 3 / 5);
  const auto& held_read = stage.begin(image.read(block_bytes, KiB));
  stage.cluster.run_for(stage.window() / 5);
  require(!released, "progress", "the release did not have to wait");
  require(held_read.has_value(), "P9", "a read that a heartbeat held up then waited for a release");
  stage.cluster.run_for(2 * stage.window());
  stage.finish();
}

// The source stays on as a reader. Its writes that miss the release wait 2 s for the successor.
SCENARIO(a_refused_write_holds_up_no_read) {
  Stage stage(small_cluster(seed, 2));
  CheckedFile& image = stage.create(0, "image");
  stage.must(image.set_access(Access::shared));
  stage.populate(image, 0, 1);
  image.note_handoff();
  const auto& released =
      stage.begin(stage.life(0).volume().handoff(image.id(), "h1", HandoffMode::release));
  std::vector<const std::optional<Status>*> writes, reads;
  while (!released) {
    writes.push_back(&stage.begin(image.write(page_bytes, page_bytes)));
    reads.push_back(&stage.begin(image.read(0, KiB)));
    stage.cluster.run_for(200us);
  }
  stage.cluster.run_for(500ms);
  require(!writes.back()->has_value(), "progress", "no write had to wait");
  for (const auto* read : reads) {
    require(read->has_value(), "P9", "a read waited behind a write that waits for the lease");
  }
  stage.cluster.run_for(stage.window());
  stage.finish();
}

// Trap 7: the sync comes after the cache was lost, on another handle.
SCENARIO(no_sync_vouches_for_a_lost_cache) {
  Stage stage(small_cluster(seed, 2));
  CheckedFile& image = stage.create(0, "image");
  CheckedFile& second_handle = stage.open(0, "image");
  stage.populate(image, 0, 1);
  stage.must(image.write(0, page_bytes));
  stage.must(image.write(block_bytes, page_bytes));
  stage.faults.power_cut({everything});
  stage.must(image.read(0, KiB));
  stage.must(second_handle.sync());
  stage.faults.power_cut({everything});
  die(stage, 0);
  stage.finish();
}

// Each record of a delete is held in turn, while another file fills whatever it has freed.
SCENARIO(a_map_block_is_not_reused_before_its_free_is_durable) {
  for (uint64_t skip = 0; skip < 5; ++skip) {
    Stage stage(small_cluster(seed, 2));
    CheckedFile &image = stage.create(0, "image"), &other = stage.create(0, "other");
    stage.populate(other, 0, 1);
    stage.populate(image, direct_entries, 1);
    stage.close(image);
    hold_next_record(stage, skip);
    stage.begin(stage.client(0).unlink(in_root("image")));
    stage.cluster.run_for(stage.window() / 4);
    stage.begin(other.write(block_bytes, 3 * block_bytes));
    stage.cluster.run_for(stage.window() / 4);
    require(!stage.tripwire.is_armed(), "progress", "record {} was not held in both copies", skip);
    // The other copy would hide the loss of one from everything else.
    for (const check::Finding& finding : require_consistent(stage.cluster).findings) {
      report_broken("P2", "a map block was overwritten while its file had it: " + finding.message);
    }
    die(stage, 0);
    stage.finish();
  }
}

// Trap 8.
SCENARIO(a_failed_sync_stays_failed) {
  Stage stage(small_cluster(seed, 2));
  CheckedFile& image = stage.create(0, "image");
  stage.populate(image, 0, 1);
  stage.must(image.write(0, page_bytes));
  stage.faults.fail_commands({medium_error, {"h0", {}, {san::Operation::flush}}});
  require(!stage.cluster.run(image.sync()), "P1", "a sync succeeded with no flush");
  stage.faults.heal();
  std::ignore = stage.cluster.run(image.sync());
  stage.finish();
}

// Trap 9: a record is missing, and those behind it have landed.
SCENARIO(a_gap_in_the_journal_hides_nothing_acknowledged) {
  Stage stage(small_cluster(seed, 2));
  CheckedFile& image = stage.create(0, "image");
  stage.populate(image, 0, 1);
  hold_a_record(stage, image, 300 * block_bytes);
  for (uint64_t block : {301, 1}) {
    stage.cluster.run_for(1ms);
    stage.begin(image.write(block * block_bytes, page_bytes));
  }
  stage.begin(image.sync());
  die(stage, 0);
  stage.finish();
}

SCENARIO(no_checkpoint_overtakes_the_journal) {
  Stage stage(small_cluster(seed, 2));
  CheckedFile& image = stage.create(0, "image");
  stage.populate(image, 0, 1);
  hold_a_record(stage, image, block_bytes);
  stage.cluster.run_for(stage.window());
  die(stage, 0);
  stage.finish();
}

// Trap 9: the slot's next life writes less than the last, and dies too.
SCENARIO(an_old_journal_is_not_the_next_lifes) {
  Stage stage(small_cluster(seed, 2));
  for (uint64_t blocks : {6, 1, 0}) {
    if (blocks > 0) stage.populate(stage.create(0, fmt::format("image{}", blocks)), 0, blocks);
    die(stage, 0);
    stage.mount(0);
  }
  stage.finish();
}

// Trap 10.
SCENARIO(a_second_write_waits_for_the_mapping) {
  Stage stage(small_cluster(seed, 2));
  CheckedFile& image = stage.create(0, "image");
  stage.must(image.truncate(8 * block_bytes));
  stage.populate(image, 0, 1);
  hold_a_record(stage, image, block_bytes);
  stage.cluster.run_for(1ms);
  stage.begin(image.write(block_bytes + page_bytes, page_bytes));
  die(stage, 0);
  stage.finish();
}

// Trap 11.
SCENARIO(writes_within_one_sector_keep_each_other) {
  Stage stage(small_cluster(seed, 2));
  CheckedFile& image = stage.create(0, "image");
  stage.populate(image, 0, 1);
  for (uint64_t offset = 0; offset < KiB; offset += 50) stage.begin(image.write(offset, 50));
  stage.finish();
}

// Trap 14: the calm phase fills the volume again, and reads what each block held.
SCENARIO(freed_blocks_read_as_zeros_on_any_array) {
  for (bool unmap_zeroes : {false, true}) {
    ClusterOptions options = small_cluster(seed, 2);
    options.array.unmap_zeroes = unmap_zeroes;
    options.array.strict_unmap = true;
    Stage stage(options);
    CheckedFile& image = stage.create(0, "image");
    stage.populate(image, 0, 40);
    stage.must(image.zero(sector_bytes, 64 * KiB, ZeroMode::punch, true));
    stage.must(image.truncate(block_bytes));
    stage.finish();
  }
}

// Trap 14: the array itself is full for a while, and the guest tries again afterwards.
SCENARIO(a_full_thin_array_costs_only_time) {
  Stage stage(small_cluster(seed, 2));
  CheckedFile& image = stage.create(0, "image");
  stage.populate(image, 0, 1);
  Sector data = first_sector(stage.cluster.geometry().first_data_block);
  stage.faults.fail_commands({no_space, {.sectors = {{data.value, UINT64_MAX / 2}}}});
  Status refused = stage.cluster.run(image.write(block_bytes, page_bytes));
  require(failed_with(refused, Code::no_space), "P7", "a full array did not give ENOSPC");
  stage.cluster.run_for(2 * stage.window());
  stage.faults.heal();
  stage.populate(image, 1, 2);
  stage.finish();
}

}  // namespace
}  // namespace atsfs::sim
