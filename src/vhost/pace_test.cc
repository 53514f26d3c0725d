#include "vhost/pace.h"

#include <gtest/gtest.h>

namespace atsfs::vhost {
namespace {

Duration look_in_vain(Pace& pace) {
  Duration spent{};
  if (pace.is_worth_looking()) {
    for (; pace.may_look_again() && spent < 1s; spent += 1us) pace.note_look(1us);
  }
  pace.note_sleep();
  return spent;
}

TEST(Pace, NeverLooksForAGuestThatSendsOneRequestAtATime) {
  Pace pace;
  for (int request = 0; request < 100; ++request) {
    pace.note_answer();
    EXPECT_EQ(look_in_vain(pace), 0s);
  }
}

TEST(Pace, ACrowdBringsLargeBatchesAndShortLooksForAWhile) {
  Pace pace;
  pace.note_crowd();
  for (int answer = 0; answer < 32; ++answer) pace.note_answer();
  EXPECT_EQ(pace.next_batch(), 32);
  EXPECT_EQ(pace.answers_for_an_interrupt(), 32);
  EXPECT_EQ(look_in_vain(pace), 32us);
  for (int answer = 0; answer < 256; ++answer) pace.note_answer();
  EXPECT_EQ(pace.next_batch(), 1);
  EXPECT_EQ(pace.answers_for_an_interrupt(), 1);
}

TEST(Pace, LooksBrieflyAfterAnyNumberOfAnswersAndThenSleeps) {
  Pace pace;
  for (int answer = 0; answer < 100'000; ++answer) pace.note_answer();
  EXPECT_EQ(look_in_vain(pace), 200us);
  EXPECT_EQ(look_in_vain(pace), 0s);
}

TEST(Pace, BatchesGrowToABoundAndStartAgainAtAnEmptyRing) {
  Pace pace;
  for (uint32_t size : {1, 2, 2, 2, 2, 2, 2, 2, 3}) EXPECT_EQ(pace.next_batch(), size);
  for (int batch = 0; batch < 100; ++batch) EXPECT_LE(pace.next_batch(), 8u);
  EXPECT_EQ(pace.next_batch(), 8u);
  pace.note_empty_ring();
  EXPECT_EQ(pace.next_batch(), 1u);
}

}  // namespace
}  // namespace atsfs::vhost
