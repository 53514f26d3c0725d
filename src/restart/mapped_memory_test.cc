#include "restart/mapped_memory.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "base/units.h"

namespace atsfs {
namespace {

TEST(MappedMemory, KeepsAllThatAVersionWithALargerOneLeft) {
  const std::filesystem::path path = testing::TempDir() + fmt::format("unflushed-{}", getpid());
  MappedMemory::open(path, 2 * MiB).value()->bytes().back() = 7;
  const auto memory = MappedMemory::open(path, MiB).value();
  std::filesystem::remove(path);
  EXPECT_EQ(memory->bytes().size(), 2 * MiB);
  EXPECT_EQ(memory->bytes().back(), 7);
}

}  // namespace
}  // namespace atsfs
