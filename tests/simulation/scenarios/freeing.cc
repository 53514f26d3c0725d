// What freeing costs the array and the guests, and what a host says is waiting.
#include "tests/simulation/scenarios.h"
#include "tests/simulation/stage.h"

namespace atsfs::sim {
namespace {

constexpr uint64_t region_blocks = 8;

ClusterOptions cluster_for(uint64_t seed, size_t hosts, uint64_t blocks) {
  ClusterOptions options = small_cluster(seed, hosts);
  options.array.volatile_cache = false;
  options.format.region_bytes = region_blocks * block_bytes;
  options.format.journal_bytes = 1024 * journal_bytes_per_page;
  options.format.max_files = 256;
  options.mount.pool_blocks = 32;
  fit_array(options, 2 * blocks / region_blocks);
  return options;
}

// Files that have grown side by side, so that each has a block in each of many regions.
std::vector<CheckedFile*> interleaved(Stage& stage, size_t host, size_t count, uint64_t blocks) {
  std::vector<CheckedFile*> files;
  while (files.size() < count) {
    files.push_back(&stage.create(host, fmt::format("{}-{}", host, files.size())));
  }
  for (uint64_t block = 0; block < blocks; ++block) {
    for (CheckedFile* file : files)
      stage.must(file->reserve(block * block_bytes, block_bytes, false));
  }
  return files;
}

uint64_t commands_sent(Stage& stage) {
  uint64_t sum = 0;
  for (const auto& [host, counters] : stage.cluster.array().counters()) {
    for (const san::Counter& counter : counters) sum += counter.commands;
  }
  return sum;
}

uint64_t blocks_freed(Stage& stage) {
  uint64_t sum = 0;
  for (size_t host = 0; host < stage.cluster.hosts(); ++host) {
    sum += stage.cluster.volume(host).counters().blocks_freed;
  }
  return sum;
}

Duration p99_of_reads(Stage& stage, CheckedFile& file, Duration span) {
  VirtualTime& world = stage.cluster.world();
  std::vector<Duration> times;
  for (const Duration end = world.elapsed() + span; world.elapsed() < end;) {
    const Duration began = world.elapsed();
    stage.must(file.read(0, page_bytes));
    times.push_back(world.elapsed() - began);
    stage.cluster.run_for(std::max<Duration>(2ms - times.back(), 0s));
  }
  std::ranges::sort(times);
  return times[times.size() * 99 / 100];
}

void trim_on_all_hosts(uint64_t seed, bool closes) {
  constexpr size_t hosts = 16;
  constexpr uint64_t blocks = 400;
  ClusterOptions options = cluster_for(seed, hosts, hosts * 3 * blocks);
  options.array.commands_per_second = 100'000;
  options.format.region_bytes = 4 * block_bytes;
  fit_array(options, hosts * blocks);
  Stage stage(options);
  std::vector<CheckedFile*> trimmed;
  trimmed.reserve(hosts);
  for (size_t host = 0; host < hosts; ++host)
    trimmed.push_back(interleaved(stage, host, 3, blocks)[0]);
  CheckedFile& guest = stage.create(0, "guest");
  stage.populate(guest, 0, 1);
  stage.cluster.run_for(stage.window());
  const Duration calm = p99_of_reads(stage, guest, 3s);

  std::vector<const std::optional<Status>*> trims;
  trims.reserve(hosts);
  for (CheckedFile* file : trimmed) {
    trims.push_back(&stage.begin(file->zero(0, blocks * block_bytes, ZeroMode::punch, true)));
  }
  for (const auto* trim : trims) stage.wait_until([&] { return trim->has_value(); }, "a trim ends");
  for (CheckedFile* file : closes ? trimmed : decltype(trimmed){}) stage.close(*file);
  const Duration busy = p99_of_reads(stage, guest, 6s);
  require(busy <= 2 * calm, "progress", "freeing took a guest's p99 from {} us to {} us",
          calm / 1us, busy / 1us);
  require(blocks_freed(stage) == hosts * blocks, "progress", "only {} blocks were freed meanwhile",
          blocks_freed(stage));
  stage.finish({.delete_everything = false});
}

SCENARIO(a_trim_by_all_hosts_leaves_the_array_to_the_guests) { trim_on_all_hosts(seed, false); }

SCENARIO(so_does_one_of_images_that_are_then_closed) { trim_on_all_hosts(seed, true); }

// Returns how many blocks they have.
uint64_t delete_interleaved(Stage& stage, size_t count, uint64_t blocks) {
  for (CheckedFile* file : interleaved(stage, 0, count, blocks)) stage.close(*file);
  stage.cluster.run_for(stage.window());
  for (size_t file = 0; file < count; ++file) {
    stage.must(stage.client(0).unlink(in_root(fmt::format("0-{}", file))));
  }
  return count * blocks;
}

SCENARIO(deleted_files_share_their_visits_to_a_region) {
  Stage stage(cluster_for(seed, 1, region_blocks * 600));
  const uint64_t blocks = delete_interleaved(stage, region_blocks, 600);
  const uint64_t before = commands_sent(stage);
  stage.wait_until([&] { return blocks_freed(stage) == blocks; }, "all is free");
  const uint64_t commands = commands_sent(stage) - before;
  require(commands < 2 * blocks, "progress", "freeing {} blocks took {} commands", blocks,
          commands);
  stage.finish();
}

SCENARIO(files_that_wait_for_their_turn_count_as_being_freed) {
  constexpr size_t files = 64;
  ClusterOptions options = cluster_for(seed, 1, files * 300);
  options.array.zeroing_per_mib = 2ms;
  Stage stage(options);
  const uint64_t blocks = delete_interleaved(stage, files, 300);
  stage.wait_until([&] { return blocks_freed(stage) > blocks / 8; }, "the freeing has begun");
  const uint64_t left = blocks - blocks_freed(stage);
  const uint64_t said = stage.cluster.volume(0).counters().blocks_waiting_to_be_freed;
  require(left <= said && said <= blocks, "progress", "{} blocks wait, and it says {}", left, said);
  stage.wait_until([&] { return blocks_freed(stage) == blocks; }, "all is free");
  stage.finish({.delete_everything = false});
}

SCENARIO(a_block_that_is_discarded_in_pieces_is_freed_unless_it_was_written_again) {
  constexpr uint64_t piece = block_bytes / 4;
  Stage stage(with_workers(seed));
  CheckedFile& image = stage.create(0, "image");
  stage.must(image.write(0, 3 * block_bytes));
  for (uint64_t offset = 0; offset < 2 * block_bytes; offset += piece) {
    if (offset == block_bytes + 2 * piece) stage.must(image.write(block_bytes, page_bytes));
    stage.must(image.zero(offset, piece, ZeroMode::punch, true));
  }
  stage.must(image.sync());
  stage.must(image.read(block_bytes, page_bytes));
  stage.cluster.run_for(stage.window());
  require(blocks_freed(stage) == 1, "progress", "{} blocks were freed", blocks_freed(stage));
  stage.finish();
}

}  // namespace
}  // namespace atsfs::sim
