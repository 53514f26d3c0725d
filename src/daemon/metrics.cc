#include "daemon/metrics.h"

#include <fmt/ostream.h>
#include <prometheus/metric_family.h>
#include <prometheus/text_serializer.h>
#include <spdlog/spdlog.h>

#include <asio/ip/tcp.hpp>
#include <charconv>

#include "base/semaphore.h"
#include "daemon/backup_metrics.h"
#include "daemon/image_metrics.h"
#include "daemon/readings.h"
#include "machine/request_server.h"
#include "map/context.h"
#include "volume/snapshots.h"

namespace atsfs {
namespace {

using prometheus::ClientMetric;
using prometheus::MetricFamily;
using prometheus::MetricType;
using Families = std::vector<MetricFamily>;

MetricFamily to_family(const Reading& reading) {
  ClientMetric metric;
  metric.counter.value = metric.gauge.value = reading.value;
  bool total = reading.kind == Reading::Kind::total;
  return {fmt::format("atsfs_{}{}", reading.name, total ? "_total" : ""),
          reading.help,
          total ? MetricType::Counter : MetricType::Gauge,
          {metric}};
}

template <typename Buckets>
ClientMetric::Histogram to_histogram(std::span<const uint64_t> counts, Duration time) {
  ClientMetric::Histogram histogram{0, in_seconds(time)};
  for (size_t bucket = 0; bucket < counts.size(); ++bucket) {
    histogram.sample_count += counts[bucket];
    histogram.bucket.push_back(
        {histogram.sample_count, bucket < Buckets::bounded_buckets
                                     ? in_seconds(Buckets::upper_bound(bucket))
                                     : std::numeric_limits<double>::infinity()});
  }
  return histogram;
}

Families request_families(const Activity& activity) {
  MetricFamily times{"atsfs_request_duration_seconds", "Time that the daemon took over a request",
                     MetricType::Histogram};
  MetricFamily bytes{"atsfs_request_bytes_total", "Bytes of requests that succeeded",
                     MetricType::Counter};
  MetricFamily failures{"atsfs_request_failures_total", "Requests that failed",
                        MetricType::Counter};
  const Activity::Totals totals = activity.totals();
  for (size_t operation = 0; operation < operation_names.size(); ++operation) {
    const Tally& tally = totals.tallies[operation];
    auto add_to = [&](MetricFamily& family) -> ClientMetric& {
      family.metric.push_back({.label = {{"operation", std::string(operation_names[operation])}}});
      return family.metric.back();
    };
    add_to(times).histogram =
        to_histogram<LatencyHistogram>(totals.latencies[operation].counts, tally.time);
    add_to(bytes).counter.value = double(tally.bytes);
    add_to(failures).counter.value = double(tally.failures);
  }
  return {times, bytes, failures};
}

MetricFamily path_family(const std::vector<PathState>& paths) {
  MetricFamily family{"atsfs_path_in_use",
                      "1 for each path that carries commands, and 0 for others", MetricType::Gauge};
  for (size_t index = 0; const PathState& path : paths) {
    // Two paths may have one name.
    family.metric.push_back({.label = {{"number", std::to_string(++index)},
                                       {"path", path.name},
                                       {"state", path.state},
                                       {"trouble", path.trouble}},
                             .gauge = {double(path.is_in_use)}});
  }
  return family;
}

Families command_families(const std::vector<PathState>& paths) {
  MetricFamily times{"atsfs_path_command_duration_seconds",
                     "Time that the array took over a read or write of up to 32 KiB",
                     MetricType::Histogram};
  MetricFamily errors{"atsfs_path_errors_total",
                      "Commands that were answered with BUSY, failed or were lost",
                      MetricType::Counter};
  for (size_t index = 0; const PathState& path : paths) {
    const PathCounts& counts = path.counts;
    const ClientMetric labelled{
        .label = {{"number", std::to_string(++index)}, {"path", path.name}}};
    times.metric.emplace_back(labelled).histogram =
        to_histogram<PathCounts>(counts.small_by_time, Duration(counts.small_nanoseconds));
    for (const auto& [kind, count] :
         {std::pair("busy", counts.busy), std::pair("failed", counts.failed),
          std::pair("lost", counts.lost)}) {
      errors.metric.emplace_back(labelled).label.push_back({"kind", kind});
      errors.metric.back().counter.value = double(count);
    }
  }
  return {times, errors};
}

// One host may have several volumes.
void add_volume_label(Families& families, Volume& volume) {
  const HostSession& session = volume.snapshots().context().session;
  const std::string& label = session.superblock().label;
  const ClientMetric::Label added{
      "volume",
      label.empty() ? fmt::format("{:016x}", session.geometry().volume_id) : label_of(label)};
  for (MetricFamily& family : families) {
    for (ClientMetric& metric : family.metric) metric.label.push_back(added);
  }
}

Families snapshot(Daemon& daemon, ImageMetrics& images, BackupMetrics& backups) {
  Families families = request_families(daemon.activity());
  const std::vector<PathState> paths = daemon.rejoiner().device().paths();
  families.push_back(path_family(paths));
  std::ranges::move(command_families(paths), std::back_inserter(families));
  for (const Reading& reading : take_readings(daemon.rejoiner(), daemon.activity())) {
    families.push_back(to_family(reading));
  }
  families.push_back(
      to_family({"stopped_guests", Reading::Kind::level, double(daemon.stopped_guests().size()),
                 "Processes whose requests fail or wait until they are resumed or ended"}));
  families.push_back(to_family({"waiting_images", Reading::Kind::level,
                                double(daemon.activity().long_waits(daemon.loop().now()).size()),
                                "Images with a request that has waited for 5 s, also in a QEMU "
                                "that its failure has paused"}));
  std::ranges::move(images.families(), std::back_inserter(families));
  std::ranges::move(backups.families(), std::back_inserter(families));
  add_volume_label(families, *daemon.volume());
  return families;
}

// Anybody may scrape, and what a snapshot costs grows with what users have open. So those who wait
// share the next one, and snapshots take a bounded part of the core's time.
class Snapshots {
 public:
  explicit Snapshots(Daemon& daemon) : daemon_(daemon) {}

