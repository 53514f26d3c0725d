// Traps 9 and 17: what shares a physical sector, or a MiB, is lost together.
#include "san/model/medium.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/stage.h"

namespace atsfs::sim {
namespace {

using enum san::Effect;

san::SectorRange journals_of(const Geometry& geometry) {
  return {geometry.journal_area.value, geometry.region_table - geometry.journal_area};
}

ClusterOptions with_journals_of(uint64_t bytes, uint64_t seed) {
  ClusterOptions options = small_cluster(seed, 2);
  options.format.journal_bytes = bytes;
  options.mount.pool_blocks = 48;
  fit_array(options, 64);
  return options;
}

// So many synced first writes that no checkpoint has yet covered.
CheckedFile& sync_into_the_journal(Stage& stage, uint64_t blocks) {
  CheckedFile& image = stage.create(0, "image");
  stage.must(image.truncate(100 * block_bytes));
  stage.cluster.run_for(stage.window());
  for (uint64_t block = 0; block < blocks; ++block) stage.populate(image, block, 1);
  return image;
}

SCENARIO(garbage_under_every_journal_write_costs_nothing_acknowledged) {
  for (uint64_t synced = 1; synced <= 8; ++synced) {
    Stage stage(with_journals_of(MiB, seed));
    CheckedFile& image = sync_into_the_journal(stage, synced);
    const san::SectorRange journals = journals_of(stage.cluster.geometry());
    std::vector<san::SectorRange> in_flight;
    stage.cluster.intercept = [&](Life&, const san::CommandView& command) {
      if (command.operation != san::Operation::write ||
          !command.ranges.front().overlaps(journals)) {
        return san::Treatment{};
      }
      in_flight.push_back(command.ranges.front());
      return san::Treatment{hold_inside};
    };
    for (uint64_t block = synced; block < synced + 20; ++block) {
      stage.begin(image.write(block * block_bytes, page_bytes));
      stage.cluster.run_for(100us);
    }
    require(in_flight.size() >= 16, "progress", "only {} writes overlapped", in_flight.size());
    stage.faults.crash(stage.life(0));
    stage.cluster.intercept = nullptr;
    for (san::SectorRange write : in_flight) {
      const uint64_t first = round_down(write.first, page_sectors);
      const san::SectorRange ruin{first, round_up(write.end(), page_sectors) - first};
      stage.cluster.array().poke({first}, san::noise_for(ruin, stage.cluster.world()));
    }
    stage.wait_for_recovery(stage.life(0));
    stage.finish({});
  }
}

// Each MiB of the journals in turn, as far as they reach into it. The other tables are not under
// test.
SCENARIO(a_lost_mebibyte_of_the_journals_costs_nothing) {
  for (uint64_t journal_bytes : {128 * KiB, 3 * MiB}) {
    uint64_t turn = 0;
    for (;; ++turn) {
      Stage stage(with_journals_of(journal_bytes, seed));
      const san::SectorRange journals = journals_of(stage.cluster.geometry());
      const uint64_t first = (journals.first / block_sectors + turn / 2) * block_sectors;
      const san::SectorRange lost = journals.clipped_to({first, block_sectors});
      if (lost.count == 0) break;
      sync_into_the_journal(stage, 5);
      stage.faults.crash(stage.life(0));
      const Bytes noise = san::noise_for(lost, stage.cluster.world());
      stage.cluster.array().poke({lost.first}, turn % 2 ? noise : Bytes(noise.size()));
      stage.wait_for_recovery(stage.life(0));
      stage.finish({});
    }
    require(turn >= 4, "progress", "the journals did not reach into two MiB");
  }
}

}  // namespace
}  // namespace atsfs::sim
