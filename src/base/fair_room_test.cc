#include "base/fair_room.h"

#include <gmock/gmock.h>

#include "base/task_group.h"
#include "base/virtual_time.h"

namespace atsfs {
namespace {

struct Visits {
  Task<> visit(uint64_t party, uint64_t amount, Duration stay) {
    const FairRoom::Place place = co_await room.enter(party, amount);
    entries[party].push_back(runtime.now() - start);
    most = std::max(most, inside += amount);
    co_await runtime.sleep(stay);
    inside -= amount;
  }
  void add(int count, uint64_t party, uint64_t amount, Duration stay) {
    while (count-- > 0) group.spawn(visit(party, amount, stay));
  }
  void finish() { EXPECT_TRUE(runtime.run(group.join())); }

  VirtualTime runtime;
  const Instant start = runtime.now();
  FairRoom room{runtime, 16, 2};
  TaskGroup group{runtime};
  std::map<uint64_t, std::vector<Duration>> entries;
  uint64_t inside = 0, most = 0;
};

TEST(FairRoom, ALineThatIsStuckStopsNoOther) {
  Visits visits;
  visits.add(100, 1, 1, 100s);
  visits.add(3, 2, 2, 1s);
  visits.finish();
  EXPECT_THAT(visits.entries[2], testing::ElementsAre(0s, 1s, 2s));
  EXPECT_EQ(visits.most, 16u);
}

TEST(FairRoom, TwoFloodsGetHalfEach) {
  Visits visits;
  visits.add(1000, 1, 1, 1s);
  visits.add(70, 2, 1, 1s);
  visits.finish();
  EXPECT_LE(visits.entries[2].back(), 11s);
  EXPECT_LE(visits.most, 16u);
}

TEST(FairRoom, SmallRequestsDoNotStarveALargeOne) {
  Visits visits;
  for (uint64_t party = 1; party <= 8; ++party) visits.add(100, party, 1, 1s);
  visits.add(1, 9, 12, 1s);
  visits.finish();
  EXPECT_LE(visits.entries[9].at(0), 2s);
}

}  // namespace
}  // namespace atsfs
