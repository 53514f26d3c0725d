#include "serve/fuse/backlog.h"

#include <gtest/gtest.h>

namespace atsfs::fuse {
namespace {

constexpr Party flooder{Party::Kind::file, 1};

class BacklogTest : public testing::Test {
 protected:
  BacklogTest() {
    while (backlog_.has_room()) backlog_.add(flooder, MiB);
  }

  void wait(Duration time, bool heart_beats, bool has_data_at_array) {
    for (const Instant end = now_ + time; now_ < end && !backlog_.has_room(); now_ += 100ms) {
      if (heart_beats) last_heartbeat_ = now_;
      backlog_.note_standstill(now_, last_heartbeat_, has_data_at_array);
    }
  }

  Backlog backlog_{{}};
  Instant now_, last_heartbeat_;
};

TEST_F(BacklogTest, AStallAndItsEndRefuseNobody) {
  wait(90s, false, false);
  wait(500ms, true, false);
  wait(90s, true, true);  // as behind a path that has hung
  EXPECT_FALSE(backlog_.has_room());
  EXPECT_FALSE(backlog_.refuses(flooder));
}

TEST_F(BacklogTest, AFloodThatWaitsForSomethingElseIsPassedBy) {
  wait(2s, true, false);
  EXPECT_TRUE(backlog_.has_room());
  EXPECT_TRUE(backlog_.refuses(flooder));
  const Party neighbour{Party::Kind::file, 2};
  backlog_.add(neighbour, MiB);
  EXPECT_FALSE(backlog_.refuses(neighbour));
  backlog_.remove(flooder, MiB);
  EXPECT_FALSE(backlog_.refuses(flooder));
}

}  // namespace
}  // namespace atsfs::fuse
