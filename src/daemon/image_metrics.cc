#include "daemon/image_metrics.h"

namespace atsfs {
namespace {

using prometheus::MetricFamily;
using prometheus::MetricType;

constexpr size_t most_images = 200, longest_label = 200;
constexpr Duration life_of_a_name = 5min;

struct Counted {
  FileId file;
  ByOperation<Tally> tallies;
  Duration at_limit, held;
  uint64_t requests = 0;
};

std::vector<Counted> busiest(const Activity& activity, Instant now) {
  std::vector<Counted> images;
  for (const auto& [file, meter] : activity.meters()) {
    Counted image{file, meter.lock()->tallies(), meter.lock()->limiter.time_in_debt(now),
                  meter.lock()->limiter.brake.time_in_line()};
    for (const Tally& tally : image.tallies) image.requests += tally.requests;
    if (image.requests > 0) images.push_back(image);
  }
  std::ranges::sort(images, std::greater(), &Counted::requests);
  images.resize(std::min(images.size(), most_images));
  return images;
}

}  // namespace

// Prometheus drops a whole scrape for one label that is not UTF-8.
std::string label_of(const std::string& path) {
  const Json end = path.substr(path.size() - std::min(path.size(), longest_label));
  return Json::parse(end.dump(-1, ' ', false, Json::error_handler_t::replace));
}

std::vector<MetricFamily> ImageMetrics::families() {
  MetricFamily requests{"atsfs_image_requests_total", "Requests for one image",
                        MetricType::Counter};
  MetricFamily bytes{"atsfs_image_bytes_total", "Bytes of those that succeeded",
                     MetricType::Counter};
  MetricFamily seconds{
      "atsfs_image_seconds_total",
      "Time that the daemon took over them, and on the mount their wait for a limit",
      MetricType::Counter};
  MetricFamily at_limit{"atsfs_image_at_limit_seconds_total",
                        "Time for which an image's limit made any further request wait",
                        MetricType::Counter};
  MetricFamily held{"atsfs_image_held_seconds_total",
                    "Time for which its share of a busy array did so", MetricType::Counter};
  MetricFamily quota{"atsfs_quota_bytes", "A directory's quota", MetricType::Gauge};
  MetricFamily used{"atsfs_quota_used_bytes", "What it used when this host last counted",
                    MetricType::Gauge};
  const Instant now = host_.loop().now();
  std::vector<FileId> to_name;
  auto known = std::exchange(names_, {});
  auto find_name = [&](FileId file) {
    const auto name = names_.insert(known.extract(file)).position;
    if (name == names_.end() || now - name->second.read_at > life_of_a_name)
      to_name.push_back(file);
    return name;
  };
  for (const Quotas::Reading& reading : host_.cap_watch().quotas().readings()) {
    const auto name = find_name(reading.directory);
    if (name == names_.end()) continue;
    for (const auto& [family, value] :
         {std::pair(&quota, reading.limit_bytes), std::pair(&used, reading.used_bytes)}) {
      family->metric.push_back(
          {.label = {{"directory", name->second.label},
                     {"number", fmt::to_string(reading.directory.index.value)}},
           .gauge = {double(value)}});
    }
  }
  for (const Counted& image : busiest(host_.activity(), now)) {
    const auto name = find_name(image.file);
    if (name == names_.end()) continue;
    for (const auto& [family, time] :
         {std::pair(&at_limit, image.at_limit), std::pair(&held, image.held)}) {
      if (time == 0s) continue;
      family->metric.push_back({.label = {{"image", name->second.label},
                                          {"number", fmt::to_string(image.file.index.value)}},
                                .counter = {in_seconds(time)}});
    }
    for (size_t operation = 0; operation < operation_names.size(); ++operation) {
      const Tally& tally = image.tallies[operation];
      auto add = [&](MetricFamily& family, double value) {
        family.metric.push_back({.label = {{"image", name->second.label},
                                           {"number", fmt::to_string(image.file.index.value)},
                                           {"operation", std::string(operation_names[operation])}},
                                 .counter = {value}});
      };
      add(requests, double(tally.requests));
      add(bytes, double(tally.bytes));
      add(seconds, in_seconds(tally.time));
    }
  }
  if (naming_.running() == 0) naming_.spawn(read_names(std::move(to_name)));
  return {requests, bytes, seconds, at_limit, held, quota, used};
}

Task<> ImageMetrics::read_names(std::vector<FileId> files) {
  const std::shared_ptr<Volume> volume = host_.volume();
  for (const FileId file : files) {
    if (stopping_ || volume->is_fenced()) break;
    const Result<std::string> path = co_await volume->path_of(file);
    names_[file] = {label_of(file == root_directory ? "/" : path.value_or("(no name)")),
                    host_.loop().now()};
  }
}

Task<> ImageMetrics::stop() {
  stopping_ = true;
  (void)co_await naming_.join();
}

}  // namespace atsfs
