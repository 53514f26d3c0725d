#include "vhost/ring_state.h"

#include <gtest/gtest.h>

namespace atsfs::vhost {
namespace {

constexpr Ticket ticket{0xFEDC'BA98'7654'3210};

class RingStateTest : public testing::Test {
 protected:
  RingStateTest() {
    MemoryTable table;
    table.count = 1;
    table.regions[0].bytes = 4 * KiB;
    const Descriptor file = make_memory_file("ring", 4 * KiB).value();
    EXPECT_TRUE(memory_.set_table(table, {&file, 1}));
  }
  vring_used& used() { return *reinterpret_cast<vring_used*>(memory_.at_front_end_address(0, 1)); }

  GuestMemory memory_;
  RingSetup setup_{.size = 8};
};

TEST_F(RingStateTest, ATicketReplacesOnlyTheLengthsOfTheTwoOldestAnswers) {
  for (const uint16_t answered : {0, 3, 7, 8, 65535}) {
    used().idx = answered;
    for (uint32_t place = 0; place < setup_.size; ++place) used().ring[place] = {place, 1};
    mark_settled(memory_, setup_, ticket, true);
    EXPECT_EQ(read_mark(memory_, setup_), (RingMark{RingState::settled, ticket, true}));
    EXPECT_EQ(used().flags & VRING_USED_F_NO_NOTIFY, 0);
    for (uint32_t age = 0; age < setup_.size; ++age) {
      const uint32_t place = (answered + age) % setup_.size;
      EXPECT_EQ(used().ring[place].id, place);
      EXPECT_EQ(used().ring[place].len == 1, age >= 2);
    }
  }
}

TEST_F(RingStateTest, AnEarlierStopsTicketIsNotShown) {
  mark_settled(memory_, setup_, ticket, false);
  mark_running(memory_, setup_);
  EXPECT_EQ(read_mark(memory_, setup_), RingMark{RingState::running});
  mark_settled(memory_, setup_, {}, false);
  EXPECT_EQ(read_mark(memory_, setup_), RingMark{RingState::settled});
}

TEST_F(RingStateTest, TheStampOfAnOlderDaemonIsNoTicket) {
  used().ring[0].len = used().ring[1].len = 4097;
  for (const uint16_t stamp : {1, 4096, 8191}) {
    used().flags = uint16_t(RingState::settled) | stamp << 1;
    EXPECT_EQ(read_mark(memory_, setup_), RingMark{RingState::settled});
  }
}

TEST_F(RingStateTest, ARingThatEndsOutsideTheGuestsMemoryIsLeftAlone) {
  setup_.size = 1024;
  mark_settled(memory_, setup_, ticket, false);
  EXPECT_EQ(used().flags, 0);
}

}  // namespace
}  // namespace atsfs::vhost
