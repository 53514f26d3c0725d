#include "tests/simulation/stage.h"

#include "volume/plan.h"

#include <algorithm>

namespace atsfs::sim {
namespace {

Task<> keep_outcome(Task<Status> request, std::optional<Status>& outcome) {
  outcome = co_await request;
}

Task<Status> close_and_drop(SharedFile file) { co_return co_await file->close(); }

}  // namespace

void fit_array(ClusterOptions& options, uint64_t regions) {
  FormatOptions& format = options.format;
  Shape shape{.host_slots = format.max_hosts,
              .journal_capacity = uint32_t(format.journal_bytes / journal_bytes_per_page),
              .files = format.max_files,
              .max_regions = uint32_t(2 * regions)};
  uint64_t metadata_bytes =
      Geometry(0, shape.make_room_for_journals()).first_data_block.value * block_bytes;
  options.array.bytes = metadata_bytes + regions * format.region_bytes;
  format.max_bytes = options.array.bytes + regions * format.region_bytes;
  // The format rounds large journals up, which can leave too few regions for a volume.
  VirtualTime world(0);
  while (failed_with(plan_volume(world, format, options.array.bytes), Code::no_space)) {
    options.array.bytes += format.region_bytes;
    format.max_bytes += format.region_bytes;
  }
}

ClusterOptions small_cluster(uint64_t seed, size_t hosts) {
  ClusterOptions options{.seed = seed, .hosts = hosts};
  options.format = {.stale_window = 3s,
                    .region_bytes = 4 * block_bytes,
                    .journal_bytes = 64 * journal_bytes_per_page,
                    .max_hosts = uint32_t(hosts + 1),
                    .max_files = 64};
  options.mount.pool_blocks = 2;
  fit_array(options, 16);
  return options;
}

ClusterOptions with_workers(uint64_t seed, uint8_t workers) {
  ClusterOptions options = small_cluster(seed, 2);
  options.workers = workers;
  options.array.volatile_cache = false;
  return options;
}

Stage::Stage(ClusterOptions options) : cluster(std::move(options)) {}

Client& Stage::client(size_t host) {
  for (Client& client : clients_) {
    if (&client.life() == &life(host)) return client;
  }
  return clients_.emplace_back(referee, life(host));
}

const std::optional<Status>& Stage::begin(Task<Status> request) {
  requests_.spawn(keep_outcome(std::move(request), outcomes_.emplace_back()));
  return outcomes_.back();
}

void Stage::wait_until(const std::function<bool()>& done, std::string_view what) {
  require(cluster.world().run_until(done, 10min), "progress", "waited in vain until {}", what);
}

void Stage::wait_for_recovery(Life& life) {
  Duration limit = reclaim_limit(cluster.options().format);
  require(cluster.world().run_until([&] { return !life.fate.has_slot; }, limit), "P5",
          "{} was not recovered in time", life.fate.name);
  cluster.run_for(1ms);
}

void Stage::mount(size_t host) {
  Status status = cluster.mount(host);
  if (!status) report_broken("progress", "a mount failed: " + status.error().message);
}

CheckedFile& Stage::create(size_t host, std::string name) {
  return *files_.emplace_back(must(client(host).create(in_root(name))));
}

CheckedFile& Stage::open(size_t host, std::string name) {
  return *files_.emplace_back(must(client(host).open(in_root(name))));
}

void Stage::close(CheckedFile& file) {
  must(file.close());
  std::erase_if(files_, [&](const SharedFile& kept) { return kept.get() == &file; });
}

void Stage::populate(CheckedFile& file, uint64_t first_block, uint64_t blocks) {
  for (uint64_t block = first_block; block < first_block + blocks; ++block) {
    must(file.write(block * block_bytes, 2 * page_bytes));
  }
  must(file.sync());
}

void Stage::leave_a_record_in_the_cache(CheckedFile& file, uint64_t offset) {
  bool has_written = false;
  const auto tripwires = cluster.intercept;
  cluster.intercept = [&](Life& sender, const san::CommandView& command) {
    if (command.operation != san::Operation::write) return san::Treatment{};
    if (writes_metadata(command)) return san::Treatment{.lacks_fua = true};
    has_written = true;
    return faults.hold(sender, command.id, san::Effect::hold_reply, 1h);
  };
  begin(file.write(offset, page_bytes));
  wait_until([&] { return has_written; }, "the write is sent");
  cluster.run_for(5ms);
  cluster.intercept = tripwires;
}

void Stage::finish(CalmOptions options) {
  tripwire.disarm();
  faults.heal();
  wait_until([&] { return requests_.running() == 0; }, "every request has returned");
  for (SharedFile& file : std::exchange(files_, {})) begin(close_and_drop(std::move(file)));
  run_calm_phase(referee, options, [&] { return requests_.running() == 0; });
}

}  // namespace atsfs::sim
