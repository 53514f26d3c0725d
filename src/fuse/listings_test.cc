#include "fuse/listings.h"

#include <gtest/gtest.h>

#include "base/virtual_time.h"

namespace atsfs::fuse {
namespace {

Listings::Listing directory_of(off_t names) {
  Listings::Listing listing;
  for (off_t position = 1; position <= names; ++position) {
    listing[position].name = std::string(200, 'n');
  }
  return listing;
}

TEST(Listings, ALargeDirectoryIsPassedOverInParts) {
  VirtualTime runtime;
  Listings listings(runtime);
  constexpr off_t names = 20000;
  off_t position = 0;
  int parts = 0;
  for (;; ++position) {
    if (!listings.find(1, position)) listings.keep(1, 0, position, directory_of(names)), ++parts;
    const Listings::Listing& part = *listings.find(1, position);
    const auto next = part.upper_bound(position);
    if (next == part.end()) break;
    ASSERT_EQ(next->first, position + 1);
  }
  EXPECT_EQ(position, names);
  EXPECT_EQ(parts, 7);
}

TEST(Listings, AHoarderLosesOnlyItsOwn) {
  VirtualTime runtime;
  Listings listings(runtime);
  listings.keep(1, 0, 0, directory_of(100));
  for (uint64_t handle = 2; handle < 1000; ++handle) listings.keep(handle, 7, 0, directory_of(100));
  EXPECT_TRUE(listings.find(1, 0));
  EXPECT_FALSE(listings.find(2, 0));
  EXPECT_TRUE(listings.find(999, 0));
}

}  // namespace
}  // namespace atsfs::fuse
