// Zeros over any one MiB of metadata give an error or cost nothing. They never give a wrong answer.
#include <gmock/gmock.h>

#include "tests/check/scene.h"

namespace atsfs::check {
namespace {

enum class Moment { unmounted, mounted, before_a_replay };

struct Image {
  FileId directory;
  std::string name;
  FileId id;
  std::vector<uint32_t> written{Scene::written.begin(), Scene::written.end()};
};

// With enough files for each table to reach into a MiB that holds no other.
class Trial : public Scene {
 public:
  explicit Trial(Moment moment) : Scene(1, 128 * journal_bytes_per_page, 2048) {
    images_ = {{root_directory, "a.raw", a}, {root_directory, "b.raw", b}, {dir, "c.raw", c}};
    for (const DirectoryEntry& entry : must(run(volume(0).list(many)))) {
      images_.push_back({many, entry.name, entry.id, {}});
    }
    // Or a wiped xattr record might have held nothing.
    for (const Image& image : images_) {
      must(run(volume(0).set_xattr(image.id, "user.name", image.name, XattrMode::any)));
    }
    run_for(3s);
    if (moment == Moment::unmounted) unmount_all();
    if (moment == Moment::before_a_replay) die_with_synced_writes();
  }

  std::vector<Sector> map_blocks() {
    std::vector<Sector> starts;
    for (Block block : peek<RootPage>(root_of(a).copies[0]).map_blocks) {
      if (block != Block{}) starts.push_back(first_sector(block));
    }
    return starts;
  }

  bool holds_anything(Sector first) {
    Bytes bytes(block_bytes);
    array().peek(first, bytes);
    return !is_all_zeros(bytes);
  }

  // Asks `host` everything, and returns how many answers were errors.
  int interrogate(size_t host) {
    errors_ = 0;
    if (!life(host).is_serving() && !accept(mount(host))) return errors_;
    for (auto [directory, names] : {std::pair(root_directory, 4), {dir, 1}, {many, 30}}) {
      if (auto listing = accept(run(volume(host).list(directory)))) {
        EXPECT_EQ(listing->size(), names);
        for (const DirectoryEntry& entry : *listing) {
          std::ignore = accept(run(volume(host).lookup(directory, entry.name)));
        }
      }
    }
    for (const Image& image : images_) {
      SCOPED_TRACE(image.name);
      ask_about(volume(host), image);
      read(volume(host), image, Access::none);
      read(volume(host), image, Access::exclusive);
    }
    return errors_;
  }

  // A block that is given out twice shows in the next interrogation.
  void make_more_files(size_t host) {
    if (!life(host).is_serving()) return;
    run_for(3s);  // so that it forgets the files that it has opened
    for (int number = 0; number < 200; ++number) {
      auto made = run(volume(host).create_unnamed({0644}));
      if (!made) continue;
      const FileIndex index = made->handle->id().index;
      for (FileId old : {dir, many}) EXPECT_NE(index, old.index);
      for (const Image& image : images_) EXPECT_NE(index, image.id.index);
      const iovec buffer = as_iovec(pattern_);
      if (number < 20) std::ignore = run(made->handle->write(0, {&buffer, 1}));
      std::ignore = run(made->handle->close());
    }
  }

  void stop_all() {
    for (size_t host = 0; host < hosts(); ++host) {
      if (life(host).is_serving()) std::ignore = unmount(host);
    }
  }

 private:
  void die_with_synced_writes() {
    open_ = must(run(volume(0).open(a)));
    // In the root, an old leaf, a new group and a new stretch.
    for (uint32_t mebibyte : {2, 301, 100'000, 900'000}) {
      write(*open_, mebibyte);
      images_[0].written.push_back(mebibyte);
    }
    std::ranges::sort(images_[0].written);
    crash(0);
  }

  // These failures are answers: they say that something does not exist.
  template <typename T>
  Result<T> accept(Result<T> result) {
    if (result) return result;
    ++errors_;
    EXPECT_THAT(result.error().code,
                testing::Not(testing::AnyOf(Code::not_found, Code::stale, Code::no_attribute,
                                            Code::no_more_data, Code::not_directory)))
        << result.error().message;
    return result;
  }

