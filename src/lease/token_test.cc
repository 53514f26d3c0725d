#include "lease/token.h"

#include <gtest/gtest.h>

namespace atsfs {
namespace {

constexpr Incarnation first_life{{0}, 1}, next_life{{0}, 2}, peer{{1}, 1};
constexpr Lineage unbroken{7, 0}, broken{7, 1};

// The disk as a holder of the writer lease finds it.
Finding written(uint32_t tenure, Incarnation writer, Incarnation life = first_life,
                Lineage lineage = unbroken) {
  return {.lineage = lineage,
          .life = life,
          .is_leased = true,
          .is_writer = true,
          .last_written_in = {tenure},
          .last_writer = writer};
}

Token holder() { return having_seen({.access = Access::exclusive}, written(3, peer)); }

Token reader() {
  Finding disk = written(3, peer);
  disk.is_writer = false;
  return having_seen({.access = Access::shared}, disk);
}

Finding after_a_takeover(uint32_t tenure, Incarnation writer) {
  return written(tenure, writer, next_life, broken);
}

TEST(Token, AFreshHandleQueuesBehindAnyWriter) {
  EXPECT_EQ(having_seen({}, written(9, peer)).stage, Stage::present);
}

TEST(Token, AHandleThatWasLeftIsSupersededForGoodByAWrite) {
  const Token left = having_left(holder(), written(4, first_life));
  EXPECT_EQ(having_seen(left, written(4, first_life)).stage, Stage::present);
  const Token old = having_seen(left, written(5, peer));
  EXPECT_EQ(old.stage, Stage::superseded);
  EXPECT_EQ(having_seen(having_left(old, written(5, peer)), written(5, peer)).stage, old.stage);
}

TEST(Token, AViewWithoutALeaseExcusesNothing) {
  Finding view = written(5, peer);
  view.is_leased = view.is_writer = false;
  const Token left = having_left(holder(), written(4, first_life));
  EXPECT_EQ(having_seen(left, view), left);
}

TEST(Token, ARestartNeedsTheLineageAndNoWritesButItsOwn) {
  auto verdict = [](const Token& token, uint32_t tenure, Incarnation writer) {
    return judge(token, written(tenure, writer, next_life), Occasion::restart);
  };
  EXPECT_EQ(verdict(holder(), 3, peer), Verdict::go_on);
  EXPECT_EQ(verdict(holder(), 6, first_life), Verdict::go_on);
  EXPECT_EQ(verdict(holder(), 5, peer), Verdict::written);
  EXPECT_EQ(verdict(holder(), 5, next_life), Verdict::written);
  EXPECT_EQ(verdict(reader(), 3, peer), Verdict::go_on);
  EXPECT_EQ(verdict(reader(), 4, first_life), Verdict::written);
  EXPECT_EQ(judge(holder(), after_a_takeover(3, peer), Occasion::restart), Verdict::taken_over);
  Token fenced = holder();
  fenced.was_fenced = true;
  EXPECT_EQ(verdict(fenced, 3, peer), Verdict::taken_over);
}

TEST(Token, AGuestThatHandedOverComesBackAfterATakeover) {
  Token source = having_left(holder(), written(4, first_life));
  source.access = Access::none;
  source.has_run = source.has_handed_over = true;
  Finding untouched = after_a_takeover(4, first_life), clone = untouched;
  untouched.rival = {{99}, {5}};
  ++clone.lineage.history;
  EXPECT_EQ(judge(source, untouched, Occasion::comeback), Verdict::go_on);
  EXPECT_EQ(judge(source, clone, Occasion::comeback), Verdict::writes_lost);
}

TEST(Token, AResumeNeedsEverythingToBeAsItWas) {
  for (const Token& token : {holder(), reader()}) {
    const Finding untouched = after_a_takeover(3, peer);
    EXPECT_EQ(judge(token, untouched, Occasion::resume), Verdict::go_on);
    EXPECT_EQ(judge(token, after_a_takeover(5, next_life), Occasion::resume), Verdict::written);

    Finding held = untouched, lost = untouched, clone = untouched;
    held.rival = {{99}, {5}};
    lost.may_have_lost_writes = true;
    ++clone.lineage.history;
    EXPECT_EQ(judge(token, held, Occasion::resume), Verdict::held_by_rival);
    EXPECT_EQ(judge(token, lost, Occasion::resume), Verdict::writes_lost);
    EXPECT_EQ(judge(token, clone, Occasion::resume), Verdict::writes_lost);

    Token locked = token;
    locked.has_lock = true;
    EXPECT_EQ(judge(locked, untouched, Occasion::resume), Verdict::lock_ended);
  }
}

TEST(Token, AnotherHostsReaderTakesOnlyAFileThatTheGuestWrites) {
  Finding shared = after_a_takeover(3, peer);
  shared.sharing = {{9}, 1};
  EXPECT_EQ(judge(holder(), shared, Occasion::resume), Verdict::shared_by_rival);
  EXPECT_TRUE(is_taken(holder(), shared));
  Token read_only_export = reader();
  read_only_export.has_run = true;
  EXPECT_EQ(judge(read_only_export, shared, Occasion::resume), Verdict::go_on);

  Token source = having_left(holder(), written(3, peer));
  source.access = Access::none;
  source.has_run = true;
  EXPECT_EQ(judge(source, shared, Occasion::resume), Verdict::shared_by_rival);
  EXPECT_FALSE(is_taken(source, shared));
}

TEST(Token, AGuestThatWasRefusedADiskIsNotResumed) {
  Token source = having_seen(having_left(holder(), written(4, first_life)), written(5, peer));
  source.has_run = true;
  EXPECT_EQ(judge(source, after_a_takeover(5, peer), Occasion::resume), Verdict::written);
}

TEST(Token, SurvivesSavingAndRefusesWhatItDoesNotKnow) {
  Token token = holder();
  token.file = {{5}, 6};
  token.rival = {{1}, {2}};
  token.guest = {.credential = Credential::of({8}), .drawn = {9}, .links = {{{1}, {2}}}};
  SavedToken saved = save(token);
  EXPECT_EQ(load_token(saved), token);
  saved.back() = 1;
  EXPECT_EQ(load_token(saved), std::nullopt);
}

}  // namespace
}  // namespace atsfs
