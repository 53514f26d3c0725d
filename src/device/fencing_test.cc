// Lost connections, takeovers and rejoins, with one path to a host.
#include "device/scsi/lun_traits.h"
#include "device/scsi/scsi.h"
#include "tests/support/device_fixture.h"

namespace atsfs {
namespace {

using san::Effect;
using san::Operation;

constexpr Key alpha_key = DeviceRig::key_of(1), beta_key = DeviceRig::key_of(2),
              next_key = DeviceRig::key_of(3);

TEST(Open, FailsAtOnceIfLoginsAreRefused) {
  DeviceRig rig;
  rig.cut_off("alpha");
  EXPECT_FALSE(rig.world.run(san::open_in_process(rig.world, rig.array, "alpha", 2), 1s));
}

TEST(Open, GivesUpOnASilentArray) {
  DeviceRig rig;
  rig.array.inject({.effect = Effect::hold_in_fabric});
  EXPECT_FALSE(rig.world.run(san::open_in_process(rig.world, rig.array, "alpha"), 11s));
}

TEST(Open, AStrangerIsDeniedUntilItRegisters) {
  DeviceRig rig({.volatile_cache = false});
  rig.join("alpha", alpha_key);
  Device& beta = rig.open("beta");
  EXPECT_TRUE(failed_with(rig.world.run(rig.first_byte(beta, 0)), Code::denied));
  ASSERT_TRUE(rig.world.run(beta.register_key(beta_key)));
  EXPECT_TRUE(rig.world.run(rig.first_byte(beta, 0)));
  EXPECT_FALSE(beta.info().volatile_cache);
}

TEST(Open, ALunWithoutReservationsWorksWithoutAKey) {
  DeviceRig rig({.reservations = san::Reservations::none});
  Device& device = rig.open("alpha");
  EXPECT_TRUE(failed_with(rig.world.run(device.register_key(alpha_key)), Code::unsupported));
  rig.array.inject({.effect = Effect::lose_reply, .count = 1});
  EXPECT_TRUE(rig.write(device, 5, 1));
  EXPECT_EQ(rig.world.run(rig.swap(device, 5, 1, 2)), true);
}

TEST(Open, AFullTableOfKeysIsAnError) {
  DeviceRig rig({.max_registrations = 1});
  rig.join("alpha", alpha_key);
  EXPECT_TRUE(failed_with(rig.world.run(rig.open("beta").register_key(beta_key)), Code::no_space));
}

TEST(Outage, CostsOnlyTime) {
  DeviceRig rig;
  Device& device = rig.join("alpha", alpha_key);
  for (Effect effect : {Effect::cut_off, Effect::hold_in_fabric, Effect::hold_inside}) {
    rig.array.inject({.effect = effect, .duration = 10min});
    EXPECT_TRUE(rig.world.run(rig.fill(device, {{5}, 1}, 1), 10min + 2s));
  }
}

TEST(Outage, AnOldCopyNeverLandsAfterItsRetry) {
  DeviceRig rig;
  Device& device = rig.join("alpha", alpha_key);
  rig.hold_next(Operation::write, Effect::hold_in_fabric, "alpha");
  auto first = rig.start(rig.fill(device, {{5}, 1}, 1));
  rig.array.drop_connections({"alpha"});
  rig.world.run_for(1s);
  ASSERT_TRUE(first->value());
  ASSERT_TRUE(rig.write(device, 5, 2));
  rig.release_everything();
  EXPECT_EQ(rig.on_medium(5), 2);
}

TEST(Outage, AClaimWhoseReplyIsLostRunsOnce) {
  DeviceRig rig;
  Device& device = rig.join("alpha", alpha_key);
  rig.hold_next(Operation::compare_and_write, Effect::lose_reply, "alpha");
  EXPECT_EQ(rig.world.run(rig.swap(device, 5, 0, 1)), false);
  EXPECT_EQ(rig.on_medium(5), 1);
}

TEST(Outage, CommandsThatAResetEndedInSilenceAreSentAgain) {
  expect_guarded("overdue_commands_prompt_a_probe", [] {
    DeviceRig rig({.silent_aborts = true});
    Device &alpha = rig.join("alpha", alpha_key), &beta = rig.join("beta", beta_key);
    rig.hold_next(Operation::write, Effect::hold_inside, "alpha");
    auto write = rig.start(rig.fill(alpha, {{5}, 1}, 1));
    EXPECT_TRUE(rig.world.run(beta.reset()));
    rig.world.run_for(3s);
    return *write && **write;
  });
}

TEST(Takeover, KeepsQueuedWritesOutAndFencesTheVictim) {
  for (bool silent : {false, true}) {
    for (Effect place : {Effect::hold_in_fabric, Effect::hold_inside}) {
      DeviceRig rig({.silent_aborts = silent});
      Device &alpha = rig.join("alpha", alpha_key), &beta = rig.join("beta", beta_key);
      rig.array.inject({.effect = place, .scope = {"alpha"}});
      auto late = rig.start(rig.fill(alpha, {{5}, 1}, 1));
      rig.world.run_for(20s);
      EXPECT_EQ(rig.world.run(beta.preempt(alpha_key, 0b1)), Preemption::drained);
      rig.release_everything();
      EXPECT_EQ(rig.on_medium(5), 0);
      EXPECT_TRUE(failed_with(late->value(), Code::fenced));
      EXPECT_TRUE(failed_with(rig.world.run(alpha.flush(Lane::data)), Code::fenced));
    }
  }
}

TEST(Takeover, DrainsTheVictimWhereAPreemptionDoesNot) {
  expect_guarded("unproven_preemption_is_followed_by_reset", [] {
    DeviceRig rig({.lio_preemption = true});
    Device &alpha = rig.join("alpha", alpha_key), &beta = rig.join("beta", beta_key);
    rig.hold_next(Operation::write, Effect::hold_inside, "alpha");
    rig.start(rig.fill(alpha, {{5}, 1}, 1));
    EXPECT_EQ(rig.world.run(beta.preempt(alpha_key, 0b1)), Preemption::drained);
    rig.release_everything();
    return rig.on_medium(5) == 0;
  });
}

TEST(Takeover, WhatWasShownOfOneLunSaysNothingOfAnother) {
  expect_guarded("draining_is_shown_for_one_lun", [] {
    DeviceRig original, copy({.serial = 2, .lio_preemption = true});
    Device &alpha = copy.join("alpha", alpha_key), &beta = copy.join("beta", beta_key);
    beta.trust_preemption_on(original.open("alpha").info().fingerprint);
    copy.hold_next(Operation::write, Effect::hold_inside, "alpha");
    copy.start(copy.fill(alpha, {{5}, 1}, 1));
    EXPECT_EQ(copy.world.run(beta.preempt(alpha_key, 0b1)), Preemption::drained);
    copy.release_everything();
    return copy.on_medium(5) == 0;
  });
}

TEST(Takeover, AReturningPathDoesNotBringItsKeyBack) {
  expect_guarded("used_path_is_only_probed", [] {
    DeviceRig rig;
    Device &alpha = rig.join("alpha", alpha_key), &beta = rig.join("beta", beta_key);
    rig.cut_off("alpha");
    rig.start(rig.fill(alpha, {{5}, 1}, 1));
    EXPECT_TRUE(rig.world.run(beta.preempt(alpha_key, 0b1)));
    rig.release_everything();
    EXPECT_EQ(rig.on_medium(5), 0);

    // Nor when it has just seen its key in the list.
    Device& gamma = rig.join("gamma", next_key);
    rig.hold_next(Operation::reserve_out, Effect::hold_in_fabric, "gamma");
    rig.array.drop_connections({"gamma"});
    rig.start(rig.fill(gamma, {{5}, 1}, 1));
    EXPECT_EQ(rig.array.held().size(), 1u);
    EXPECT_TRUE(rig.world.run(beta.preempt(next_key, 0b1)));
    rig.release_everything();
    return rig.on_medium(5) == 0;
  });
}

TEST(Takeover, AMissingKeyIsToldFromOurOwn) {
  DeviceRig rig;
  Device &alpha = rig.join("alpha", alpha_key), &beta = rig.join("beta", beta_key);
  Device& gamma = rig.join("gamma", next_key);
  rig.hold_next(Operation::reserve_out, Effect::hold_in_fabric, "gamma");
  rig.hold_next(Operation::reserve_out, Effect::hold_in_fabric, "alpha");
  auto second = rig.start(gamma.preempt(alpha_key, 0b1));
  auto revenge = rig.start(alpha.preempt(beta_key, 0b1));
  EXPECT_EQ(rig.world.run(beta.preempt(alpha_key, 0b1)), Preemption::drained);
  rig.release_everything();
  EXPECT_EQ(second->value(), Preemption::key_missing);
  EXPECT_TRUE(failed_with(revenge->value(), Code::fenced));
  EXPECT_TRUE(rig.write(gamma, 5, 1));
}

TEST(Rejoin, EndsTheOldIncarnationsCommands) {
  for (auto binding : {san::Reservations::by_nexus, san::Reservations::by_name}) {
    DeviceRig rig({.reservations = binding});
    Device& old = rig.join("alpha", alpha_key);
    rig.hold_next(Operation::write, Effect::hold_in_fabric, "alpha");
    rig.start(rig.fill(old, {{5}, 1}, 1));
    old.abandon("a crash");
    Device& successor = rig.join("alpha", next_key);
    EXPECT_EQ(rig.world.run(successor.preempt(alpha_key, 0b1)), Preemption::drained);
    EXPECT_EQ(rig.world.run(successor.registered_keys()), std::vector{next_key});
    rig.release_everything();
    EXPECT_EQ(rig.on_medium(5), 0);
  }
}

TEST(Rejoin, TwoDaemonsWithOneIdentityNeverBothWrite) {
  DeviceRig rig;
  Device& first = rig.join("alpha", alpha_key);
  Device& second = rig.join("alpha", next_key);
  EXPECT_TRUE(failed_with(rig.write(first, 5, 1), Code::fenced));
  EXPECT_TRUE(rig.write(second, 5, 2));
}

TEST(Reservation, TheLastKeyStaysBehind) {
  expect_guarded("last_key_stays", [] {
    DeviceRig rig;
    Device &alpha = rig.join("alpha", alpha_key), &beta = rig.join("beta", beta_key);
    EXPECT_TRUE(rig.world.run(alpha.unregister_key()));
    EXPECT_TRUE(rig.world.run(beta.unregister_key()));
    EXPECT_LE(rig.array.reservations().registrations.size(), 1);
    return rig.array.reservations().type == 8;
  });
}

TEST(Reservation, AHostThatFindsItGoneStops) {
  expect_guarded("lapsed_reservation_fences", [] {
    DeviceRig rig;
    Device& alpha = rig.join("alpha", alpha_key);
    san::InProcessPath meddler(rig.world, rig.array, {"meddler"});
    EXPECT_TRUE(rig.world.run(meddler.connect()));
    using Action = scsi::ReservationAction;
    rig.world.run(
        execute_patiently(rig.world, meddler, scsi::reservation_out(Action::register_key, 0, 7)));
    rig.world.run(
        execute_patiently(rig.world, meddler, scsi::reservation_out(Action::release, 7, 0)));
    return failed_with(rig.write(alpha, 5, 1), Code::fenced);
  });
}

TEST(Abandon, FailsEveryWaitingCall) {
  DeviceRig rig;
  Device& device = rig.join("alpha", alpha_key);
  rig.array.inject({.effect = Effect::hold_inside});
  std::vector<Pending<Result<int>>> reads;
  for (uint64_t sector = 0; sector < 100; ++sector)
    reads.push_back(rig.start(rig.first_byte(device, sector)));
  device.abandon("the slot is in other hands");
  rig.world.run_for(1ms);
  for (auto& read : reads) EXPECT_EQ(read->value().error().message, "the slot is in other hands");
  rig.release_everything();  // the sanitizers see it if a reply now touches a buffer
}

TEST(Reset, IsSentAgainAlthoughNobodyElseAsksForOne) {
  expect_guarded("lone_reset_is_sent_again", [] {
    DeviceRig rig;
    Device& device = rig.join("alpha", DeviceRig::key_of(1));
    rig.hold_next(san::Operation::management, san::Effect::hold_reply, "alpha");
    const auto reset = rig.start(device.reset());
    rig.world.run_for(10min);
    return *reset && **reset;
  });
}

}  // namespace
}  // namespace atsfs
