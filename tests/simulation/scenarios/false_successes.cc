// Commands that end with status GOOD and have not been done.
#include "tests/simulation/scenarios.h"
#include "tests/simulation/stage.h"

namespace atsfs::sim {
namespace {

using san::Operation;

// The first host's next such command, if it is to one of those sectors.
void spoil_next(Stage& stage, san::Effect effect, Operation operation, Sector first) {
  stage.faults.hinder(stage.life(0), {.effect = effect,
                                      .scope = {.operations = {operation},
                                                .sectors = {{first.value, UINT64_MAX / 2}}},
                                      .duration = 100ms,
                                      .count = 1});
}

SCENARIO(a_short_write_is_sent_again) {
  Stage stage(small_cluster(seed, 2));
  CheckedFile& file = stage.create(0, "image");
  stage.populate(file, 0, 1);
  spoil_next(stage, san::Effect::short_transfer, Operation::write,
             first_sector(stage.cluster.geometry().first_data_block));
  stage.must(file.write(0, 64 * KiB));
  stage.must(file.sync());
  stage.must(file.verify());
  stage.finish();
}

SCENARIO(a_claim_that_the_target_failed_has_not_won) {
  Stage stage(small_cluster(seed, 2));
  for (const char* name : {"a", "b", "c", "d", "e", "f", "g", "h"}) {
    stage.close(stage.create(1, name));
    CheckedFile &first = stage.open(0, name), &second = stage.open(1, name);
    spoil_next(stage, san::Effect::target_failure, Operation::compare_and_write,
               stage.cluster.geometry().region_table);
    stage.must(first.set_access(Access::exclusive));
    require(!stage.cluster.run(second.set_access(Access::exclusive)), "P4",
            "two hosts hold the lease");
    stage.cluster.run_for(stage.window());
  }
  stage.finish();
}

}  // namespace
}  // namespace atsfs::sim
