// With no FUA, a grow's superblock can be read before the flush that makes it last.
#include <gmock/gmock.h>

#include "tests/check/scene.h"
#include "volume/attach.h"
#include "volume/grow.h"

namespace atsfs::check {
namespace {

sim::ClusterOptions with_no_fua() {
  sim::ClusterOptions options{.hosts = 1, .mount_all = false};
  options.array.force_unit_access = false;
  options.format.region_bytes = 256 * MiB;
  return options;
}

class LostGrow : public testing::Test {
 protected:
  LostGrow() { must(cluster.array().grow(8 * GiB)); }

  HostSession& attach_as(std::string_view name) {
    Device& device = cluster.open_device(name);
    const Key key = make_key(KeyKind::host, cluster.world().random());
    return sessions.emplace_back(cluster.world(), device,
                                 must(cluster.run(attach(device, key, false))));
  }

  uint32_t regions_on_the_lun() {
    SectorBytes bytes;
    cluster.array().peek(superblock_address, bytes);
    return must(decode_superblock(bytes, superblock_address)).geometry.regions;
  }

  static Task<Status> grow(HostSession& session) {
    CO_TRY(co_await grow_volume(session));
    co_return ok();
  }

  // The grower dies before its last flush, and all flushes stall.
  void grow_in_the_cache() {
    HostSession& grower = attach_as("grower");
    TaskGroup growing(cluster.world());
    growing.spawn(grow(grower));
    while (regions_on_the_lun() == cluster.geometry().regions) cluster.run_for(1us);
    cluster.array().inject({san::Effect::hold_in_fabric, {.operations = {san::Operation::flush}}});
    std::ignore = grower.fence("it has died");
    std::ignore = cluster.run(growing.join());
  }

  void lose_the_cache() {
    cluster.power_cut({san::PowerCut::Loss::everything});
    cluster.array().clear_faults();
    ASSERT_EQ(regions_on_the_lun(), cluster.geometry().regions);
  }

  sim::SimulatedCluster cluster{with_no_fua()};
  std::deque<HostSession> sessions;
};

TEST_F(LostGrow, IsNotUsedByAPeer) {
  HostSession& peer = attach_as("peer");
  grow_in_the_cache();
  TaskGroup looking(cluster.world());
  looking.spawn(peer.reread_superblock());
  cluster.run_for(100ms);
  lose_the_cache();
  std::ignore = cluster.run(looking.join());
  EXPECT_EQ(peer.geometry().regions, regions_on_the_lun());
}

}  // namespace
}  // namespace atsfs::check
