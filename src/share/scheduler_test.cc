#include <fmt/format.h>
#include <gtest/gtest.h>

#include "share/test_fleet.h"

namespace atsfs::test {
namespace {

struct Setting {
  uint32_t hosts;
  Duration latency;
  uint64_t seed;
};

// A large fleet runs no other code, and would take minutes there.
constexpr bool is_sanitized = __has_feature(address_sanitizer) || __has_feature(thread_sanitizer);

// ATSFS_SCHEDULER_SEEDS multiplies the seeds.
std::vector<Setting> settings() {
  const char* more = std::getenv("ATSFS_SCHEDULER_SEEDS");
  const uint64_t seeds = more ? std::stoull(more) : 1;
  std::vector<Setting> all;
  for (const Duration latency : {1ms, 5ms}) {
    for (uint64_t seed = 1; seed <= (is_sanitized ? 1 : 3 * seeds); ++seed)
      all.push_back({12, latency, seed});
    for (uint64_t seed = 1; seed <= (is_sanitized ? 0 : seeds); ++seed)
      all.push_back({120, latency, seed});
  }
  return all;
}

class SchedulerTest : public testing::TestWithParam<Setting> {
 protected:
  void start_quiet_guests(size_t first_host) {
    fleet_.add_quiet_guests(first_host);
    fleet_.world.run_for(2s);
    calm_p99_ms_ = fleet_.measure(1s).p99_ms;
  }

  void flood_from_a_sixth(uint64_t bytes, uint32_t depth, bool writes) {
    for (size_t host = 0; host < sixth_; ++host) {
      for (int disk = 0; disk < 8; ++disk)
        floods_.push_back(&fleet_.hosts[host].add_flood(bytes, depth, writes));
    }
  }

  // This calm has no noise, so its ratios are far stricter than those of real processes.
  void expect_quiet_guests_fast(Duration span, double least_utilisation, double more_ms) {
    const ModelFleet::Figures now = fleet_.measure(span);
    RecordProperty(fmt::format("at_{}ms", fleet_.world.elapsed() / 1ms),
                   fmt::format("p99 {:.1f} ms, calm {:.1f} ms, array {:.0f}%", now.p99_ms,
                               calm_p99_ms_, 100 * now.utilisation));
    EXPECT_LE(now.p99_ms, 2 * calm_p99_ms_ + more_ms);
    EXPECT_GE(now.utilisation, least_utilisation);
    EXPECT_EQ(std::ranges::count(fleet_.quiet, true, &ModelImage::was_ever_held), 0);
  }

  // Takes half a second.
  void record_the_onset() {
    std::string p99s;
    for (int tenth = 0; tenth < 5; ++tenth)
      p99s += fmt::format("{:.1f} ", fleet_.measure(100ms).p99_ms);
    RecordProperty(fmt::format("until_{}ms", fleet_.world.elapsed() / 1ms), p99s);
  }

  std::vector<double> rates_over(Duration span, const std::vector<ModelImage*>& images) {
    for (ModelImage* image : images) image->requests = 0;
    fleet_.world.run_for(span);
    std::vector<double> rates;
    rates.reserve(images.size());
    for (ModelImage* image : images) rates.push_back(double(image->requests) / in_seconds(span));
    return rates;
  }

  double rate_over(Duration span, const std::vector<ModelImage*>& images) {
    const std::vector<double> rates = rates_over(span, images);
    return std::accumulate(rates.begin(), rates.end(), 0.0);
  }

