// A large volume fills under 120 hosts. They must not take the array from guests by searching it.
#include "layout/region.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/stage.h"

namespace atsfs::sim {
namespace {

constexpr size_t hosts = 120;
constexpr uint32_t regions = 256 * 1024;  // as for 256 TiB

ClusterOptions large_site(uint64_t seed, uint32_t region_blocks, uint32_t guests_commands) {
  ClusterOptions options = small_cluster(seed, hosts);
  options.mount_all = options.array.volatile_cache = false;
  options.array = san::limited_array(options.array);
  options.array.commands_per_second -= guests_commands;
  options.format.grace = default_grace;
  options.format.stale_window = default_stale_window;
  options.format.region_bytes = region_blocks * block_bytes;
  options.format.max_hosts = options.format.max_files = max_host_slots;
  options.mount.reserve_bytes = 0;
  if (guests_commands > 0) options.mount.pool_blocks = 0;  // the default
  fit_array(options, regions);
  return options;
}

// The blocks that it marks as used belong to no file, so there can be no check at its end.
class FullSite : public Stage {
 public:
  FullSite(uint64_t seed, uint32_t region_blocks, uint32_t free_regions,
           uint32_t guests_commands = 0, uint32_t crumbs = 0)
      : Stage(large_site(seed, region_blocks, guests_commands)) {
    referee.note_scarcity();
    use_all_but(free_regions + crumbs, crumbs > 0 ? 1 : region_blocks);
    require(cluster.mount_all().has_value(), "progress", "a mount failed");
    for (size_t host = 0; host < hosts; ++host) {
      images_.push_back(&create(host, fmt::format("image{}", host)));
      must(images_.back()->truncate(direct_entries * block_bytes));
    }
    cluster.run_for(5s);
    cluster.intercept = [this](Life&, const san::CommandView& command) {
      const uint64_t table = cluster.geometry().region({}).value;
      if (command.operation == san::Operation::read && command.ranges[0].first - table < regions) {
        regions_read_ += command.ranges[0].count;
        require(regions_read_ <= most_tables_ * regions, "P9",
                "the region table was read over {} times", most_tables_);
      }
      return san::Treatment{};
    };
  }

  // Each host writes to so many new blocks, or until it is refused, and all of them together may
  // read the region table so often. Returns how many blocks they got.
  uint64_t grow(uint64_t blocks, double most_tables) {
    most_tables_ = most_tables;
    regions_read_ = written_ = 0;
    longest_wait_ = 0s;
    std::vector<const std::optional<Status>*> outcomes;
    outcomes.reserve(hosts);
    for (CheckedFile* image : images_) outcomes.push_back(&begin(grow(*image, blocks)));
    wait_until([&] { return std::ranges::all_of(outcomes, &std::optional<Status>::has_value); },
               "every host has space or ENOSPC");
    next_block_ += blocks;
    trace("{} blocks; the longest wait took {}; the table was read {:.2f} times", written_,
          format_duration(longest_wait_), double(regions_read_) / regions);
    require(longest_wait_ < 10s, "P7", "a write waited {}", format_duration(longest_wait_));
    return written_;
  }

  Task<Status> time_overwrites(CheckedFile& image, std::vector<Duration>* times) {
    do {
      const Duration began = cluster.world().elapsed();
      CO_TRY(co_await image.write(0, page_bytes));
      times->push_back(cluster.world().elapsed() - began);
      co_await cluster.world().sleep(std::max<Duration>(5ms - times->back(), 0s));
    } while (is_timing);
    co_return ok();
  }

  bool is_timing = true;

 private:
  template <typename Record, typename Change>
  void amend(Sector address, Change change) {
    SectorBytes bytes;
    cluster.array().peek(address, bytes);
    auto [record, stamp] = decode<Record>(bytes, cluster.geometry(), address).value();
    change(record);
    encode(record, cluster.geometry(), address, stamp, bytes);
    cluster.array().poke(address, bytes);
  }