  // Of a moment after the call.
  Task<std::string> text() {
    EventLoop& loop = daemon_.loop();
    const uint64_t too_old = taken_;
    auto permit = co_await taking_.acquire();
    if (taken_ != too_old) co_return text_;
    co_await loop.sleep(std::max(rested_ - loop.now(), 0ns));
    const Instant began = loop.now();
    text_ = prometheus::TextSerializer().Serialize(snapshot(daemon_, images_, backups_));
    ++taken_;
    rested_ = loop.now() + std::min(rest_for_each_moment * (loop.now() - began), longest_rest);
    co_return text_;
  }

  Task<> stop() { return images_.stop(); }

 private:
  static constexpr int rest_for_each_moment = 9;
  static constexpr Duration longest_rest = 2s;  // the daemon may have been stopped in the middle

  Daemon& daemon_;
  ImageMetrics images_{daemon_};
  Semaphore taking_{daemon_.loop()};
  BackupMetrics backups_{daemon_};
  std::string text_;
  uint64_t taken_ = 0;
  Instant rested_;
};

Task<RequestServer::Answer> answer(Snapshots* snapshots, std::string request) {
  const bool found = request.starts_with("GET /metrics ") || request.starts_with("GET /metrics?");
  std::string body = "There is only GET /metrics.\n";
  if (found) body = co_await snapshots->text();
  co_return RequestServer::Answer{
      fmt::format("HTTP/1.1 {}\r\nContent-Type: text/plain; version=0.0.4\r\nContent-Length: {}\r\n"
                  "Connection: close\r\n\r\n{}",
                  found ? "200 OK" : "404 Not Found", body.size(), body)};
}

Result<asio::ip::tcp::endpoint> parse_address(std::string text) {
  std::erase_if(text, [](char c) { return c == '[' || c == ']'; });
  const size_t colon = text.rfind(':');
  std::error_code error;
  asio::ip::address address = asio::ip::make_address(text.substr(0, colon), error);
  uint16_t port = 0;
  const char* end = text.data() + text.size();
  auto parsed = std::from_chars(text.data() + colon + 1, end, port);
  if (error || colon == std::string::npos || parsed.ec != std::errc() || parsed.ptr != end) {
    return fail(Code::invalid, "--metrics takes off, or an address like {}",
                default_metrics_address);
  }
  return asio::ip::tcp::endpoint(address, port);
}

class MetricsService final : public Service {
 public:
  MetricsService(Daemon& daemon, std::string address)
      : daemon_(daemon),
        address_(std::move(address)),
        server_(daemon.loop(), {"\r\n\r\n", std::bind_front(answer, &snapshots_)}) {}

  Task<Status> start() override {
    CO_ASSIGN(asio::ip::tcp::endpoint endpoint, parse_address(address_));
    if (address_ != default_metrics_address) {
      daemon_.keep_trying([this, endpoint] { return listen(endpoint); });
    } else if (const Status listening = listen(endpoint); !listening) {
      // It may be another volume's, whose daemon must get it back after a restart.
      spdlog::warn("{}", listening.error().message);
    }
    co_return ok();
  }

  Task<> stop() override {
    co_await server_.stop();
    co_await snapshots_.stop();
  }

 private:
  Status listen(asio::ip::tcp::endpoint endpoint) {
    auto bound = server_.listen(endpoint);
    if (!bound) {
      return fail(Code::busy, "cannot serve metrics on {}: {}. Choose another with --metrics",
                  address_, bound.error().message);
    }
    std::memcpy(endpoint.data(), bound->data(), endpoint.size());
    spdlog::info("metrics are at http://{}/metrics", fmt::streamed(endpoint));
    return ok();
  }

  Daemon& daemon_;
  std::string address_;
  Snapshots snapshots_{daemon_};
  RequestServer server_;
};

}  // namespace

Status check_metrics_address(std::string address) {
  TRY(parse_address(std::move(address)));
  return ok();
}

std::unique_ptr<Service> make_metrics_service(Daemon& daemon, std::string address) {
  return std::make_unique<MetricsService>(daemon, std::move(address));
}

}  // namespace atsfs