  ModelFleet fleet_{GetParam().seed, GetParam().hosts, GetParam().latency};
  const size_t sixth_ = GetParam().hosts / 6;
  const double capacity_ = 833.0 * GetParam().hosts;
  std::vector<ModelImage*> floods_;
  double calm_p99_ms_ = 0;
};

TEST_P(SchedulerTest, SmallFloodsAreHeldEvenlyAndFillTheArray) {
  start_quiet_guests(sixth_);
  flood_from_a_sixth(4 * KiB, 32, false);
  fleet_.world.run_for(2s);
  expect_quiet_guests_fast(4s, 0.9, 4);
  const auto [least, most] = std::ranges::minmax(rates_over(3s, floods_));
  EXPECT_LE(most, 1.15 * least);
}

TEST_P(SchedulerTest, LargeFloodsLeaveQuietGuestsFast) {
  start_quiet_guests(sixth_);
  flood_from_a_sixth(MiB, 2, true);
  fleet_.world.run_for(2s);
  expect_quiet_guests_fast(6s, 0.7, 7);
}

TEST_P(SchedulerTest, ASmallFloodIsHeldWithinHalfASecond) {
  start_quiet_guests(sixth_);
  flood_from_a_sixth(4 * KiB, 32, false);
  record_the_onset();
  expect_quiet_guests_fast(500ms, 0.5, 4);
}

TEST_P(SchedulerTest, ALargeFloodIsHeldWithinASecond) {
  start_quiet_guests(sixth_);
  flood_from_a_sixth(MiB, 2, true);
  record_the_onset();
  record_the_onset();
  expect_quiet_guests_fast(1s, 0.5, 4);
}

// Neither has been in any slot yet.
TEST_P(SchedulerTest, GuestsThatBeginWithAFloodAreHeardOf) {
  fleet_.world.run_for(8s);
  calm_p99_ms_ = 1.4 * in_seconds(GetParam().latency) * 1e3;
  fleet_.add_quiet_guests(sixth_);
  floods_.push_back(&fleet_.hosts[0].add_flood(4 * KiB, 40 * GetParam().hosts, false));
  record_the_onset();
  record_the_onset();
  expect_quiet_guests_fast(1s, 0.5, 4);
}

TEST_P(SchedulerTest, BackupsOnAllHostsTakeWhatGuestsLeave) {
  start_quiet_guests(0);
  for (ModelHost& host : fleet_.hosts) host.add_backup(8);
  expect_quiet_guests_fast(2s, 0, 3);
  fleet_.world.run_for(12s);
  expect_quiet_guests_fast(2s, 0.6, 3);
}

TEST_P(SchedulerTest, TenantsOnDifferentHostsGetTheirWeights) {
  std::vector<ModelImage*> light, heavy;
  fleet_.world.run_for(2s);
  for (size_t host = 0; host < sixth_; ++host) {
    for (int disk = 0; disk < 8; ++disk)
      light.push_back(&fleet_.hosts[host].add_flood(4 * KiB, 32, false, {7, 1}));
    for (int disk = 0; disk < 3; ++disk)
      heavy.push_back(&fleet_.hosts[sixth_ + host].add_flood(4 * KiB, 64, false, {9, 3}));
  }
  fleet_.world.run_for(6s);
  for (ModelImage* image : light) image->requests = 0;
  const double heavy_rate = rate_over(3s, heavy);
  double light_rate = 0;
  for (ModelImage* image : light) light_rate += double(image->requests) / 3;
  RecordProperty("ratio", fmt::format("{:.3f}", heavy_rate / light_rate));
  EXPECT_NEAR(heavy_rate / light_rate, 3, 0.15);
  EXPECT_GE(heavy_rate + light_rate, 0.9 * capacity_);
}

TEST_P(SchedulerTest, TheShareOfAStalledHostGoesToTheOthers) {
  start_quiet_guests(sixth_);
  flood_from_a_sixth(4 * KiB, 32, false);
  fleet_.world.run_for(3s);
  for (size_t host = 0; host < sixth_ / 2; ++host) fleet_.hosts[host].clock.pause();
  fleet_.world.run_for(4s);
  expect_quiet_guests_fast(1s, 0.9, 4);
  for (size_t host = 0; host < sixth_ / 2; ++host) fleet_.hosts[host].clock.resume();
  fleet_.world.run_for(4s);
  expect_quiet_guests_fast(1s, 0.9, 4);
}

INSTANTIATE_TEST_SUITE_P(Fleets, SchedulerTest, testing::ValuesIn(settings()),
                         [](const auto& each) {
                           return fmt::format("{}_hosts_{}ms_seed_{}", each.param.hosts,
                                              each.param.latency / 1ms, each.param.seed);
                         });

class LongRunTest : public SchedulerTest {};

TEST_P(LongRunTest, SharesStayStableAndEndWithTheFlood) {
  start_quiet_guests(sixth_);
  flood_from_a_sixth(4 * KiB, 32, false);
  fleet_.world.run_for(2s);
  for (int span = 0; span < 6; ++span) expect_quiet_guests_fast(10s, 0.9, 4);
  for (ModelImage* image : floods_) image->is_running = false;
  fleet_.world.run_for(5s);
  for (ModelImage* image : floods_) EXPECT_FALSE(image->brake.is_on());
}

TEST_P(LongRunTest, AQuietFleetAndALoneHostAreLeftAlone) {
  ModelImage& alone = fleet_.hosts[0].add_flood(MiB, 8, false);
  fleet_.world.run_for(8s);
  alone.is_running = false;
  EXPECT_FALSE(alone.was_ever_held);
  fleet_.world.run_for(1s);
  for (ModelHost& host : fleet_.hosts) host.probes = 0;
  start_quiet_guests(0);
  fleet_.array.latency = 20ms;
  fleet_.world.run_for(10s);
  uint64_t probes = 0;
  for (ModelHost& host : fleet_.hosts) probes += host.probes;
  EXPECT_LT(probes, 500u) << "beside 58,000 requests";
}

TEST_P(LongRunTest, AnArrayThatBecomesSlowCostsGuestsLittleMore) {
  start_quiet_guests(sixth_);
  floods_.push_back(&fleet_.hosts[0].add_flood(4 * KiB, 64, false));
  fleet_.world.run_for(3s);
  fleet_.array.latency = 40ms;
  fleet_.world.run_for(8s);
  const double rate = rate_over(60s, floods_), unheld = 64 / 0.0405;
  RecordProperty("part", fmt::format("{:.2f}", rate / unheld));
  EXPECT_GE(rate, 0.75 * unheld);
  fleet_.array.latency = GetParam().latency;
  fleet_.world.run_for(10s);
  expect_quiet_guests_fast(5s, 0.9, 4);
}

TEST_P(LongRunTest, AnotherLunsFloodLeavesOursAPart) {
  start_quiet_guests(sixth_);
  fleet_.add_another_luns_flood(128);
  floods_.push_back(&fleet_.hosts[0].add_flood(4 * KiB, 64, false));
  floods_.push_back(&fleet_.hosts[1].add_flood(4 * KiB, 64, false));
  fleet_.world.run_for(8s);
  const double rate = rate_over(60s, floods_), unheld = (capacity_ - 3740) / 2;
  RecordProperty("part", fmt::format("{:.2f}", rate / unheld));
  EXPECT_GE(rate, unheld / 3);
  EXPECT_EQ(std::ranges::count(fleet_.quiet, true, &ModelImage::was_ever_held), 0);
}

TEST_P(LongRunTest, ChoresYieldToAFloodButNeverStarve) {
  start_quiet_guests(sixth_);
  flood_from_a_sixth(4 * KiB, 32, false);
  for (ModelHost& host : fleet_.hosts) host.add_backup(8);
  fleet_.world.run_for(4s);
  for (ModelHost& host : fleet_.hosts) host.backed_up_bytes = 0;
  expect_quiet_guests_fast(10s, 0.9, 5);
  for (ModelHost& host : fleet_.hosts) EXPECT_GE(host.backed_up_bytes, 5 * MiB);
  EXPECT_GE(rate_over(3s, floods_), 0.5 * capacity_);
}

TEST_P(LongRunTest, ChoresFillAnIdleArray) {
  fleet_.world.run_for(2s);
  fleet_.hosts[0].add_backup(8);
  EXPECT_GE(fleet_.measure(1s).utilisation, 0.65);
  for (ModelHost& host : fleet_.hosts) host.add_backup(8);
  fleet_.world.run_for(1s);
  EXPECT_GE(fleet_.measure(5s).utilisation, 0.85);
}

std::vector<Setting> small_settings() {
  std::vector<Setting> all = settings();
  std::erase_if(all, [](const Setting& each) { return each.hosts > 12; });
  return all;
}

INSTANTIATE_TEST_SUITE_P(Fleets, LongRunTest, testing::ValuesIn(small_settings()),
                         [](const auto& each) {
                           return fmt::format("{}ms_seed_{}", each.param.latency / 1ms,
                                              each.param.seed);
                         });

}  // namespace
}  // namespace atsfs::test
