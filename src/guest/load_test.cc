#include "guest/load.h"

#include <gtest/gtest.h>

namespace atsfs {
namespace {

TEST(Ration, AModestGuestNeverWaits) {
  Ration ration;
  for (Instant now(1h); now < Instant(1h + 1s); now += 1ms) {
    for (int request = 0; request < 32; ++request) ASSERT_EQ(ration.book(now, 10us), 0s);
  }
}

TEST(Ration, AFloodIsSpacedOutHoweverLongItHasRested) {
  Ration ration;
  for (const Instant now : {Instant(1h), Instant(2h)}) {
    for (int request = 0; request < 3; ++request) EXPECT_EQ(ration.book(now, 250us), 0s);
    for (int request = 1; request < 99; ++request)
      EXPECT_EQ(ration.book(now, 250us), request * 250us);
  }
}

}  // namespace
}  // namespace atsfs
