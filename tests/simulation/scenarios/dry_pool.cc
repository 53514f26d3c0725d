// Growth that outruns the array's zeroing.
#include "tests/simulation/scenarios.h"
#include "tests/simulation/stage.h"

namespace atsfs::sim {
namespace {

using san::Operation;

// Regions of several batches, on an array that writes its zeros, with old bytes in every block.
ClusterOptions slowly_zeroing(uint64_t seed) {
  ClusterOptions options = small_cluster(seed, 2);
  options.mount_all = false;
  options.array.unmap_zeroes = false;
  options.array.zeroing_per_mib = 1ms;
  options.format.region_bytes = 32 * block_bytes;
  fit_array(options, 6);
  return options;
}

void soil_and_mount(Stage& stage) {
  const Geometry& geometry = stage.cluster.geometry();
  for (uint32_t block = 0; block < geometry.data_blocks(); ++block) {
    stage.cluster.array().poke(first_sector(geometry.first_data_block + block), Bytes(KiB, 0xEE));
  }
  for (size_t host : {0, 1}) stage.mount(host);
}

SCENARIO(a_late_zeroing_wipes_nothing) {
  Stage stage(slowly_zeroing(seed));
  soil_and_mount(stage);
  CheckedFile& image = stage.create(0, "image");
  stage.tripwire.arm(
      [&](Life& life, const san::CommandView& command) {
        return &life == &stage.life(0) && command.operation == Operation::write_same;
      },
      0,
      [&](Life& life, const san::CommandView& command) {
        return stage.faults.hold(life, command.id, san::Effect::hold_inside, 1s);
      });
  std::vector<const std::optional<Status>*> outcomes;
  for (uint64_t block = 0; block < 48; ++block) {
    outcomes.push_back(&stage.begin(image.write(block * block_bytes + sector_bytes, KiB)));
  }
  for (const auto* outcome : outcomes) {
    stage.wait_until([&] { return outcome->has_value(); }, "every write has a block");
    require((*outcome)->has_value(), "P7", "a write failed for want of a zeroed block");
  }
  require(!stage.tripwire.is_armed(), "progress", "no zeroing was held");
  stage.cluster.run_for(2s);
  stage.must(image.verify());
  stage.finish();
}

}  // namespace
}  // namespace atsfs::sim
