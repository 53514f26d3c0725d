// The simulation's workers take turns with the core. Here real threads look at a map while the core
// cuts, writes, trims and collects, so that ThreadSanitizer can judge the map's lock.
#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "image/image.h"
#include "map/snapshots.h"
#include "tests/simulation/cluster/simulated_cluster.h"
#include "volume/clones.h"

namespace atsfs::sim {
namespace {

// In the root, and in leaves of their own, of which the cache holds only a few.
constexpr std::array<uint32_t, 4> mebibytes{0, 1, 900, 4000};
constexpr PageRun first_page{0, 1};

// The first page of each MiB always has data.
void look_until_stopped(std::stop_token stop, JournalledMap& map, ThreadId worker,
                        std::atomic<uint64_t>& looks) {
  while (!stop.stop_requested()) {
    for (const uint32_t mebibyte : mebibytes) {
      const Location read = map.locate(worker, Intent::read, {mebibyte}, 0, first_page);
      EXPECT_TRUE(read.is_block() || read.needs_core());
      EXPECT_FALSE(map.locate(worker, Intent::write, {mebibyte}, 0, first_page).is_hole());
      const auto sources = map.sources(worker, {mebibyte}, PageRun::whole());
      EXPECT_TRUE(!sources || sources->front().kind == PageSource::Kind::block);
    }
    ++looks;
    looks.notify_one();
    std::this_thread::sleep_for(100us);
  }
}

TEST(VersionsOnThreads, WorkersFindTheDataThroughSnapshotsAndCollections) {
  ClusterOptions options{.hosts = 1};
  options.mount.map_cache_bytes = page_bytes;
  SimulatedCluster cluster(options);
  const auto file =
      cluster.run(cluster.volume(0).create(root_directory, "disk", {0644})).value().handle;
  const Bytes page(page_bytes, 0xAB);
  const iovec data = as_iovec(page);
  for (const uint32_t mebibyte : mebibytes) {
    ASSERT_TRUE(cluster.run(file->write(mebibyte * block_bytes, {&data, 1})));
  }
  Content& content = *file->image().content();
  {
    std::atomic<uint64_t> looks = 0;
    const std::jthread first(look_until_stopped, std::ref(*content.map()), ThreadId{1},
                             std::ref(looks));
    const std::jthread second(look_until_stopped, std::ref(*content.map()), ThreadId{2},
                              std::ref(looks));
    for (uint32_t night = 0; night < 8; ++night) {
      ASSERT_TRUE(cluster.run(take_snapshots({&content}, std::to_string(night), {})));
      for (const uint32_t mebibyte : mebibytes) {
        looks.wait(looks.load());
        const uint64_t offset = mebibyte * block_bytes + (1 + night) * page_bytes;
        ASSERT_TRUE(cluster.run(file->zero(offset, page_bytes, ZeroMode::punch, true)));
        ASSERT_TRUE(cluster.run(file->write(offset + page_bytes, {&data, 1})));
      }
      if (night >= 2) ASSERT_TRUE(cluster.run(remove_snapshot(content, std::to_string(night - 2))));
      cluster.run_for(2s);
    }
  }
  EXPECT_EQ(content.root().live_blocks, 3 * mebibytes.size());
  ASSERT_TRUE(cluster.run(file->close()));
}

TEST(VersionsOnThreads, WorkersOfTwoClonesShareAnOriginWhoseLeavesComeAndGo) {
  ClusterOptions options{.hosts = 1};
  options.mount.map_cache_bytes = page_bytes;
  SimulatedCluster cluster(options);
  Volume& volume = cluster.volume(0);
  const auto image = cluster.run(volume.create(root_directory, "template", {0644})).value().handle;
  Bytes page(page_bytes, 0xAB);
  const iovec data = as_iovec(page);
  constexpr uint32_t end = 60'000, step = 1000;
  auto write = [&](Handle& file, uint64_t mebibyte) {
    return cluster.run(file.write(mebibyte * block_bytes, {&data, 1}));
  };
  for (const uint32_t mebibyte : mebibytes) ASSERT_TRUE(write(*image, mebibyte));
  for (uint32_t mebibyte = 0; mebibyte < end; mebibyte += step)
    ASSERT_TRUE(write(*image, mebibyte));
  ASSERT_TRUE(cluster.run(volume.snapshots().create({image->id()}, "s")));
  std::vector<std::unique_ptr<Handle>> clones;
  std::atomic<uint64_t> looks = 0;
  std::vector<std::jthread> workers;
  for (const char* name : {"one", "two"}) {
    const CloneOrder order{image->id(), "s", root_directory, name, {0644}};
    const FileId id = cluster.run(volume.snapshots().clone(order)).value();
    Handle& clone = *clones.emplace_back(cluster.run(volume.open(id)).value());
    ASSERT_TRUE(cluster.run(clone.set_access(Access::exclusive)));
    workers.emplace_back(look_until_stopped, std::ref(*clone.image().content()->map()),
                         ThreadId{uint8_t(clones.size())}, std::ref(looks));
  }
  for (uint32_t mebibyte = 0; mebibyte < end; mebibyte += step) {
    looks.wait(looks.load());
    ASSERT_TRUE(write(*clones[0], mebibyte));
    ASSERT_TRUE(cluster.run(clones[1]->read((end - step - mebibyte) * block_bytes, {&data, 1})));
  }
  workers.clear();
  EXPECT_EQ(volume.snapshots().context().origins.size(), 1);
  for (const auto& clone : clones) ASSERT_TRUE(cluster.run(clone->close()));
  ASSERT_TRUE(cluster.run(image->close()));
}

}  // namespace
}  // namespace atsfs::sim
