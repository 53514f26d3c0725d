#include "daemon/page_maker.h"

#include <algorithm>
#include <cmath>

namespace atsfs {
namespace {

constexpr size_t most_damaged = 2, most_waiting = 3;

Rate rate_of(Tally before, const Tally& after, Duration span) {
  // An image that was closed and opened again counts from zero.
  if (after.requests < before.requests || after.bytes < before.bytes || after.time < before.time)
    before = {};
  const auto requests = double(after.requests - before.requests);
  if (requests == 0) return {};
  auto whole = [](double value) {
    return uint32_t(std::min<double>(std::ceil(value), UINT32_MAX));
  };
  return {whole(requests / in_seconds(span)),
          whole(double(after.bytes - before.bytes) / KiB / in_seconds(span)),
          whole(in_seconds(after.time - before.time) * 1e6 / requests)};
}

Rates traffic_of(const ByOperation<Tally>& before, const ByOperation<Tally>& after, Duration span) {
  auto rate = [&](Operation which) {
    return rate_of(before[size_t(which)], after[size_t(which)], span);
  };
  return {rate(Operation::read), rate(Operation::write), rate(Operation::sync)};
}

}  // namespace

PageMaker::PageMaker(const Activity& activity, Instant now)
    : activity_(activity), sampled_(now), totals_(activity.totals().tallies) {}

void PageMaker::sample(Instant now) {
  const Duration span = std::max<Duration>(now - std::exchange(sampled_, now), 1ms);
  const ByOperation<Tally> totals = activity_.totals().tallies;
  traffic_ = traffic_of(std::exchange(totals_, totals), totals, span);
  auto before = std::exchange(tallies_, {});
  busy_.clear();
  for (const auto& [file, meter] : activity_.meters()) {
    const Rates traffic = traffic_of(before[file], tallies_[file] = meter.lock()->tallies(), span);
    if (traffic.requests() > 0) busy_[file] = traffic;
  }
}

StatusPage PageMaker::page(Instant now) const {
  StatusPage page{.traffic = traffic_};
  auto entry_of = [&](FileId file) -> ImageStatus& {
    const auto found = std::ranges::find(page.images, file, &ImageStatus::file);
    if (found != page.images.end()) return *found;
    return page.images.emplace_back(file, busy_.contains(file) ? busy_.at(file) : Rates{});
  };
  for (const FileId file : activity_.damaged_files(now)) {
    if (page.images.size() < most_damaged) entry_of(file).has_met_damage = true;
  }
  const auto waits = activity_.long_waits(now);
  page.waiting_images = uint16_t(std::min<size_t>(waits.size(), UINT16_MAX));
  for (const auto& [wait, file] : std::span(waits).first(std::min(waits.size(), most_waiting)))
    entry_of(file).waited_seconds = uint16_t(std::min<int64_t>(wait / 1s, UINT16_MAX));

  std::vector<std::pair<FileId, Rates>> busiest(busy_.begin(), busy_.end());
  std::ranges::sort(busiest, std::greater(), [](auto& one) { return one.second.weight(); });
  for (const auto& [file, traffic] : busiest) {
    if (page.images.size() < images_on_a_page) entry_of(file);
  }
  return page;
}

}  // namespace atsfs
