#include "daemon/diagnoser.h"

#include <gtest/gtest.h>

namespace atsfs {
namespace {

class SlowCommands : public testing::Test {
 protected:
  static constexpr FileId image{{1}, 1};

  // Five seconds in which each of a hundred reads takes 40 ms.
  void pass_a_period(Duration in_run_queue, int64_t time_slices) {
    constexpr int reads = 100;
    constexpr size_t bucket_of_40_ms = 9;
    for (int read = 0; read < reads; ++read) meter_->record(Operation::read, 4 * KiB, 40ms, true);
    path_.counts.small_by_time[bucket_of_40_ms] += reads;
    path_.counts.small_nanoseconds += Duration(reads * 40ms).count();
    counts_.waited += in_run_queue;
    counts_.time_slices += time_slices;
    now_ += 5s;
    diagnoser_.sample(now_, {path_}, {{image.index, reads * 40ms}}, counts_);
  }

  Duration slow_array() const { return diagnoser_.slow_array(); }
  Diagnosis diagnosis() const { return diagnoser_.diagnose(image, now_); }

 private:
  Activity activity_;
  std::shared_ptr<Activity::Meter> meter_ = activity_.meter(image);
  Instant now_{};
  PathState path_;
  RunQueueCounts counts_;
  Diagnoser diagnoser_{activity_, now_};
};

TEST_F(SlowCommands, AreTheArraysAfterTwoPeriods) {
  pass_a_period(10ms, 200);
  EXPECT_EQ(slow_array(), 0s);
  pass_a_period(10ms, 200);
  EXPECT_EQ(slow_array(), 40ms);
  EXPECT_EQ(diagnosis().array_microseconds, 40'000);
}

TEST_F(SlowCommands, AreTheHostsWhileItWaitsLongForAProcessor) {
  pass_a_period(3s, 200);
  pass_a_period(3s, 200);
  EXPECT_EQ(slow_array(), 0s);
  EXPECT_GT(diagnosis().own_microseconds, diagnosis().array_microseconds);
}

TEST_F(SlowCommands, AreStillTheArraysOnABusyHostWhoseWaitsAreShort) {
  pass_a_period(3s, 20'000);
  pass_a_period(3s, 20'000);
  EXPECT_EQ(slow_array(), 40ms);
}

}  // namespace
}  // namespace atsfs
