#include "base/footprint.h"

#include <gmock/gmock.h>

#include <thread>

namespace atsfs {
namespace {

using testing::ElementsAre;

struct alignas(64) Lines {
  std::array<std::array<char, 64>, 20> line;
};

uintptr_t address_of(const auto& object) { return reinterpret_cast<uintptr_t>(&object); }

TEST(Footprint, KeepsTheLaterPartOfALongerRequest) {
  const Lines memory{};
  Footprint footprint;
  footprint.record();
  note_use(&memory.line[0], &memory.line[1][5], &memory);
  footprint.record();
  Footprint::note(&memory.line[2][63], 2);
  std::jthread([&] { note_use(&memory.line[3]); }).join();
  Footprint::stop_recording();
  note_use(&memory.line[4]);
  EXPECT_THAT(footprint.places(), ElementsAre(address_of(memory.line[2]) + 1,
                                              address_of(memory.line[1]), address_of(memory) + 7));
}

TEST(Footprint, StopsWhenItIsFullAndMayHoldAnyAddress) {
  Footprint footprint;
  footprint.record();
  const Lines* const nowhere = nullptr;
  for (int calls = 0; calls < 1000; ++calls) note_use(nowhere, nowhere);
  EXPECT_FALSE(Footprint::is_recording());
  EXPECT_EQ(footprint.places().size(), 255);
  footprint.prefetch();
}

}  // namespace
}  // namespace atsfs
