#include "base/units.h"

#include <gtest/gtest.h>

namespace atsfs {
namespace {

TEST(Units, SizesAreBinary) {
  EXPECT_EQ(parse_size("4096").value(), 4096u);
  EXPECT_EQ(parse_size("200T").value(), 200 * TiB);
  EXPECT_EQ(parse_size("1.5GiB").value(), 1536 * MiB);
  EXPECT_EQ(format_size(1536 * MiB), "1.5 GiB");
  for (const char* bad : {"", "T", "-1", "12X", "nan", "99999999P"}) EXPECT_FALSE(parse_size(bad));
}

TEST(Units, TimesNeedAUnit) {
  EXPECT_EQ(parse_duration("200us").value(), 200us);
  EXPECT_EQ(parse_duration("1.5m").value(), 90s);
  EXPECT_EQ(format_duration(90s), "90 s");
  for (const char* bad : {"", "15", "-1s", "1d"}) EXPECT_FALSE(parse_duration(bad));
}

}  // namespace
}  // namespace atsfs
