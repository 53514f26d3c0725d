#include "fuse/backlog.h"

#include <gtest/gtest.h>

namespace atsfs::fuse {
namespace {

constexpr uint64_t neighbour = 1'000'000, bound = 8 * GiB, small = 11 * KiB, large = MiB + small;

class BacklogTest : public testing::Test {
 protected:
  BacklogTest() { backlog_.set_bound(bound); }

  Backlog::Entry add(uint64_t file, uint64_t bytes) {
    return backlog_.add({Party::Kind::file, file}, file, bytes);
  }

  // As the daemon does with a request that would wait.
  bool offer(Party party, uint64_t inode, uint64_t bytes) {
    if (!backlog_.has_room()) backlog_.set_aside([](uint64_t file) { return file != neighbour; });
    EXPECT_TRUE(backlog_.has_room());
    const Backlog::Entry entry = backlog_.add(party, inode, bytes);
    const bool is_welcome = !backlog_.is_over_its_share(party);
    is_welcome ? held_.push_back(entry) : backlog_.remove(entry);
    return is_welcome;
  }
  bool offer(uint64_t file, uint64_t bytes) {
    return offer({Party::Kind::file, file}, file, bytes);
  }

  Backlog backlog_;
  std::vector<Backlog::Entry> held_;
};

TEST_F(BacklogTest, WhatWaitsForTheArrayStopsTheReadingAndIsNotRefused) {
  while (backlog_.has_room()) EXPECT_FALSE(backlog_.is_over_its_share(add(1, MiB).party));
  backlog_.set_aside([](uint64_t) { return false; });
  EXPECT_FALSE(backlog_.has_room());
}

TEST_F(BacklogTest, NobodyIsRefusedWithinTheBound) {
  while (offer(1, MiB)) continue;
  EXPECT_EQ(backlog_.bytes(), bound);
  EXPECT_TRUE(offer(neighbour, MiB));
}

TEST_F(BacklogTest, AHostOfGuestsWaitsWithFullQueues) {
  for (int count = 0; count < 125 * 256; ++count) {
    ASSERT_TRUE(offer(count % 125, count % 125 < 25 ? large : small));
  }
}

TEST_F(BacklogTest, TheLargestAreRefusedFirst) {
  for (int count = 0; count < 125 * 256; ++count) (void)offer(count % 125, large);
  EXPECT_FALSE(offer(0, large));
  for (int count = 0; count < 256; ++count) ASSERT_TRUE(offer(125, small));
}

TEST_F(BacklogTest, NoNumberOfFilesTakesTheRoomOrPassesTheReserve) {
  for (uint64_t bytes : {small, large}) {
    for (int file = 0; file < 70000; ++file) (void)offer(file, bytes);
    EXPECT_LE(backlog_.bytes(), 9 * GiB);
    EXPECT_LE(backlog_.requests(), 63000u);
    EXPECT_TRUE(offer({Party::Kind::user, 0}, Backlog::no_file, small));
    for (const Backlog::Entry& entry : std::exchange(held_, {})) backlog_.remove(entry);
  }
}

TEST_F(BacklogTest, CallsThatAreNoReadOrWriteStopNoGuest) {
  while (offer({Party::Kind::user, 1000}, Backlog::no_file, small)) continue;
  EXPECT_EQ(backlog_.requests(), Backlog::bound_on_requests);
  EXPECT_TRUE(offer(neighbour, large));
}

TEST_F(BacklogTest, LaterRequestsOfTheSameFileAreNotSetAside) {
  for (int count = 0; count < 200; ++count) ASSERT_TRUE(offer(1, MiB));
  for (const Backlog::Entry& entry : held_) {
    add(1, MiB);
    backlog_.remove(entry);
  }
  EXPECT_FALSE(backlog_.has_room());
}

}  // namespace
}  // namespace atsfs::fuse
