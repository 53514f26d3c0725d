#include "bench/age/age.h"

#include <unistd.h>

#include <cmath>
#include <numbers>
#include <numeric>

#include "check/block_set.h"
#include "check/bucket_editor.h"
#include "check/reading/catalog.h"
#include "check/reading/registry.h"
#include "layout/pages.h"

namespace atsfs::bench {
namespace {

using check::Reader;

struct Image {
  uint32_t size_blocks = 0;
  uint32_t live_blocks = 0;

  uint32_t leaves() const {
    return size_blocks <= direct_entries ? 0 : leaf_of({size_blocks - 1}).value + 1;
  }
  uint32_t stretches() const { return divide_up(leaves(), leaves_per_stretch); }
  uint32_t map_blocks() const { return 2 * stretches(); }
};

// Sizes follow a Pareto law, which overcommits the volume by about a half.
Result<std::vector<Image>> plan_images(const Geometry& geometry, AgeOptions options) {
  const double scale = double(geometry.data_blocks()) / (200 * TiB / block_bytes);
  const uint32_t largest =
      std::clamp<double>(std::round(scale) == 1 ? 4 * MiB : scale * 4 * MiB, 1, logical_end.value);
  const double smallest =
      std::max(1.0, 20 * KiB * (std::round(scale) == 1 ? 1 : scale) * 6000 / options.images);
  std::vector<Image> images(options.images, {largest, largest});
  uint64_t provisioned = 0, taken = largest + images[0].map_blocks();
  for (uint32_t index = 1; index < images.size(); ++index) {
    const double quantile = std::fmod(index * std::numbers::phi, 1);
    const double limit =
        std::min<double>(std::max<double>(largest, 8 * smallest), logical_end.value);
    images[index].size_blocks = std::min(smallest * std::pow(quantile, -1 / 1.6), limit);
    provisioned += images[index].size_blocks;
    taken += images[index].map_blocks();
  }
  const uint64_t wanted = geometry.data_blocks() * options.fill_percent / 100;
  if (wanted < taken || wanted - taken > provisioned) {
    return fail(Code::invalid, "{} images cannot fill {}% of this volume; try other numbers",
                options.images, options.fill_percent);
  }
  uint64_t remaining = wanted - taken;
  for (Image& image : std::span(images).subspan(1)) {
    image.live_blocks = __int128(remaining) * image.size_blocks / provisioned;
    remaining -= image.live_blocks;
    provisioned -= image.size_blocks;
  }
  return images;
}

class Ager {
 public:
  Ager(const Reader& reader, std::vector<Image> images)
      : reader_(reader),
        geometry_(reader.geometry()),
        images_(std::move(images)),
        used_(geometry_),
        stride_(geometry_.data_blocks() / std::numbers::phi) {
    while (std::gcd(stride_, geometry_.data_blocks()) != 1) ++stride_;
  }

  Task<Result<AgeSummary>> run(const check::Registry& registry) {
    check::IndexedWork image = [this](uint64_t number) { return write_image(number); };
    CO_TRY(co_await check::for_each_index(reader_.runtime(), images_.size(), image));
    CO_TRY(co_await write_names());
    check::IndexedWork regions = [this](uint64_t batch) { return write_regions(batch); };
    const uint64_t batches = divide_up(geometry_.regions, block_sectors);
    CO_TRY(co_await check::for_each_index(reader_.runtime(), batches, regions));

    Stamped<SlotRecord> slot = *registry.slots[0];
    slot.record.bulletin.used += summary_.used_blocks;
    slot.record.bulletin.used_at_tail += summary_.used_blocks;
    CO_TRY(co_await put(slot.record, geometry_.slot({}), slot.stamp.version + 1));
    CO_TRY(co_await reader_.device().flush(Lane::background));
    co_return summary_;
  }

 private:
  static FileId id_of(uint64_t number) { return {{uint32_t(number + 1)}, 1}; }
  static std::string name_of(uint64_t number) { return fmt::format("image-{:04}.raw", number); }

  // A stride that shares no factor with the size meets every block once.
  Block take_block() {
    position_ += stride_;
    if (position_ >= geometry_.data_blocks()) position_ -= geometry_.data_blocks();
    const Block block = geometry_.first_data_block + position_;
    used_.insert(block);
    ++summary_.used_blocks;
    return block;
  }

  void fill(std::span<MapEntry> entries, LogicalBlock first, const Image& image) {
    const uint64_t count = std::min<uint64_t>(entries.size(), image.size_blocks - first.value);
    uint64_t owed = uint64_t(first.value) * image.live_blocks % image.size_blocks;
    for (MapEntry& entry : entries.first(count)) {
      owed += image.live_blocks;
      if (owed < image.size_blocks) continue;
      owed -= image.size_blocks;
      entry = MapEntry::live(take_block());
    }
  }

  Task<Status> write(Sector first, std::span<const uint8_t> bytes) {
    const iovec buffer = as_iovec(bytes);
    co_return co_await reader_.device().write(first, {&buffer, 1}, Lane::background);
  }

