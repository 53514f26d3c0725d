#include "restart/mapped_memory.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "base/units.h"

namespace atsfs {
namespace {

TEST(MappedMemory, KeepsAllThatAVersionWithALargerOneLeft) {
  const std::filesystem::path path = testing::TempDir() + fmt::format("unflushed-{}", getpid());
  const auto witness = std::make_shared<uint64_t>(1000);
  MappedMemory::open(path, 2 * MiB, {witness}).value()->bytes().back() = 7;
  const auto memory = MappedMemory::open(path, MiB, {witness}).value();
  std::filesystem::remove(path);
  EXPECT_EQ(memory->bytes().size(), 2 * MiB);
  EXPECT_EQ(memory->bytes().back(), 7);
}

TEST(MappedMemory, SurvivesAKillBetweenItsTwoCountsButNotAMissedChange) {
  const std::filesystem::path path = testing::TempDir() + fmt::format("unflushed-{}", getpid());
  const auto witness = std::make_shared<uint64_t>(1000);
  auto next_daemon = [&] { return MappedMemory::open(path, MiB, {witness}).value(); };
  next_daemon()->bytes().front() = 7;
  --*witness;
  EXPECT_EQ(next_daemon()->bytes().front(), 7);
  ++*witness;
  EXPECT_EQ(next_daemon()->bytes().front(), 0);
  std::filesystem::remove(path);
}

}  // namespace
}  // namespace atsfs
