#include "check/space_check.h"

#include <algorithm>

#include "base/task_group.h"
#include "check/census.h"
#include "check/files_check.h"
#include "check/origins_check.h"

namespace atsfs::check {
namespace {

using Versions = std::vector<uint64_t>;

Task<Result<Versions>> read_region_versions(const Reader& reader) {
  const Geometry& geometry = reader.geometry();
  Versions versions(geometry.regions);
  Reader::SectorVisitor visit = [&](Sector address, std::span<const uint8_t> bytes) {
    auto envelope = open_envelope(bytes);
    versions[address - geometry.region_table] = envelope ? envelope->stamp.version : 0;
  };
  CO_TRY(co_await reader.scan(all_regions(geometry), visit));
  co_return versions;
}

class SpaceCheck {
 public:
  SpaceCheck(const Reader& reader, const SpaceLook* earlier)
      : reader_(reader),
        geometry_(reader.geometry()),
        is_first_look_(!earlier),
        watched_(earlier ? earlier->suspects : nothing_),
        journals_(reader),
        census_(reader, journals_, watched_),
        unjudged_(geometry_) {}

  Task<Result<SpaceLook>> run(const Progress& progress) {
    CO_TRY(co_await take_census(progress));
    judge_regions();
    judge_blocks();
    judge_files(catalog_, census_, journals_, unjudged_, look_);
    judge_origins(catalog_, census_, look_.findings);
    judge_used_space();
    for (Incarnation host : journals_.registry().active()) {
      CO_ASSIGN(auto damage, co_await journals_.find_damage(host));
      if (!damage) continue;
      look_.findings.add({Problem::damaged_journal, host.slot.value, host.number}, "host {}: {}",
                         journals_.registry().name_of(host), flaw_in(*damage));
    }
    look_.journal_records = journals_.record_count();
    co_return std::move(look_);
  }

 private:
  Task<Status> take_census(const Progress& progress) {
    Versions before;
    if (!is_first_look_) {
      CO_ASSIGN(before, co_await read_region_versions(reader_));
    }
    CO_TRY(co_await journals_.begin());
    TaskGroup follower(reader_.runtime());
    follower.spawn(journals_.follow());
    Status counted = co_await read_regions_and_maps(progress);
    journals_.stop();
    CO_TRY(co_await follower.join());
    CO_TRY(counted);

    for (Block block : journals_.changed_blocks()) unjudged_.insert(block);
    if (is_first_look_ || !journals_.has_gaps()) co_return ok();
    // A record that we missed has left the journal. So its region has been rewritten, unless a
    // second record of the same owner undid it.
    CO_ASSIGN(const Versions after, co_await read_region_versions(reader_));
    for (RegionIndex region; region.value < geometry_.regions; ++region) {
      const Incarnation owner = census_.regions[region.value].owner;
      if (before[region.value] != after[region.value] ||
          (owner && journals_.has_gaps(owner.slot))) {
        leave_unjudged(region);
      }
    }
    co_return ok();
  }

  Task<Status> read_regions_and_maps(const Progress& progress) {
    if (progress) progress("regions", 0, 1);
    CO_TRY(co_await census_.read_regions());
    CO_ASSIGN(catalog_, co_await Catalog::read(reader_));
    co_return co_await census_.read_maps(catalog_, progress);
  }

  void leave_unjudged(RegionIndex region) {
    for (uint32_t offset = 0; offset < geometry_.region_blocks; ++offset) {
      unjudged_.insert(geometry_.first_block(region) + offset);
    }
  }

  void judge_regions() {
    const Registry& registry = journals_.registry();
    for (RegionIndex index; index.value < geometry_.regions; ++index) {
      const RegionCensus& region = census_.regions[index.value];
      if (!registry.has_yet_to_exist(region.owner)) continue;
      look_.findings.add({Problem::bad_claim, geometry_.region(index).value, region.version},
                         "region {} is owned by {}, which never existed", index,
                         registry.name_of(region.owner));
    }
    for (const auto& [index, error] : census_.damaged_regions) {
      look_.findings.add({Problem::damaged_record, geometry_.region(index).value}, "{}",
                         flaw_in(error));
    }
  }

  void judge_blocks() {
    look_.blocks.data = geometry_.data_blocks();
    look_.blocks.free = geometry_.data_blocks() - census_.used.count();
    look_.blocks.changed_hands = unjudged_.count();
    look_.suspects = BlockSet(geometry_);
    for_each_confirmed(census_.mapped_twice, [&](Block block) {
      ++look_.blocks.overlapping;
      report_mapped(Problem::overlap, block, "is in more than one place");
    });

    for (const auto& [index, error] : census_.damaged_regions) leave_unjudged(index);
    BlockSet difference = census_.mapped;
    difference.subtract(census_.used);
    for_each_confirmed(std::move(difference), [&](Block block) {
      report_mapped(Problem::marked_free, block, "is marked free, but is in use");
    });

    difference = census_.used;
    difference.subtract(census_.mapped);
    std::map<RegionIndex, uint64_t> leaks;
    for_each_confirmed(std::move(difference),
                       [&](Block block) { ++leaks[geometry_.region_of(block)]; });
    for (auto [region, count] : leaks) {
      look_.blocks.leaked += count;
      look_.about_blocks.add({Problem::leak, region.value},
                             "region {} has {} marked used and in no file", region,
                             format_size(count * block_bytes));
    }
  }

  void for_each_confirmed(BlockSet wrong, auto visit) {
    wrong.subtract(unjudged_);
    look_.suspects.unite(wrong);
    if (is_first_look_) return;
    wrong.for_each([&](Block block) {
      if (watched_.contains(block)) visit(block);
    });
  }

  void report_mapped(Problem problem, Block block, const char* what) {
    if (reported_[problem]++ >= Findings::max_of_each_problem) return;
    std::vector<std::string> places;
    for (auto [next, end] = census_.claimants.equal_range(block); next != end; ++next) {
      const auto& [file, logical] = next->second;
      const std::string path = catalog_.path_of(file);
      places.push_back(logical ? fmt::format("{} at MiB {}", path, *logical)
                               : "the map of " + path);
    }
    std::ranges::sort(places);
    places.resize(std::min<size_t>(places.size(), 8));
    look_.about_blocks.add({problem, block.value}, "block {} {}: {}", block, what,
                           fmt::join(places, " and "));
  }

  // The sum is of one moment only if nothing was allocated or freed while we read.
  void judge_used_space() {
    const std::optional<uint64_t> sum = journals_.used_at_start();
    if (!sum || !journals_.is_still() || !census_.damaged_regions.empty()) return;
    const uint64_t reported = *sum;
    const uint64_t marked = look_.blocks.data - look_.blocks.free;
    if (reported == marked) return;
    look_.findings.add({Problem::wrong_counter, geometry_.slot_table.value, reported - marked},
                       "the hosts' slots count {} used blocks and the regions mark {}",
                       is_uncounted(int64_t(reported)) ? "an unknown number of"
                                                       : std::to_string(int64_t(reported)),
                       marked);
  }

  const Reader& reader_;
  const Geometry& geometry_;
  const bool is_first_look_;
  const BlockSet nothing_;
  const BlockSet& watched_;
  Journals journals_;
  Census census_;
  Catalog catalog_;
  BlockSet unjudged_;
  std::map<Problem, size_t> reported_;
  SpaceLook look_;
};

}  // namespace

Task<Result<SpaceLook>> look_at_space(const Reader& reader, const SpaceLook* earlier,
                                      const Progress& progress) {
  SpaceCheck check(reader, earlier);
  co_return co_await check.run(progress);
}

}  // namespace atsfs::check
