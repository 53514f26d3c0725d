// A takeover that cannot apply a record does not end, so the repair still finds the journal.
#include <gmock/gmock.h>

#include "tests/check/scene.h"

namespace atsfs::check {
namespace {

TEST(DamagedTakeover, LeavesTheJournalToARepair) {
  for (const bool is_the_lease : {true, false}) {
    Scene scene;
    const Geometry& geometry = scene.geometry();
    const Sector slot = geometry.slot(scene.volume(0).incarnation().slot);
    auto handle = must(scene.run(scene.volume(0).open(scene.a)));
    scene.write(*handle, 0);
    scene.run_for(3s);
    scene.write(*handle, 2);
    scene.crash(0);
    if (is_the_lease) {
      scene.garble(geometry.lease(scene.a.index));
    } else {
      scene.garble(geometry.region_table, geometry.regions);
    }
    scene.run_for(1min);
    EXPECT_EQ(scene.peek<SlotRecord>(slot).state, SlotState::fencing);

    (void)scene.unmount(1);
    must(scene.repair());
    EXPECT_THAT(scene.problems(), testing::IsEmpty());
    must(scene.mount(1));
    EXPECT_TRUE(scene.has_data(1, "/a.raw", 2));
  }
}

}  // namespace
}  // namespace atsfs::check
