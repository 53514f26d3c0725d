#include "guest/activity.h"

#include <gtest/gtest.h>

namespace atsfs {
namespace {

TEST(LatencyHistogram, ABoundBelongsToItsOwnBucket) {
  for (size_t bucket = 0; bucket < LatencyHistogram::bounded_buckets; ++bucket) {
    LatencyHistogram histogram;
    histogram.add(LatencyHistogram::upper_bound(bucket));
    histogram.add(LatencyHistogram::upper_bound(bucket) + 1ns);
    EXPECT_EQ(histogram.counts[bucket], 1u);
    EXPECT_EQ(histogram.counts[bucket + 1], 1u);
  }
}

TEST(LatencyHistogram, TakesAnyTime) {
  LatencyHistogram histogram;
  histogram.add(0s);
  histogram.add(Duration::max());
  EXPECT_EQ(histogram.counts.front(), 1u);
  EXPECT_EQ(histogram.counts.back(), 1u);
}

TEST(Activity, TotalsOutliveAnImage) {
  Activity activity;
  {
    auto meter = activity.meter({{7}});
    EXPECT_EQ(meter, activity.meter({{7}}));
    meter->record(Operation::write, 4096, 1ms, true);
    meter->record(Operation::write, 4096, 1ms, false);
  }
  const Tally writes = activity.totals().tallies[size_t(Operation::write)];
  EXPECT_TRUE(activity.meters().empty());
  EXPECT_EQ(std::tuple(writes.requests, writes.failures, writes.bytes), std::tuple(2, 1, 4096));
}

}  // namespace
}  // namespace atsfs