  void ask_about(Volume& volume, const Image& image) {
    if (auto found = accept(run(volume.lookup(image.directory, image.name)))) {
      EXPECT_EQ(found->id, image.id);
    }
    if (auto found = accept(run(volume.attributes(image.id)))) {
      EXPECT_EQ(found->size, image.written.empty() ? 0 : image.written.back() * MiB + sector_bytes);
      EXPECT_EQ(found->allocated_bytes, image.written.size() * MiB);
    }
    if (auto value = accept(run(volume.get_xattr(image.id, "user.name")))) {
      EXPECT_EQ(*value, image.name);
    }
  }

  void read(Volume& volume, const Image& image, Access access) {
    auto handle = accept(run(volume.open(image.id)));
    if (!handle) return;
    const bool may_read = accept(run((*handle)->set_access(access))).has_value();
    for (uint64_t from = 0; uint32_t mebibyte : image.written) {
      if (!may_read) break;
      Bytes bytes(sector_bytes);
      const iovec buffer = as_iovec(bytes);
      if (accept(run((*handle)->read(mebibyte * MiB, {&buffer, 1})))) {
        EXPECT_TRUE(bytes == pattern(image.id, mebibyte)) << "MiB " << mebibyte;
      }
      if (auto data = accept(run((*handle)->seek_data(from)))) EXPECT_EQ(*data, mebibyte * MiB);
      if (auto hole = accept(run((*handle)->seek_hole(mebibyte * MiB)))) {
        EXPECT_GT(*hole, mebibyte * MiB);
      }
      from = (mebibyte + 1) * MiB;
    }
    std::ignore = run((*handle)->close());
  }

  std::vector<Image> images_;
  std::unique_ptr<Handle> open_;
  const Bytes pattern_ = Bytes(sector_bytes, 0x77);
  int errors_ = 0;
};

class WipedMebibyte : public testing::TestWithParam<Moment> {
 protected:
  void try_wiping(Sector first, bool costs_nothing) {
    SCOPED_TRACE(fmt::format("the MiB from sector {}", first));
    if (!unharmed_.holds_anything(first)) return;
    ++wiped_;
    Trial trial(GetParam());
    trial.wipe(first, block_sectors);
    const auto report = trial.run(check_volume(trial.world(), trial.observer()));
    trial.run_for(trial.options().format.stale_window + 10s);
    const int errors = trial.interrogate(1);
    if (errors > 0) EXPECT_FALSE(report && report->is_consistent());
    if (costs_nothing) EXPECT_EQ(errors, 0);
    trial.make_more_files(1);
    trial.interrogate(1);

    trial.stop_all();
    must(trial.repair());
    EXPECT_THAT(trial.check().findings, testing::IsEmpty());
    if (costs_nothing) EXPECT_EQ(trial.interrogate(1), 0);
  }

  Trial unharmed_{GetParam()};
  int wiped_ = 0;
};

TEST_P(WipedMebibyte, OfTheTablesGivesNoWrongAnswer) {
  const Geometry& geometry = unharmed_.geometry();
  for (Sector first; first < first_sector(geometry.first_data_block);
       first = first + block_sectors) {
    try_wiping(first,
               first >= geometry.root_table && first + block_sectors <= geometry.directory_table);
  }
  // Damage need not be aligned, and these spare the table before.
  for (Sector first : {geometry.slot_table, geometry.journal_area, geometry.region_table,
                       geometry.lease({1}), geometry.directory({1}), geometry.name_table}) {
    try_wiping(first, false);
  }
  EXPECT_GE(wiped_, 18);
}

TEST_P(WipedMebibyte, OfAMapCostsNothing) {
  for (Sector first : unharmed_.map_blocks()) try_wiping(first, true);
  EXPECT_EQ(wiped_, 4);
}

// Every index then looks as if it might have a file, and lost+found needs one of them.
TEST(WipedFileTable, CostsTheNamesAndNoData) {
  Scene scene;
  scene.unmount_all();
  scene.wipe(scene.geometry().file_table, 2 * scene.geometry().files);
  must(scene.repair());
  EXPECT_THAT(scene.check().findings, testing::IsEmpty());
  must(scene.mount(0));
  for (FileId file : {scene.a, scene.b, scene.c}) {
    EXPECT_TRUE(scene.has_all_data(0, fmt::format("/lost+found/{}-unnamed", file.index)));
  }
}

INSTANTIATE_TEST_SUITE_P(At, WipedMebibyte,
                         testing::Values(Moment::unmounted, Moment::mounted,
                                         Moment::before_a_replay));

}  // namespace
}  // namespace atsfs::check