  void use_all_but(uint32_t free_regions, uint32_t free_in_each) {
    const Geometry& geometry = cluster.geometry();
    std::set<RegionIndex> spared;
    while (spared.size() < free_regions)
      spared.insert({uint32_t(cluster.world().random() % regions)});
    BlockBitmap all;
    for (uint32_t offset = 0; offset < geometry.region_blocks; ++offset) all.set(offset, true);
    BlockBitmap some = all;
    for (uint32_t offset = 0; offset < free_in_each; ++offset) some.set(offset, false);
    for (RegionIndex index; index.value < geometry.regions; ++index) {
      amend<RegionRecord>(geometry.region(index), [&](RegionRecord& region) {
        region.used = spared.contains(index) ? some : all;
      });
    }
    amend<SlotRecord>(geometry.slot({}), [&](SlotRecord& slot) {
      slot.bulletin.used = slot.bulletin.used_at_tail =
          int64_t(geometry.regions) * geometry.region_blocks - int64_t(free_regions) * free_in_each;
    });
  }

  Task<Status> grow(CheckedFile& image, uint64_t blocks) {
    for (uint64_t block = next_block_, end = block + blocks; block < end; ++block, ++written_) {
      const Duration began = cluster.world().elapsed();
      const Status status = co_await image.write(block * block_bytes, page_bytes);
      longest_wait_ = std::max(longest_wait_, cluster.world().elapsed() - began);
      require(status || failed_with(status, Code::no_space), "P7", "a write got no answer");
      CO_TRY(status);
    }
    co_return ok();
  }

  std::vector<CheckedFile*> images_;
  uint64_t regions_read_ = 0, written_ = 0, next_block_ = 0;
  double most_tables_ = 0;
  Duration longest_wait_{};
};

SCENARIO(a_large_volume_fills_to_its_last_block_and_then_says_so) {
  constexpr uint32_t region_blocks = 4, free_regions = 300;
  FullSite site(seed, region_blocks, free_regions);
  require(site.grow(100, 16) == region_blocks * free_regions, "P7", "ENOSPC came too soon");
  require(site.grow(1, 0.25) == 0, "P2", "a full volume had space");
}

// The last blocks are each in a region of their own, and guests take 45% of the array's commands.
SCENARIO(hosts_that_gather_the_last_blocks_leave_the_array_to_the_guests) {
  constexpr uint32_t crumbs = 12'000;
  FullSite site(seed, 256, 0, 45'000, crumbs);
  CheckedFile& guest = site.create(0, "guest");
  site.populate(guest, 0, 1);
  std::vector<Duration> times;
  const auto& timing = site.begin(site.time_overwrites(guest, &times));
  require(site.grow(direct_entries, 64) == crumbs - 1, "P7", "ENOSPC came too soon");
  site.is_timing = false;
  site.wait_until([&] { return timing.has_value(); }, "the guest has its answer");
  // All hosts take their first look at the regions in the same instant, which slows some seven
  // overwrites. That is about 1% of them, so a p99 of all would go by the length of the run.
  const auto opening = std::span(times).first(10), rest = std::span(times).subspan(10);
  const Duration worst = std::ranges::max(opening);
  require(worst < 20ms, "progress", "one of the first overwrites took {}", format_duration(worst));
  std::ranges::sort(rest);
  const Duration tail = rest[rest.size() * 997 / 1000];
  trace("overwrites took {} in the median, and {} at p99.7", format_duration(rest[rest.size() / 2]),
        format_duration(tail));
  require(tail < 2ms, "progress", "the p99.7 of overwrites was {}", format_duration(tail));
  const auto slow = std::ranges::count_if(times, [](Duration time) { return time >= 2ms; });
  require(slow <= 8, "progress", "{} overwrites took 2 ms or more", slow);
}

SCENARIO(the_last_region_gets_round_all_hungry_hosts) {
  FullSite site(seed, 256, 1);
  require(site.grow(1, 4) == hosts, "P7", "ENOSPC came too soon");
}

}  // namespace
}  // namespace atsfs::sim
