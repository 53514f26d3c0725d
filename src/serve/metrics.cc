#include "serve/metrics.h"

#include <prometheus/collectable.h>
#include <prometheus/exposer.h>
#include <prometheus/metric_family.h>
#include <spdlog/spdlog.h>

#include <asio/post.hpp>
#include <future>

#include "serve/readings.h"

namespace atsfs {
namespace {

using prometheus::ClientMetric;
using prometheus::MetricFamily;
using prometheus::MetricType;
using Families = std::vector<MetricFamily>;

double in_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

MetricFamily to_family(const Reading& reading) {
  ClientMetric metric;
  metric.counter.value = metric.gauge.value = reading.value;
  bool total = reading.kind == Reading::Kind::total;
  return {fmt::format("atsfs_{}{}", reading.name, total ? "_total" : ""),
          reading.help,
          total ? MetricType::Counter : MetricType::Gauge,
          {metric}};
}

ClientMetric::Histogram to_histogram(const LatencyHistogram& latencies, const Tally& tally) {
  ClientMetric::Histogram histogram{tally.requests, in_seconds(tally.time)};
  uint64_t so_far = 0;
  for (size_t bucket = 0; bucket < LatencyHistogram::bounded_buckets; ++bucket) {
    so_far += latencies.counts[bucket];
    histogram.bucket.push_back({so_far, in_seconds(LatencyHistogram::upper_bound(bucket))});
  }
  histogram.bucket.push_back({tally.requests, std::numeric_limits<double>::infinity()});
  return histogram;
}

Families request_families(const Activity& activity) {
  MetricFamily times{"atsfs_request_duration_seconds", "Time that the daemon took over a request",
                     MetricType::Histogram};
  MetricFamily bytes{"atsfs_request_bytes_total", "Bytes of requests that succeeded",
                     MetricType::Counter};
  MetricFamily failures{"atsfs_request_failures_total", "Requests that failed",
                        MetricType::Counter};
  for (size_t operation = 0; operation < operation_names.size(); ++operation) {
    const Tally& tally = activity.totals()[operation];
    auto add_to = [&](MetricFamily& family) -> ClientMetric& {
      family.metric.push_back({.label = {{"operation", std::string(operation_names[operation])}}});
      return family.metric.back();
    };
    add_to(times).histogram = to_histogram(activity.latencies()[operation], tally);
    add_to(bytes).counter.value = double(tally.bytes);
    add_to(failures).counter.value = double(tally.failures);
  }
  return {times, bytes, failures};
}

Families snapshot(Daemon& daemon) {
  Families families = request_families(daemon.activity());
  for (const Reading& reading : take_readings(daemon.rejoiner())) {
    families.push_back(to_family(reading));
  }
  return families;
}

class Collector final : public prometheus::Collectable {
 public:
  explicit Collector(Daemon& daemon) : daemon_(daemon) {}

  // On one of the server's threads.
  Families Collect() const override {
    std::packaged_task<Families()> task([&daemon = daemon_] { return snapshot(daemon); });
    std::future<Families> families = task.get_future();
    asio::post(daemon_.loop().context(), [work = std::move(task)]() mutable { work(); });
    // The loop does not come back to this if it is busy stopping the server.
    return families.wait_for(5s) == std::future_status::ready ? families.get() : Families{};
  }

 private:
  Daemon& daemon_;
};

class MetricsService final : public Service {
 public:
  MetricsService(Daemon& daemon, std::string address)
      : address_(std::move(address)), collector_(std::make_shared<Collector>(daemon)) {}

  Task<Status> start() override {
    try {
      server_ = std::make_unique<prometheus::Exposer>(address_);
    } catch (const std::exception&) {
      auto error =
          fail(Code::busy, "cannot serve metrics on {}. Choose another with --metrics", address_);
      if (address_ != default_metrics_address) co_return error;
      spdlog::warn("{}", error.error().message);
      co_return ok();
    }
    server_->RegisterCollectable(collector_);
    address_ = fmt::format("{}:{}", address_.substr(0, address_.rfind(':')),
                           server_->GetListeningPorts().at(0));
    spdlog::info("metrics are at http://{}/metrics", address_);
    co_return ok();
  }

  // The server ends with this object, after the unmount, which its threads then cannot delay.
  Task<> stop() override { co_return; }

 private:
  std::string address_;
  std::shared_ptr<Collector> collector_;
  std::unique_ptr<prometheus::Exposer> server_;
};

}  // namespace

std::unique_ptr<Service> make_metrics_service(Daemon& daemon, std::string address) {
  return std::make_unique<MetricsService>(daemon, std::move(address));
}

}  // namespace atsfs
