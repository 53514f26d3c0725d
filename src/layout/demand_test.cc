#include "layout/demand.h"

#include <gtest/gtest.h>

#include "layout/slot.h"

namespace atsfs {
namespace {

Demand fullest_demand() {
  return {1,
          true,
          2,
          Fixed::of(0.5),
          Fixed::of(3),
          Fixed::of(1e-9),
          std::vector<BusyTenant>(max_tenants_in_a_demand, {4, 5}),
          std::vector<LimitUse>(max_tenants_in_a_demand, {6, 7, whole_limit}),
          UINT16_MAX};
}

TEST(Demand, TheFullestLeavesTheFullestSlotRoomForSixteenRegions) {
  SlotRecord slot{.name = std::string(max_host_name_bytes, 'n'),
                  .bulletin = {.wanted = std::vector<RegionIndex>(16),
                               .advice = encode_demand(fullest_demand())},
                  .version = std::string(max_version_bytes, 'v')};
  EXPECT_EQ(decode_demand(slot.bulletin.advice), fullest_demand());
  slot.bulletin.advice.resize(max_advice_bytes);
  EXPECT_TRUE(fits_in_sector(slot));
}

TEST(Demand, LaterFieldsAreIgnoredAndNonsenseIsNoDemand) {
  std::vector<uint8_t> advice = encode_demand(fullest_demand());
  advice.resize(2 * max_advice_bytes, 0xEE);
  EXPECT_EQ(decode_demand(advice), fullest_demand());
  EXPECT_EQ(decode_demand(std::vector<uint8_t>(max_advice_bytes, 0xEE)), Demand{});
  EXPECT_EQ(decode_demand({}), Demand{});
}

}  // namespace
}  // namespace atsfs
