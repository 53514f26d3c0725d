// Reservations and aborts: what stops a late write, and what does not.
#include <gtest/gtest.h>

#include "san/model/test_rig.h"

namespace atsfs::san::rig {
namespace {

class HeldWrite : public testing::TestWithParam<Effect> {
 protected:
  void SetUp() override {
    bench.array.inject({GetParam(), {"a"}, 90s, 1});
    pending = bench.a.send(write(5, 1));
  }
  int content_after_the_stall() {
    bench.time.run_for(89s - bench.time.elapsed());
    EXPECT_EQ(bench.content(5), 0);
    bench.time.run_for(2s);
    return bench.content(5);
  }

  Bench bench;
  Pending pending;
};

TEST_P(HeldWrite, LandsThoughItsSenderHasDied) {
  bench.a.die();
  EXPECT_FALSE(bench.a.wait(pending).delivered);
  EXPECT_EQ(content_after_the_stall(), 1);
}

TEST(LateLogin, AnswersBeforeTheOldWriteLandsAndHoldsTheNextRead) {
  for (LoginWait wait : {LoginWait::commands, LoginWait::medium_access}) {
    Bench bench({.login_wait = wait, .old_session_lingers = 1s});
    bench.array.inject({Effect::hold_inside, {"a"}, {}, 1});
    bench.a.send(write(5, 1));
    bench.a.log_in();
    EXPECT_TRUE(bench.a.run({}).good());
    Pending keys = bench.a.send({{uint8_t(Opcode::reserve_in)}});
    EXPECT_EQ(keys->has_value(), wait == LoginWait::medium_access);
    EXPECT_EQ(bench.content(5), 0);
    EXPECT_TRUE(bench.a.run(read(9)).good());
    EXPECT_EQ(bench.content(5), 1);
  }
}

TEST(LateLogin, APreemptionWaitsForTheOldSessionToo) {
  Bench bench({.login_wait = LoginWait::commands, .old_session_lingers = 1s});
  bench.array.inject({Effect::hold_inside, {"a"}, {}, 1});
  bench.a.send(write(5, 1));
  bench.a.log_in();
  EXPECT_TRUE(bench.b.run(preempt_and_abort(0xB, 0xA)).good());
  EXPECT_EQ(bench.content(5), 1);
}

TEST(LateLogin, TheKeyIsOfNoUseUntilItIsHandedOver) {
  Bench bench({.key_handover = 35ms});
  bench.a.log_in();
  EXPECT_FALSE(bench.a.run(reserve_out(ReserveAction::register_key, 0xA, 0xA)).good());
  EXPECT_FALSE(bench.a.run(write(5, 1)).good());
  EXPECT_TRUE(bench.a.run(reserve_out(ReserveAction::register_key, 0, 0xC)).good());
  bench.time.run_for(36ms);
  EXPECT_TRUE(bench.a.run(reserve_out(ReserveAction::register_key, 0xA, 0xA)).good());
}

TEST_P(HeldWrite, DoesNotLandAfterPreemptAndAbort) {
  EXPECT_TRUE(bench.b.run(preempt_and_abort(0xB, 0xA)).good());
  EXPECT_EQ(content_after_the_stall(), 0);
  EXPECT_FALSE(bench.a.wait(pending).good());
}

TEST_P(HeldWrite, IsStoppedByPlainPreemptOnlyInTheFabric) {
  EXPECT_TRUE(bench.b.run(reserve_out(ReserveAction::preempt, 0xB, 0xA)).good());
  EXPECT_EQ(content_after_the_stall(), GetParam() == Effect::hold_inside);
}

TEST_P(HeldWrite, IsStoppedByAPeersResetOnlyInside) {
  bench.array.inject({Effect::hold_in_fabric, {"a"}, 1s});
  Pending probe = bench.a.send({});  // takes the unit attention first
  EXPECT_TRUE(bench.b.wait(bench.b.manage(Management::reset)).good());
  EXPECT_EQ(bench.a.wait(probe).sense, sense::logical_unit_reset);
  EXPECT_EQ(content_after_the_stall(), GetParam() == Effect::hold_in_fabric);
}

TEST_P(HeldWrite, DiesWhenItsNexusLogsInAgain) {
  bench.a.log_in();
  EXPECT_EQ(content_after_the_stall(), 0);
  EXPECT_TRUE(bench.a.run(write(5, 2)).good()) << "the registration outlives the session";
}

TEST_P(HeldWrite, DiesByItsOwnTagOnly) {
  bench.a.wait(bench.a.manage(Management::abort_task, 7));
  EXPECT_EQ(bench.array.held().size(), 1u);
  bench.a.wait(bench.a.manage(Management::abort_task, 0));
  EXPECT_FALSE(bench.a.wait(pending).delivered);
  EXPECT_EQ(content_after_the_stall(), 0);
}

INSTANTIATE_TEST_SUITE_P(Places, HeldWrite,
                         testing::Values(Effect::hold_in_fabric, Effect::hold_inside));

TEST(Fencing, APreemptedPathIsKeptFromEverythingOnTheMedium) {
  Bench bench;
  bench.b.run(write(0, 9, 8));
  bench.b.run(preempt_and_abort(0xB, 0xA));
  EXPECT_EQ(bench.a.run(read(0)).sense, sense::registrations_preempted);
  for (const Request& request :
       {read(0), write(0, 1), compare_and_write(0, 9, 1), flush(), unmap({{0, 8}}),
        write_same({0, 8}, 0), preempt_and_abort(0xA, 0xB)}) {
    EXPECT_EQ(bench.a.run(request).status, ScsiStatus::reservation_conflict);
  }
  EXPECT_EQ(bench.content(0), 9);
  EXPECT_EQ(bench.b.run(preempt_and_abort(0xB, 0xA)).status, ScsiStatus::reservation_conflict);
}

TEST(Fencing, PreemptReachesEveryPathWithTheKey) {
  Bench bench;
  Initiator second(bench.time, bench.array, "a", 1, 2);
  EXPECT_EQ(second.run(read(0)).status, ScsiStatus::reservation_conflict);
  second.run(register_key(0xA));
  bench.array.inject({Effect::hold_inside, {"a", 2}});
  Pending held = second.send(write(0, 1));
  EXPECT_TRUE(bench.a.run(write(1, 1)).good());
  bench.b.run(preempt_and_abort(0xB, 0xA));
  EXPECT_EQ(second.wait(held).status, ScsiStatus::task_aborted);
  EXPECT_EQ(bench.array.reservations().registrations.size(), 1u);
}

TEST(Fencing, ANewIsidRearmsTheOldSessionOnlyWhereRegistrationsGoByName) {
  for (Reservations binding : {Reservations::by_nexus, Reservations::by_name}) {
    Bench bench({.reservations = binding});
    bench.b.run(preempt_and_abort(0xB, 0xA));
    bench.a.run({});
    Initiator(bench.time, bench.array, "a", 2).run(register_key(0xC));
    EXPECT_EQ(bench.a.run(write(0, 1)).good(), binding == Reservations::by_name);
  }
}

TEST(Fencing, DuringASlowAbortTheKeyIsGoneButTheWriteIsNot) {
  Bench bench;
  bench.array.inject({.effect = Effect::slow_abort, .scope = {"a"}, .delay = 10s});
  bench.inject(Effect::hold_inside, "a");
  bench.a.send(write(0, 1));
  Pending preempt = bench.b.send(preempt_and_abort(0xB, 0xA));
  bench.time.run_for(5s);
  EXPECT_FALSE(*preempt);
  bench.b.log_in();  // the recoverer dies, and its successor finds no key
  EXPECT_EQ(bench.b.run(preempt_and_abort(0xB, 0xA)).status, ScsiStatus::reservation_conflict);
  EXPECT_EQ(bench.content(0), 0);
  bench.b.wait(bench.b.manage(Management::reset));
  EXPECT_EQ(bench.content(0), 1);
  bench.b.run({});
  bench.b.run(write(0, 2));
  bench.array.clear_faults();
  bench.time.run_for(1h);
  EXPECT_EQ(bench.content(0), 2);
}

TEST(Fencing, ALoginWaitsForASlowAbortOfTheOldSession) {
  Bench bench;
  bench.array.inject({.effect = Effect::slow_abort, .delay = 10s});
  bench.array.inject({.effect = Effect::hold_inside, .count = 1});
  bench.a.send(write(0, 1));
  bench.a.log_in();
  EXPECT_EQ(bench.time.elapsed(), 10s);
  EXPECT_EQ(bench.content(0), 1);
}

TEST(Fencing, ASilentAbortLeavesOnlyAnAttention) {
  Bench bench({.silent_aborts = true});
  bench.array.inject({.effect = Effect::hold_inside, .count = 1});
  Pending held = bench.a.send(write(0, 1));
  bench.b.wait(bench.b.manage(Management::clear_task_set));
  bench.array.clear_faults();
  bench.time.run_for(1h);
  EXPECT_FALSE(*held);
  EXPECT_EQ(bench.a.run({}).sense, sense::commands_cleared);
  bench.a.log_in();
  EXPECT_FALSE(bench.a.wait(held).delivered);
  EXPECT_EQ(bench.content(0), 0);
}

TEST(Fencing, TheReservationVanishesWithItsLastRegistrant) {
  Bench bench;
  bench.a.run(register_key(0));
  EXPECT_FALSE(bench.a.run(write(0, 1)).good());
  bench.b.run(register_key(0));
  EXPECT_TRUE(bench.a.run(write(0, 1)).good());
}

TEST(Fencing, PreemptingKeyZeroEvictsEveryoneElse) {
  Bench bench;
  EXPECT_TRUE(bench.b.run(preempt_and_abort(0xB, 0)).good());
  ASSERT_EQ(bench.array.reservations().registrations.size(), 1u);
  EXPECT_EQ(bench.array.reservations().registrations[0].key, 0xBu);
}

TEST(Fencing, OnlyAptplSurvivesAPowerCut) {
  for (bool persist : {false, true}) {
    Bench bench;
    bench.a.run(register_key(0xA, persist));
    bench.array.power_cut();
    EXPECT_EQ(bench.array.reservations().type, persist ? exclusive_all_registrants : 0);
    EXPECT_EQ(bench.array.reservations().registrations.size(), persist ? 2u : 0u);
  }
}

TEST(Fencing, MeanerArraysRefuseToRegister) {
  Bench capped({.max_registrations = 1}), without({.reservations = Reservations::none});
  EXPECT_EQ(capped.b.run(register_key(0xB)).sense, sense::insufficient_registration_resources);
  EXPECT_TRUE(capped.a.run(register_key(0xC)).good());
  EXPECT_EQ(without.a.run(register_key(0xA)).sense, sense::invalid_operation_code);
}

TEST(Fencing, AChangeOfKeysHoldsUpEveryHost) {
  Bench bench(limited_array());
  const Instant began = bench.time.now();
  bench.a.send(register_key(0xA));
  bench.a.send(reserve_out(ReserveAction::register_key, 0xC, 0xD));
  EXPECT_TRUE(bench.b.run(read(0)).good());
  EXPECT_GE(bench.time.now() - began, 20ms);
  EXPECT_LT(bench.time.now() - began, 21ms);
}

}  // namespace
}  // namespace atsfs::san::rig
