#include "restart/mapped_memory.h"

#include <gtest/gtest.h>
#include <unistd.h>

namespace atsfs {
namespace {

TEST(MappedMemory, SurvivesAKillBetweenItsTwoCountsButNotAMissedChange) {
  const std::filesystem::path path = testing::TempDir() + fmt::format("unflushed-{}", getpid());
  const auto witness = std::make_shared<uint64_t>(1000);
  auto next_daemon = [&] { return MappedMemory::open(path, {witness}).value(); };
  next_daemon()->bytes().front() = 7;
  --*witness;
  EXPECT_EQ(next_daemon()->bytes().front(), 7);
  ++*witness;
  EXPECT_EQ(next_daemon()->bytes().front(), 0);
  std::filesystem::remove(path);
}

}  // namespace
}  // namespace atsfs
