#include "volume/plan.h"

#include <algorithm>
#include <bit>

#include "layout/former_hosts.h"
#include "layout/slot.h"

namespace atsfs {
namespace {

constexpr uint64_t growth_of_a_small_volume = 16;
constexpr uint64_t max_region_count = 1 << 24;  // format writes a sector for each: 8 GiB
constexpr uint32_t min_data_blocks = 4;

Result<Shape> choose_shape(const FormatOptions& options, uint64_t lun_bytes) {
  const uint64_t blocks = std::min(lun_bytes / block_bytes, max_blocks);
  auto either = [](uint64_t asked, uint64_t chosen) {
    return uint32_t(std::min<uint64_t>(asked ? asked : chosen, UINT32_MAX));
  };
  if (options.region_bytes % block_bytes != 0) {
    return fail(Code::invalid, "the region size must be a whole number of MiB");
  }
  // Defaults give every host many regions, and the journals under 1% of a small volume.
  Shape shape{.host_slots = either(options.max_hosts, max_host_slots)};
  shape.journal_capacity = either(divide_up(options.journal_bytes, journal_bytes_per_page),
                                  std::clamp<uint64_t>(blocks / 256, 8, 8192));
  shape.make_room_for_journals();
  shape.journal_sectors = uint32_t(usual_journal_sectors(shape.journal_sectors));
  shape.files = either(options.max_files, std::clamp<uint64_t>(blocks, 1024, max_file_count));
  shape.region_blocks = either(options.region_bytes / block_bytes,
                               std::clamp<uint64_t>(std::bit_floor(blocks / 1024), 4, 1024));

  const uint64_t wanted = std::min(std::max(options.max_bytes / block_bytes, blocks), max_blocks);
  if (wanted / shape.region_blocks > max_region_count) {
    return fail(Code::invalid, "for {}, the region size must be at least {}",
                format_size(wanted * block_bytes),
                format_size(divide_up(wanted, max_region_count) * block_bytes));
  }
  const uint64_t default_limit = lun_bytes < TiB ? growth_of_a_small_volume * lun_bytes : PiB;
  uint64_t limit = options.max_bytes ? options.max_bytes : default_limit;
  limit = std::min(std::max(limit / block_bytes, blocks), max_blocks);
  shape.max_regions =
      uint32_t(std::clamp<uint64_t>(limit / shape.region_blocks, 1, max_region_count));
  const uint64_t first = Geometry(0, shape).first_data_block.value;
  auto regions_below = [&](uint64_t end) {
    return uint32_t((end - std::min(first, end)) / shape.region_blocks);
  };
  shape.max_regions = std::min(shape.max_regions, regions_below(max_blocks));
  shape.regions = std::min(regions_below(blocks), shape.max_regions);
  if (uint64_t(shape.regions) * shape.region_blocks < min_data_blocks) {
    return fail(Code::no_space, "a LUN of {} is too small; these options need more than {}",
                format_size(lun_bytes), format_size((first + shape.region_blocks) * block_bytes));
  }
  if (!shape.is_valid()) {
    return fail(
        Code::invalid,
        "the limits are {} hosts, 2 to {} files, regions of up to {} and journals of {} to {}",
        max_host_slots, max_file_count, format_size(max_region_blocks * block_bytes),
        format_size(journal_bytes_per_page * min_journal_capacity),
        format_size(journal_bytes_per_page * max_journal_capacity));
  }
  return shape;
}

}  // namespace

uint64_t usual_journal_sectors(uint64_t least) {
  constexpr uint64_t sizes_in_a_doubling = 32;
  if (least <= max_odd_journal_sectors) return least;
  return round_up(least, std::bit_floor(least) / sizes_in_a_doubling);
}

Result<VolumeDescription> plan_volume(Runtime& runtime, const FormatOptions& options,
                                      uint64_t lun_bytes) {
  if (options.timed_fencing != (options.max_io_delay > 0s)) {
    return fail(Code::invalid, "--fencing timed and --max-io-delay go together");
  }
  TRY(options.deadlines().check());
  ASSIGN(Shape shape, choose_shape(options, lun_bytes));
  VolumeDescription volume{{.features = options.features,
                            .shape = shape,
                            .timed_fencing = options.timed_fencing,
                            .max_io_delay = options.max_io_delay,
                            .created = runtime.wall_time(),
                            .drains_on = options.drains_on,
                            .label = options.label},
                           Geometry(runtime.random(), shape)};
  volume.superblock.set_deadlines(options.deadlines());

  volume.superblock.reserved.back() = names_were_always_recorded;
  if (!volume.superblock.is_valid(volume.geometry)) {
    return fail(Code::invalid,
                "the I/O delay must be at most a day, and the label at most {} bytes",
                max_label_bytes);
  }
  return volume;
}

}  // namespace atsfs
