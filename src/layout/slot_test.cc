#include "layout/slot.h"

#include <gtest/gtest.h>

namespace atsfs {
namespace {

TEST(Slot, TheFullestOfTheFirstReleaseIsReadAndCanBeWrittenAgain) {
  SlotRecord old{.state = SlotState::live, .number = 7};
  old.name.assign(max_host_name_bytes, 'h');
  old.bulletin.wanted.resize(max_wanted_regions);
  old.bulletin.handed_off = 5;
  // The later fields are all zeros, so that release wrote the same as far as the sector goes.
  std::array<uint8_t, 2 * sector_bytes> bytes{};
  Encoder{bytes}(old);

  SlotRecord slot;
  Decoder decoder(std::span(bytes).first(sector_bytes - envelope_bytes));
  decoder(slot);
  EXPECT_TRUE(decoder.fits());
  EXPECT_EQ(slot.name, old.name);
  EXPECT_EQ(slot.bulletin.handed_off, old.bulletin.handed_off);
  EXPECT_TRUE(fits_in_sector(slot));
}

}  // namespace
}  // namespace atsfs
