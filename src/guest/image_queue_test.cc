#include "guest/image_queue.h"

#include <gtest/gtest.h>

#include "base/virtual_time.h"

namespace atsfs {
namespace {

using Lane = ImageQueue::Lane;

// How many small requests start before the lane is full.
Task<size_t> fill(Runtime& runtime, uint64_t others_memory, bool in_batches) {
  Limiter limiter;
  Lane lane(runtime, limiter, others_memory);
  std::vector<Lane::Running> running;
  while (lane.may_start({})) {
    const auto turn = co_await lane.take_turn();
    for (uint32_t left = in_batches ? lane.room_for_small_requests() : 1; left > 0; --left) {
      EXPECT_FALSE(lane.is_turn_over());
      running.push_back(lane.note_start(4 * KiB, 4 * KiB));
    }
    if (lane.is_turn_over()) co_await lane.renew_turn();
  }
  for (const Lane::Running request : running) lane.note_end(request);
  co_return running.size();
}

TEST(Lane, BatchesTakeNoMoreThanSingleRequestsWould) {
  VirtualTime world;
  for (const uint64_t others_memory : {0 * MiB, 16 * MiB}) {
    EXPECT_EQ(world.run(fill(world, others_memory, true)),
              world.run(fill(world, others_memory, false)));
  }
}

}  // namespace
}  // namespace atsfs
