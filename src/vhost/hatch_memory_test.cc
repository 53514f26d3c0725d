#include "vhost/hatch_memory.h"

#include <gtest/gtest.h>
#include <sys/stat.h>

namespace atsfs::vhost {
namespace {

uint64_t bytes_of(const HatchMemory& memory) {
  struct stat status{};
  EXPECT_EQ(fstat(memory.file().copy_of_descriptor()->number(), &status), 0);
  return status.st_blocks * 512;
}

void use_at_once(HatchMemory& memory, size_t pieces) {
  std::vector<uint32_t> pages;
  while (pages.size() < pieces) pages.push_back(memory.take(MiB).value());
  for (const uint32_t page : pages) memory.give_back(page, MiB);
}

TEST(HatchMemory, ThePagesOfAPieceExistBeforeTheProxyHearsOfIt) {
  const auto memory = HatchMemory::create(0).value();
  const uint64_t at_first = bytes_of(*memory);
  const uint32_t first = memory->take(MiB).value(), second = memory->take(512).value();
  EXPECT_EQ(bytes_of(*memory) - at_first, MiB + hatch_page_bytes);
  EXPECT_GE(second, first + MiB / hatch_page_bytes);
}

TEST(HatchMemory, AllArenasShareOneBoundOnTheirIdlePages) {
  const auto one = HatchMemory::create(4 * MiB).value();
  const auto other = HatchMemory::create(4 * MiB).value();
  const uint64_t at_first = bytes_of(*one) + bytes_of(*other);
  use_at_once(*one, 3);
  use_at_once(*other, 3);
  EXPECT_EQ(bytes_of(*one) + bytes_of(*other) - at_first, 4 * MiB);
}

TEST(HatchMemory, ATrimFreesWhatNobodyHasNeededSinceTheLast) {
  const auto memory = HatchMemory::create(8 * MiB).value();
  const uint64_t at_first = bytes_of(*memory);
  use_at_once(*memory, 5);
  memory->trim();
  EXPECT_EQ(bytes_of(*memory) - at_first, 5 * MiB);
  use_at_once(*memory, 2);
  memory->trim();
  EXPECT_EQ(bytes_of(*memory) - at_first, 2 * MiB);
  memory->trim();
  EXPECT_EQ(bytes_of(*memory), at_first);
  EXPECT_FALSE(memory->has_idle_pages());
}

}  // namespace
}  // namespace atsfs::vhost
