#include "guest/image_queue.h"

#include <gtest/gtest.h>

#include "base/virtual_time.h"

namespace atsfs {
namespace {

using Lane = ImageQueue::Lane;

// For a guest with so many small requests running, beside another on its thread.
Task<bool> is_a_crowd(Runtime& runtime, int depth, int others_depth) {
  Limiter limiter;
  uint64_t memory = 0;
  Lane own(runtime, limiter, memory), other(runtime, limiter, memory);
  std::vector<std::pair<Lane*, Lane::Running>> running;
  for (int request = 0; request < depth + others_depth; ++request) {
    Lane& lane = request < depth ? own : other;
    const auto turn = co_await lane.take_turn();
    running.emplace_back(&lane, lane.note_start(4 * KiB, 4 * KiB));
  }
  const bool found = own.is_in_a_crowd();
  for (auto [lane, request] : running) lane->note_end(request);
  co_return found;
}

TEST(Lane, ACrowdNeedsAnotherBusyGuest) {
  VirtualTime world;
  EXPECT_TRUE(world.run(is_a_crowd(world, 32, 32)));
  EXPECT_FALSE(world.run(is_a_crowd(world, 16, 16)));
  EXPECT_FALSE(world.run(is_a_crowd(world, 128, 0)));
  EXPECT_FALSE(world.run(is_a_crowd(world, 128, 4)));
}

}  // namespace
}  // namespace atsfs
