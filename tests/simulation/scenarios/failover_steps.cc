// Where the time goes when hosts of a full fleet die, and what the survivors' guests feel of it.
// No process competes for a core here, so whatever shows is the protocol's doing.
#include <nlohmann/json.hpp>

#include "tests/simulation/scenarios.h"
#include "tests/simulation/stage.h"

namespace atsfs::sim {
namespace {

constexpr size_t images_per_host = 125, starters_per_victim = 4;
constexpr Duration between_writes = 10ms;

std::string image_name(size_t host, size_t index) { return fmt::format("{}-{}", host, index); }

class Outage {
 public:
  Outage(uint64_t seed, size_t hosts, size_t victims)
      : stage_({.seed = seed,
                .hosts = hosts,
                .array = {.bytes = TiB, .service_delay{200us, 250us}},
                .format = {.grace = 5s, .max_hosts = 64, .max_files = 8192}}),
        victims_(victims),
        images_(hosts) {}

  nlohmann::json measure() {
    for (size_t host = 0; host < images_.size(); ++host) stage_.begin(create_and_use(host));
    stage_.cluster.run_for(2s + Duration(world().random() % Duration(1s).count()));
    latencies_.clear();
    stage_.cluster.run_for(2s);
    nlohmann::json line{{"victims", victims_}, {"calm_us", take_percentiles()}};

    const Duration window_ends = world().elapsed() + stage_.window();
    for (size_t victim = 0; victim < victims_; ++victim) stage_.faults.crash(stage_.life(victim));
    stage_.cluster.run_for(stage_.window());
    latencies_.clear();
    for (size_t starter = 0; starter < starters(); ++starter) stage_.begin(restart_guests(starter));
    stage_.wait_until([&] { return restarted_ == victims_ * images_per_host; }, "guests restart");

    auto last = [&](Moment Fate::* step) {
      Duration latest{};
      for (size_t victim = 0; victim < victims_; ++victim) {
        latest = std::max(latest, (stage_.life(victim).fate.*step).time);
      }
      return (latest - window_ends) / 1ms;
    };
    line["ms_after_grace"] = {{"1_judged", last(&Fate::deposed)},
                              {"2_drained", last(&Fate::shut_out)},
                              {"3_recovered", last(&Fate::recovered)},
                              {"4_all_written", (world().elapsed() - window_ends) / 1ms}};
    stage_.cluster.run_for(1s);  // the sweep
    line["takeover_us"] = take_percentiles();
    is_over_ = true;
    stage_.cluster.run_for(1s);
    stage_.finish({.delete_everything = false});
    return line;
  }

 private:
  VirtualTime& world() { return stage_.cluster.world(); }
  size_t starters() const { return victims_ * starters_per_victim; }

  // Every other write is a first write.
  Task<Status> create_and_use(size_t host) {
    std::vector<SharedFile>& images = images_[host];
    while (images.size() < images_per_host) {
      CO_ASSIGN(SharedFile image,
                co_await stage_.client(host).create(in_root(image_name(host, images.size()))));
      images.push_back(image);
      CO_TRY(co_await image->truncate(256 * MiB));
    }
    Status status;
    for (uint64_t step = 0; status && !is_over_; ++step) {
      const Duration began = world().elapsed();
      status = co_await images[step % images_per_host]->write(
          step / images_per_host / 2 * block_bytes, page_bytes);
      if (host >= victims_) latencies_.push_back(world().elapsed() - began);
      co_await world().sleep(between_writes);
    }
    for (SharedFile& image : std::exchange(images, {})) std::ignore = co_await image->close();
    co_return status;
  }

  Task<Status> restart_guests(size_t starter) {
    for (size_t guest = starter; guest < victims_ * images_per_host; guest += starters()) {
      Client& client = stage_.client(victims_ + guest % (images_.size() - victims_));
      const Place place = in_root(image_name(guest / images_per_host, guest % images_per_host));
      CO_ASSIGN(SharedFile image, co_await client.open(place));
      Status status = co_await image->set_access(Access::exclusive);
      while (failed_with(status, Code::busy))
        status = co_await image->set_access(Access::exclusive);
      if (status) status = co_await image->write(0, page_bytes);
      if (status) status = co_await image->sync();
      restarted_ += status.has_value();
      CO_TRY(co_await image->close());
    }
    co_return ok();
  }

  nlohmann::json take_percentiles() {
    auto sorted = std::exchange(latencies_, {});
    std::ranges::sort(sorted);
    return {{"p99", sorted.at(sorted.size() * 99 / 100) / 1us}, {"worst", sorted.back() / 1us}};
  }

  Stage stage_;
  const size_t victims_;
  std::vector<std::vector<SharedFile>> images_;
  std::vector<Duration> latencies_;
  size_t restarted_ = 0;
  bool is_over_ = false;
};

SCENARIO(failover_steps) {
  for (size_t victims : {1, 8}) fmt::print("{}\n", Outage(seed, 48, victims).measure().dump());
}

}  // namespace
}  // namespace atsfs::sim
