#include "share/fleet.h"

#include <gtest/gtest.h>

namespace atsfs {
namespace {

double part_beside(std::vector<double> parts) {
  FleetDemand fleet;
  for (const double part : parts) fleet.add({.limits = {{7, uint16_t(part * whole_limit), 0}}});
  EXPECT_EQ(fleet.part_of_limit(7, &LimitUse::bytes), 1);
  EXPECT_EQ(fleet.part_of_limit(8, &LimitUse::requests), 1);
  return fleet.part_of_limit(7, &LimitUse::requests);
}

TEST(FleetDemand, HostsThatWantMoreOfALimitDivideWhatTheOthersLeave) {
  EXPECT_NEAR(part_beside({}), 1, 0.001);
  EXPECT_NEAR(part_beside({0.1}), 0.9, 0.001);
  EXPECT_NEAR(part_beside({0.9}), 0.5, 0.001);
  EXPECT_NEAR(part_beside({1, 0.1, 1, 0.15}), 0.25, 0.001);
}

}  // namespace
}  // namespace atsfs
