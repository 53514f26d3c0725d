#include "base/buffers.h"

#include <gmock/gmock.h>

namespace atsfs {
namespace {

using testing::ElementsAre;

TEST(Buffers, ASliceSpansPieces) {
  Bytes first{1, 2, 3}, second{4, 5, 6};
  std::array pieces{as_iovec(first), as_iovec({}), as_iovec(second)};
  Bytes middle(3);
  gather(slice(pieces, 2, 3), middle);
  EXPECT_THAT(middle, ElementsAre(3, 4, 5));

  scatter(middle, slice(pieces, 1, 3));
  fill_with_zeros(slice(pieces, 5, 1));
  EXPECT_THAT(first, ElementsAre(1, 3, 4));
  EXPECT_THAT(second, ElementsAre(5, 5, 0));
}

TEST(Buffers, OnlyZerosAreAllZeros) {
  EXPECT_TRUE(is_all_zeros({}));
  EXPECT_TRUE(is_all_zeros(Bytes(9)));
  EXPECT_FALSE(is_all_zeros(Bytes{0, 0, 1}));
  EXPECT_FALSE(is_all_zeros(Bytes{7, 7, 7}));
}

}  // namespace
}  // namespace atsfs
