#include "vhost/early_bell.h"

#include <gtest/gtest.h>

namespace atsfs::vhost {
namespace {

constexpr uint32_t chances = 100 * EarlyBell::chances_for_each_trial;

uint32_t count_rings(EarlyBell& bell, auto follow_up) {
  uint32_t rings = 0;
  for (uint32_t chance = 0; chance < chances; ++chance) {
    if (!bell.is_worth_ringing()) continue;
    bell.note_rung(true);
    follow_up(++rings);
  }
  return rings;
}

TEST(EarlyBell, RingsOnlyWhileThatHelps) {
  EarlyBell bell;
  EXPECT_GT(count_rings(bell, [&](uint32_t) { bell.note_work(false); }), chances * 0.97);
  EXPECT_EQ(count_rings(bell, [&](uint32_t ring) { bell.note_work(ring % 4 == 0); }), chances);
  EXPECT_LE(count_rings(bell, [&](uint32_t) { bell.note_work(true); }), 100 + 16);
}

TEST(EarlyBell, KicksThatBringNothingWakeFew) {
  EarlyBell bell;
  count_rings(bell, [&](uint32_t) { bell.note_work(false); });
  EXPECT_LE(count_rings(bell, [](uint32_t) {}), 100 + 16);
}

}  // namespace
}  // namespace atsfs::vhost
