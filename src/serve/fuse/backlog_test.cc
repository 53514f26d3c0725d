#include "serve/fuse/backlog.h"

#include <gtest/gtest.h>

namespace atsfs::fuse {
namespace {

using Verdict = Backlog::Verdict;

constexpr uint64_t neighbour = 1'000'000;

class BacklogTest : public testing::Test {
 protected:
  Backlog::Entry add(uint64_t file, uint64_t bytes) {
    return backlog_.add({Party::Kind::file, file}, file, bytes);
  }

  // As the daemon does with a request that would wait.
  bool offer(uint64_t file, uint64_t bytes) {
    if (!backlog_.has_room()) backlog_.set_aside([](uint64_t inode) { return inode != neighbour; });
    EXPECT_TRUE(backlog_.has_room());
    const Backlog::Entry entry = add(file, bytes);
    const bool is_welcome = backlog_.judge(entry) == Verdict::welcome;
    is_welcome ? held_.push_back(entry) : backlog_.remove(entry);
    return is_welcome;
  }

  Backlog backlog_{{}};
  std::vector<Backlog::Entry> held_;
};

TEST_F(BacklogTest, WhatWaitsForTheArrayStopsTheReadingAndIsNotRefused) {
  while (backlog_.has_room()) EXPECT_EQ(backlog_.judge(add(1, MiB)), Verdict::welcome);
  backlog_.set_aside([](uint64_t) { return false; });
  EXPECT_FALSE(backlog_.has_room());
}

TEST_F(BacklogTest, OneFlooderGetsWhatAGuestWould) {
  while (offer(1, MiB)) continue;
  EXPECT_EQ(backlog_.bytes(), 131 * MiB);
  EXPECT_TRUE(offer(neighbour, MiB));
}

TEST_F(BacklogTest, SixDeepGuestsWaitWithNoRefusal) {
  for (int count = 0; count < 6 * 128; ++count) ASSERT_TRUE(offer(count % 6, MiB + 11 * KiB));
}

TEST_F(BacklogTest, TheLargestAreRefusedFirst) {
  for (int count = 0; count < 125 * 128; ++count) (void)offer(count % 125, MiB);
  EXPECT_LT(backlog_.bytes(), GiB);
  for (int count = 0; count < 128; ++count) ASSERT_TRUE(offer(125, 11 * KiB));
}

TEST_F(BacklogTest, NoNumberOfFilesTakesTheRoomOrPassesTheBounds) {
  for (uint64_t bytes : {11 * KiB, MiB}) {
    for (int file = 0; file < 40000; ++file) (void)offer(file, bytes);
    EXPECT_LE(backlog_.bytes(), GiB);
    EXPECT_LE(backlog_.requests(), 30000u);
    for (const Backlog::Entry& entry : std::exchange(held_, {})) backlog_.remove(entry);
  }
}

TEST_F(BacklogTest, LaterRequestsOfTheSameFileAreNotSetAside) {
  while (offer(1, MiB)) continue;
  for (const Backlog::Entry& entry : held_) {
    add(1, MiB);
    backlog_.remove(entry);
  }
  EXPECT_FALSE(backlog_.has_room());
}

}  // namespace
}  // namespace atsfs::fuse
