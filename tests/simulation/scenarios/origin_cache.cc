// Clones on one host that read the same pages of their origin.
#include <ranges>

#include "tests/simulation/scenarios.h"
#include "tests/simulation/scenarios/clone_stage.h"

namespace atsfs::sim {
namespace {

constexpr ThreadId worker{1};
constexpr uint64_t boot_offset = 2 * block_bytes, boot_bytes = 16 * page_bytes;

// Host 1 holds three clones, and serves the first on its core.
class Storm : public CloneStage {
 public:
  explicit Storm(uint64_t seed) : CloneStage(with_workers(seed)) {
    must(image.write(boot_offset, 2 * boot_bytes));
    must(take("ready"));
    wait_until([&] { return life(1).volume().can_use(worker); }, "the worker has a session");
    for (const char* name : {"a", "b", "c"}) {
      CheckedFile& file = clone(1, name, "ready");
      must(file.set_access(Access::exclusive));
      file.use_thread(clones.empty() ? the_core : worker);
      must(file.read(0, KiB));
      clones.push_back(&file);
    }
  }

  void wait_for(const std::optional<Status>& request) {
    wait_until([&] { return request.has_value(); }, "a request has ended");
  }

  std::vector<CheckedFile*> clones;
};

SCENARIO(clones_that_boot_together_read_their_origin_once) {
  Storm storm(seed);
  const Sector data =
      first_sector(storm.image.handle().image().content()->root().entries[2].block());
  uint64_t sectors = 0;
  const auto tripwires = storm.cluster.intercept;
  storm.cluster.intercept = [&](Life&, const san::CommandView& command) {
    if (command.operation == san::Operation::read &&
        command.ranges.front().first - data.value < block_sectors)
      sectors += command.ranges.front().count;
    return san::Treatment{};
  };
  for (int round = 0; round < 2; ++round) {
    std::vector<const std::optional<Status>*> reads;
    reads.reserve(storm.clones.size());
    for (CheckedFile* file : storm.clones)
      reads.push_back(&storm.begin(file->read(boot_offset, boot_bytes)));
    for (const std::optional<Status>* read : reads) {
      storm.wait_for(*read);
      require((*read)->has_value(), "progress", "a read failed");
    }
  }
  storm.cluster.intercept = tripwires;
  require(sectors * sector_bytes <= boot_bytes, "progress", "it read {} sectors", sectors);
  storm.finish({});
}

SCENARIO(no_clones_write_reaches_another_through_the_origins_cache) {
  Storm storm(seed);
  for (uint64_t page = 0; CheckedFile * writer : storm.clones) {
    const auto& read = storm.begin(writer->read(boot_offset + page * page_bytes, boot_bytes));
    storm.must(writer->write(boot_offset + page * page_bytes, 6 * page_bytes));
    storm.wait_for(read);
    storm.must(storm.image.write(boot_offset, boot_bytes));
    for (CheckedFile* file : storm.clones) {
      for (uint64_t at = 0; at < boot_bytes; at += 3 * page_bytes + sector_bytes)
        storm.must(file->read(boot_offset + at, 5 * page_bytes));
    }
    page += 7;
  }
  storm.finish({});
}

SCENARIO(an_evicted_host_whose_clock_stands_still_answers_nothing_from_the_origins_cache) {
  Storm storm(seed);
  for (CheckedFile* file : storm.clones) storm.must(file->read(boot_offset, boot_bytes));
  Life& host = storm.life(1);
  storm.faults.set_clock_rate(host, 0.001);
  storm.must(storm.client(0).evict(host));
  storm.wait_for_recovery(host);
  for (const char* name : {"a", "b", "c"})
    storm.must(storm.open(0, name).write(boot_offset, boot_bytes));
  std::vector<const std::optional<Status>*> reads;
  for (CheckedFile* file : storm.clones | std::views::reverse) {  // the core's read would fence
    reads.push_back(&storm.begin(file->read(boot_offset, boot_bytes)));
    storm.cluster.run_for(1s);
  }
  storm.faults.set_clock_rate(host, 1);
  for (const std::optional<Status>* read : reads) {
    storm.wait_for(*read);
    require(!(*read)->has_value(), "P3", "an evicted host answered from its cache");
  }
  storm.finish({});
}

}  // namespace
}  // namespace atsfs::sim
