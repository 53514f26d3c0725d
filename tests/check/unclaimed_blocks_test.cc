// A repair keeps the blocks that a lost map page named.
#include <gmock/gmock.h>

#include "tests/check/scene.h"

namespace atsfs::check {
namespace {

// How many of the MiBs that `owner` had are in the file that the last repair made for them.
size_t count_kept(Scene& scene, FileId owner, std::span<const uint32_t> mebibytes) {
  const auto step = std::ranges::find_if(
      scene.plan, [](const std::string& text) { return text.contains("-unclaimed-blocks"); });
  if (step == scene.plan.end()) return 0;
  const size_t start = step->find("/lost+found/");
  const FileId file = must(scene.find(0, step->substr(start, step->find(':') - start)));
  auto handle = must(scene.run(scene.volume(0).open(file)));
  std::set<Bytes> starts;
  for (uint64_t offset = 0; offset < handle->size(); offset += MiB) {
    Bytes bytes(sector_bytes);
    const iovec into = as_iovec(bytes);
    must(scene.run(handle->read(offset, {&into, 1})));
    starts.insert(bytes);
  }
  must(scene.run(handle->close()));
  return std::ranges::count_if(mebibytes, [&](uint32_t mebibyte) {
    return starts.contains(Scene::pattern(owner, mebibyte));
  });
}

TEST(UnclaimedBlocks, AreKeptWhenARootPageIsLost) {
  for (const uint32_t more : {0, 300}) {  // the second needs a leaf
    Scene scene;
    std::vector<uint32_t> mebibytes(Scene::written.begin(), Scene::written.end());
    auto handle = must(scene.run(scene.volume(0).open(scene.a)));
    for (uint32_t step = 0; step < more; ++step)
      scene.write(*handle, mebibytes.emplace_back(1000 + step));
    must(scene.run(handle->close()));
    handle.reset();
    scene.unmount_all();
    scene.garble(scene.root_of(scene.a));

    must(scene.repair());
    EXPECT_THAT(scene.problems(), testing::IsEmpty());
    must(scene.mount(0));
    EXPECT_EQ(count_kept(scene, scene.a, mebibytes), mebibytes.size());
    EXPECT_TRUE(scene.has_all_data(0, "/b.raw"));
  }
}

TEST(UnclaimedBlocks, AreKeptWhenALeafIsLost) {
  Scene scene;
  scene.unmount_all();
  scene.garble(scene.first_leaf_of(scene.a));
  must(scene.repair());
  EXPECT_THAT(scene.problems(), testing::IsEmpty());
  must(scene.mount(0));
  EXPECT_EQ(count_kept(scene, scene.a, Scene::written), 1u);
}

}  // namespace
}  // namespace atsfs::check
