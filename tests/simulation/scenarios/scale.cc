// What coordination costs each host as hosts are added, up to the limits of the format.
#include <nlohmann/json.hpp>

#include "tests/simulation/scenarios.h"
#include "tests/simulation/stage.h"

namespace atsfs::sim {
namespace {

constexpr size_t images_per_host = 125;
constexpr Duration measured = 20s;

// For each host and each second, while `act` runs.
nlohmann::json traffic_during(Stage& stage, const std::function<void()>& act) {
  auto total = [&](san::Operation operation, uint64_t san::Counter::* field) {
    double sum = 0;
    for (const auto& [host, counters] : stage.cluster.array().counters()) {
      sum += double(counters[size_t(operation)].*field);
    }
    return sum;
  };
  using enum san::Operation;
  auto totals = [&] {
    return std::map<std::string, double>{
        {"reads", total(read, &san::Counter::commands)},
        {"read_kib", total(read, &san::Counter::sectors) / 2},
        {"writes", total(write, &san::Counter::commands)},
        {"compare_and_writes", total(compare_and_write, &san::Counter::commands)},
        {"lost_compare_and_writes", total(compare_and_write, &san::Counter::failed)},
        {"flushes", total(flush, &san::Counter::commands)},
        {"reservation_queries", total(reserve_in, &san::Counter::commands)}};
  };
  auto before = totals();
  Duration began = stage.cluster.world().elapsed();
  act();
  double seconds = (stage.cluster.world().elapsed() - began) / 1ms / 1e3;
  nlohmann::json rates{{"seconds", seconds}};
  for (const auto& [name, value] : totals()) {
    rates[name] = std::round((value - before[name]) / seconds / stage.cluster.hosts() * 100) / 100;
  }
  return rates;
}

Task<Status> create_images(Client& client, std::vector<SharedFile>& images) {
  while (images.size() < images_per_host) {
    auto name = fmt::format("{}-{}", client.life().machine().name, images.size());
    CO_ASSIGN(SharedFile image, co_await client.create(in_root(name)));
    images.push_back(image);
    CO_TRY(co_await image->truncate(32 * GiB));
  }
  co_return ok();
}

// One new block each second.
Task<Status> grow(Runtime& runtime, std::vector<SharedFile>& images) {
  for (uint64_t second = 0; second < measured / 1s; ++second) {
    CO_TRY(co_await images[second]->write(0, 4 * KiB));
    CO_TRY(co_await images[second]->sync());
    co_await runtime.sleep(1s);
  }
  co_return ok();
}

void on_all_hosts(Stage& stage, const std::function<Task<Status>(size_t)>& request) {
  std::vector<const std::optional<Status>*> outcomes;
  for (size_t host = 0; host < stage.cluster.hosts(); ++host) {
    outcomes.push_back(&stage.begin(request(host)));
  }
  for (const auto* outcome : outcomes) {
    stage.wait_until([&] { return outcome->has_value(); }, "all hosts are done");
    if (!**outcome) report_broken("progress", (*outcome)->error().message);
  }
}

Task<Status> close_all(std::vector<SharedFile>& images) {
  for (SharedFile& image : std::exchange(images, {})) (void)co_await image->close();
  co_return ok();
}

void measure(uint64_t seed, size_t hosts) {
  ClusterOptions options{.seed = seed, .hosts = hosts, .mount_all = false};
  options.array.bytes = PiB;
  options.format = {.stale_window = 15s, .max_hosts = max_host_slots, .max_files = max_file_count};
  Stage stage(options);
  std::vector<std::vector<SharedFile>> images(hosts);
  nlohmann::json line{{"hosts", hosts}, {"images", hosts * images_per_host}};

  line["mount"] = traffic_during(
      stage, [&] { require(stage.cluster.mount_all().has_value(), "progress", "a mount failed"); });
  line["create"] = traffic_during(stage, [&] {
    on_all_hosts(stage,
                 [&](size_t host) { return create_images(stage.client(host), images[host]); });
  });
  stage.cluster.run_for(stage.window());
  line["idle"] = traffic_during(stage, [&] { stage.cluster.run_for(measured); });
  line["growing"] = traffic_during(stage, [&] {
    on_all_hosts(stage,
                 [&](size_t host) { return grow(stage.life(host).runtime(), images[host]); });
  });
  line["takeover"] = traffic_during(stage, [&] {
    stage.faults.crash(stage.life(0));
    stage.wait_for_recovery(stage.life(0));
  });
  on_all_hosts(stage, [&](size_t host) { return close_all(images[host]); });
  stage.finish({.delete_everything = false});
  fmt::print("{}\n", line.dump());
}

SCENARIO(scale_to_16_hosts) { measure(seed, 16); }

SCENARIO(scale_to_256_hosts) {
  for (size_t hosts : {4, 16, 48, 128, 256}) measure(seed, hosts);
}

}  // namespace
}  // namespace atsfs::sim
