#include "cli/fleet_rates.h"

#include "check/views/survey.h"

namespace atsfs::cli {
namespace {

Json rate_json(const Rate& rate) {
  return {{"per_second", rate.per_second},
          {"bytes_per_second", rate.kibibytes_per_second * KiB},
          {"mean_latency_seconds", rate.mean_microseconds / 1e6}};
}

Json traffic_json(const std::string& host, const Rates& traffic) {
  return {{"host", host},
          {"read", rate_json(traffic.read)},
          {"write", rate_json(traffic.write)},
          {"sync", rate_json(traffic.sync)},
          {"requests_per_second", traffic.requests()}};
}

}  // namespace

Task<Result<Json>> FleetRates::read(size_t most_images) {
  CO_ASSIGN(check::HostSurvey survey, co_await check::survey_hosts(reader_));
  std::ranges::sort(survey.hosts, std::greater(), [](const check::HostView& host) {
    return std::pair(host.page.waiting_images, host.page.traffic.weight());
  });
  Json hosts = Json::array(), rows = Json::array();
  std::vector<std::pair<ImageStatus, std::string>> images;
  for (const check::HostView& host : survey.hosts) {
    if (host.slot.state != SlotState::live || host.is_silent) continue;
    hosts.push_back(traffic_json(host.slot.name, host.page.traffic));
    hosts.back()["waiting_images"] = host.page.waiting_images;
    for (const ImageStatus& image : host.page.images) {
      if (image.waited_seconds > 0 || image.traffic.requests() > 0)
        images.emplace_back(image, host.slot.name);
    }
  }
  std::ranges::sort(images, std::greater(), [](const auto& one) {
    return std::pair(one.first.waited_seconds, one.first.traffic.weight());
  });
  images.resize(std::min(images.size(), most_images));
  for (const auto& [image, host] : images) {
    if (!paths_.contains(image.file)) {
      CO_ASSIGN(paths_[image.file], co_await check::path_of(reader_, image.file.index));
    }
    rows.push_back(traffic_json(host, image.traffic));
    CO_ASSIGN(const Caps caps, co_await check::caps_of(reader_, image.file, paths_[image.file]));
    rows.back().update({{"image", paths_[image.file]},
                        {"waited_seconds", image.waited_seconds},
                        {"limit", caps_to_json(caps)}});
  }
  co_return Json{{"hosts", hosts}, {"images", rows}};
}

}  // namespace atsfs::cli