  template <typename R>
  Task<Status> put(R record, Sector address, uint64_t version = 1) {
    SectorBytes bytes;
    encode(record, geometry_, address, {version}, bytes);
    co_return co_await write(address, bytes);
  }

  Task<Status> write_leaves(RootPage& root, const Image& image, uint32_t stretch) {
    const LeafIndex first = first_leaf(stretch);
    for (uint32_t copy : {0, 1}) root.map_blocks[map_block_of(first, copy)] = take_block();
    const uint32_t count = std::min<uint32_t>(
        leaves_per_stretch, round_up(image.leaves(), leaves_per_group) - first.value);
    Bytes bytes(count * page_bytes);
    for (LeafIndex index = first; index < first + count; ++index) {
      LeafPage leaf{.file = root.file};
      if (index.value < image.leaves()) fill(leaf.entries, first_logical(index), image);
      root.add_group_of(index);
      encode(leaf, geometry_, root.leaf_address(index).copies[0], {1},
             std::span(bytes).subspan((index - first) * page_bytes, page_bytes));
    }
    for (Sector copy : root.leaf_address(first).copies) CO_TRY(co_await write(copy, bytes));
    co_return ok();
  }

  Task<Status> write_image(uint64_t number) {
    const Image& image = images_[number];
    const FileId file = id_of(number);
    const WallTime now = reader_.runtime().wall_time();
    RootPage root{.file = file,
                  .size = image.size_blocks * block_bytes,
                  .live_blocks = image.live_blocks,
                  .mapped_end = {image.size_blocks},
                  .written_at = now};
    summary_.provisioned_bytes += root.size;
    fill(root.entries, {}, image);
    for (uint32_t stretch = 0; stretch < image.stretches(); ++stretch) {
      CO_TRY(co_await write_leaves(root, image, stretch));
    }
    const PageAddress address = root_address(geometry_, file.index);
    Bytes bytes(page_bytes);
    encode(root, geometry_, address.copies[0], {1}, bytes);
    for (Sector copy : address.copies) CO_TRY(co_await write(copy, bytes));

    const LeaseRecord lease{
        .generation = file.generation, .in_use = true, .tenure = {1}, .has_root = true};
    CO_TRY(co_await put(lease, geometry_.lease(file.index)));
    const InodeRecord inode{.generation = file.generation,
                            .linked = true,
                            .ownership = {0644, getuid(), getgid()},
                            .accessed = now,
                            .changed = now,
                            .name = name_of(number)};
    co_return co_await put(inode, geometry_.inode(file.index));
  }

  Task<Status> write_names() {
    check::BucketEditor editor{geometry_};
    for (uint64_t number = 0; number < images_.size(); ++number) {
      CO_TRY(editor.add(root_directory, name_of(number), id_of(number).index));
    }
    const std::vector buckets(editor.buckets.begin(), editor.buckets.end());
    check::IndexedWork work = [&](uint64_t index) {
      return put(buckets[index].second, buckets[index].first);
    };
    co_return co_await check::for_each_index(reader_.runtime(), buckets.size(), work);
  }

  Task<Status> write_regions(uint64_t batch) {
    const RegionIndex first{uint32_t(batch * block_sectors)};
    const uint64_t count = std::min<uint64_t>(block_sectors, geometry_.regions - first.value);
    Bytes bytes(count * sector_bytes);
    for (uint64_t index = 0; index < count; ++index) {
      const RegionRecord region{.tenure = {1}, .used = used_.bitmap_of(geometry_, first + index)};
      encode(region, geometry_, geometry_.region(first + index), {2},
             std::span(bytes).subspan(index * sector_bytes, sector_bytes));
    }
    co_return co_await write(geometry_.region(first), bytes);
  }

  const Reader& reader_;
  const Geometry& geometry_;
  const std::vector<Image> images_;
  check::BlockSet used_;
  uint64_t stride_, position_ = 0;
  AgeSummary summary_;
};

}  // namespace

Task<Result<AgeSummary>> age_volume(Runtime& runtime, Device& device, AgeOptions options) {
  CO_ASSIGN(const Reader reader, co_await Reader::open(runtime, device));
  CO_ASSIGN(const auto registry, co_await check::Registry::read(reader));
  CO_ASSIGN(const auto catalog, co_await check::Catalog::read(reader));
  if (!registry.active().empty() || !registry.slots[0] || catalog.files().size() > 1) {
    co_return fail(Code::busy, "the volume has been used; format it again first");
  }
  if (options.images >= reader.geometry().files) {
    co_return fail(Code::no_space, "the volume has room for only {} files; format it with more",
                   reader.geometry().files - 1);
  }
  CO_ASSIGN(auto images, plan_images(reader.geometry(), options));
  Ager ager(reader, std::move(images));
  co_return co_await ager.run(registry);
}

}  // namespace atsfs::bench
