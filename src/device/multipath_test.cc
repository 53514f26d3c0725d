// A host with several paths.
#include "tests/support/device_fixture.h"

namespace atsfs {
namespace {

using san::Effect;
using san::Operation;

constexpr Key alpha_key = DeviceRig::key_of(1), beta_key = DeviceRig::key_of(2);

// Starts a write of 1 to sector 5, leaves it in the fabric, and cuts its path. Returns the portal.
uint16_t strand_a_write(DeviceRig& rig, Device& device, Pending<Status>& write) {
  rig.hold_next(Operation::write, Effect::hold_in_fabric, "alpha");
  write = rig.start(rig.fill(device, {{5}, 1}, 1));
  uint16_t portal = rig.array.held().at(0).nexus.portal;
  rig.cut_off("alpha", portal);
  rig.world.run_for(2s);
  return portal;
}

void release_commands(DeviceRig& rig) {
  for (const san::HeldCommand& held : rig.array.held()) rig.array.release(held.id);
  rig.world.run_for(1s);
}

void restore_portal(DeviceRig& rig, uint16_t portal) {
  for (const auto& [id, fault] : rig.array.faults()) {
    if (fault.effect == Effect::cut_off && fault.scope.portal == portal) rig.array.clear(id);
  }
  rig.world.run_for(2s);
}

TEST(Multipath, SpreadsTheLoad) {
  DeviceRig rig;
  Device& device = rig.join("alpha", alpha_key, 3);
  std::map<uint16_t, int> writes;
  rig.array.intercept([&](const san::CommandView& command) {
    writes[command.nexus.portal] += command.operation == Operation::write;
    return san::Treatment{};
  });
  for (uint64_t sector = 0; sector < 30; ++sector) ASSERT_TRUE(rig.write(device, sector, 1));
  EXPECT_EQ(writes, (std::map<uint16_t, int>{{1, 10}, {2, 10}, {3, 10}}));
  EXPECT_EQ(rig.world.run(device.registered_keys()), std::vector{alpha_key});
}

TEST(Multipath, RefusesPathsToDifferentLuns) {
  expect_guarded("paths_lead_to_one_lun", [] {
    DeviceRig rig;
    san::Array other(rig.world, {.serial = 2});
    auto paths = san::in_process_paths(rig.world, rig.array, "alpha");
    paths.push_back(std::move(san::in_process_paths(rig.world, other, "alpha").front()));
    auto device = rig.world.run(open_paths(rig.world, std::move(paths)));
    if (device) rig.world.run((*device)->close());
    return failed_with(device, Code::invalid);
  });
}

TEST(Multipath, AStrandedWriteNeverLandsAfterItsRetry) {
  expect_guarded("resend_waits_for_old_copy", [] {
    DeviceRig rig;
    Device& device = rig.join("alpha", alpha_key, 2);
    Pending<Status> write;
    strand_a_write(rig, device, write);
    EXPECT_TRUE(write->value());
    EXPECT_TRUE(rig.write(device, 5, 2));
    release_commands(rig);
    bool held = rig.on_medium(5) == 2;
    rig.release_everything();
    EXPECT_EQ(rig.usable_paths(device), 2u);
    return held;
  });
}

TEST(Multipath, WithoutAKeyAStrandedWriteWaitsForItsPath) {
  DeviceRig rig({.reservations = san::Reservations::none});
  Device& device = rig.open("alpha", 2);
  Pending<Status> write;
  uint16_t portal = strand_a_write(rig, device, write);
  EXPECT_TRUE(rig.write(device, 6, 1));
  EXPECT_FALSE(*write);
  restore_portal(rig, portal);
  EXPECT_TRUE(write->value());
}

TEST(Multipath, ASilentPathIsGivenUp) {
  DeviceRig rig;
  Device& device = rig.join("alpha", alpha_key, 2);
  rig.array.inject({.effect = Effect::hold_in_fabric, .scope = {"alpha", 2}});
  Instant start = rig.world.now();
  for (uint64_t sector = 0; sector < 100; ++sector) ASSERT_TRUE(rig.write(device, sector, 1));
  EXPECT_LT(rig.world.now() - start, 6s);
  EXPECT_EQ(rig.usable_paths(device), 1u);
  rig.release_everything();
  EXPECT_EQ(rig.usable_paths(device), 2u);
}

TEST(Multipath, AStallOfEveryPathDropsNone) {
  DeviceRig rig;
  Device& device = rig.join("alpha", alpha_key, 2);
  rig.array.inject({.effect = Effect::hold_inside, .duration = 90s});
  ASSERT_TRUE(rig.write(device, 5, 1));
  EXPECT_EQ(rig.count("alpha", Operation::write), 1u);
}

TEST(Multipath, APreemptedPathReturnsWhileTheOtherIsDown) {
  DeviceRig rig;
  Device& device = rig.join("alpha", alpha_key, 2);
  Pending<Status> write;
  uint16_t portal = strand_a_write(rig, device, write);
  rig.cut_off("alpha", 3 - portal);
  restore_portal(rig, portal);
  EXPECT_TRUE(rig.world.run(rig.fill(device, {{5}, 1}, 2), 5s));
}

TEST(Multipath, APathThatRegistersDuringATakeoverIsNotUsed) {
  expect_guarded("new_path_needs_witness", [] {
    DeviceRig rig;
    Device& beta = rig.join("beta", beta_key);
    rig.cut_off("alpha", 2);
    Device& alpha = rig.join("alpha", alpha_key, 2);
    rig.cut_off("alpha", 1);
    rig.world.run_for(2s);
    rig.start(rig.fill(alpha, {{5}, 1}, 1));
    rig.hold_next(Operation::reserve_out, Effect::hold_in_fabric, "alpha");
    restore_portal(rig, 2);
    EXPECT_TRUE(rig.world.run(beta.preempt(alpha_key)));
    release_commands(rig);
    return rig.on_medium(5) == 0;
  });
}

TEST(Multipath, ARecovererFindsAPathThatRegisteredJustInTime) {
  expect_guarded("preempt_reads_keys_again", [] {
    DeviceRig rig;
    Device& beta = rig.join("beta", beta_key);
    rig.cut_off("alpha", 2);
    Device& alpha = rig.join("alpha", alpha_key, 2);
    rig.hold_next(Operation::reserve_out, Effect::hold_in_fabric, "beta");
    auto takeover = rig.start(beta.preempt(alpha_key));
    restore_portal(rig, 2);
    rig.cut_off("alpha", 1);
    rig.world.run_for(2s);
    release_commands(rig);
    EXPECT_TRUE(takeover->value());
    return !rig.write(alpha, 5, 1);
  });
}

TEST(Multipath, AHostIsDrainedOnlyIfEveryPathIs) {
  expect_guarded("preempt_counts_paths", [] {
    DeviceRig rig;
    Device &alpha = rig.join("alpha", alpha_key, 2), &beta = rig.join("beta", beta_key);
    Pending<Status> write;
    strand_a_write(rig, alpha, write);  // for all that beta knows, this abort is still running
    return rig.world.run(beta.preempt(alpha_key, 0b11)) == Preemption::key_missing;
  });
  DeviceRig rig;
  rig.join("alpha", alpha_key, 3);
  EXPECT_EQ(rig.world.run(rig.join("beta", beta_key).preempt(alpha_key, 0b111)),
            Preemption::drained);
}

// As a heartbeat does, in sector 1.
PathBits announce(DeviceRig& rig, Device& device) {
  const PathBits paths = device.propose_paths();
  EXPECT_EQ(rig.world.run(rig.swap(device, 1, 0, 0)), true);
  device.note_announced({1}, paths);
  return paths;
}

TEST(Multipath, APathChangesNothingUntilTheSlotNamesIt) {
  expect_guarded("path_is_announced_first", [] {
    DeviceRig rig;
    rig.cut_off("alpha", 2);
    Device& device = rig.join("alpha", alpha_key, 2);
    EXPECT_EQ(announce(rig, device), 0b01);
    const PathBits too_early = device.propose_paths();
    restore_portal(rig, 2);
    device.note_announced({1}, too_early);
    rig.cut_off("alpha", 1);
    rig.world.run_for(2s);
    auto write = rig.start(rig.fill(device, {{5}, 1}, 1));
    rig.world.run_for(2s);
    const bool waited = rig.on_medium(5) == 0;
    EXPECT_EQ(announce(rig, device), 0b11);
    rig.world.run_for(10ms);
    EXPECT_EQ(rig.on_medium(5), 1);
    return waited;
  });
}

TEST(Multipath, APreemptedPathIsNamedUntilItsWritesAreDead) {
  expect_guarded("path_is_named_until_dead", [] {
    DeviceRig rig({.lio_preemption = true});
    Device& device = rig.join("alpha", alpha_key, 2);
    announce(rig, device);
    const san::FaultId slow_reset =
        rig.hold_next(Operation::management, Effect::hold_in_fabric, "alpha");
    Pending<Status> write;
    const uint16_t portal = strand_a_write(rig, device, write);
    const PathBits meanwhile = device.propose_paths();
    rig.array.clear(slow_reset);
    rig.world.run_for(2s);
    EXPECT_EQ(device.propose_paths(), 0b11 ^ path_bit(portal - 1));
    return meanwhile == 0b11;
  });
}

// Each sector has one writer, who counts upward and checks that it never reads an older number.
Task<Status> count_upward(Runtime& runtime, Device& device, uint64_t sector) {
  for (uint8_t value = 1; value <= 60; ++value) {
    CO_TRY(co_await DeviceRig::fill(device, {{sector}, 1}, value));
    if (runtime.random() % 8 == 0) CO_TRY(co_await device.flush(Lane::data));
    co_await runtime.sleep(runtime.random() % 1000 * 1ms);
    CO_ASSIGN(int found, co_await DeviceRig::first_byte(device, sector));
    if (found != value) co_return fail(Code::damaged, "read {} after writing {}", found, value);
  }
  co_return ok();
}

void inject_random_fault(DeviceRig& rig, Device& peer, uint16_t paths) {
  constexpr Effect effects[] = {Effect::hold_in_fabric, Effect::hold_inside, Effect::hold_reply,
                                Effect::lose_reply,     Effect::cut_off,     Effect::busy};
  uint64_t choice = rig.world.random() % 20;
  if (choice == 0) return rig.array.power_cut();
  if (choice == 1) return void(rig.start(peer.reset()));
  rig.array.inject({.effect = effects[choice % std::size(effects)],
                    .scope = {"alpha", 1 + rig.world.random() % paths},
                    .duration = (1 + rig.world.random() % 8000) * 1ms});
}

TEST(Multipath, NoMixOfPathFaultsCostsAnErrorOrAWrite) {
  for (uint64_t seed = 1; seed <= 200; ++seed) {
    DeviceRig rig(
        {.reservations = seed % 5 ? san::Reservations::by_nexus : san::Reservations::by_name,
         .force_unit_access = seed % 7 != 0,
         .lio_preemption = seed % 5 == 0,
         .silent_aborts = seed % 2 == 0},
        seed);
    uint16_t paths = 1 + seed % 3;
    Device &alpha = rig.join("alpha", alpha_key, paths), &beta = rig.join("beta", beta_key);
    std::vector<Pending<Status>> writers;
    for (uint64_t sector = 0; sector < 6; ++sector) {
      writers.push_back(rig.start(count_upward(rig.world, alpha, sector)));
    }
    for (int faults = 0; faults < 40; ++faults) {
      inject_random_fault(rig, beta, paths);
      rig.world.run_for(rig.world.random() % 3000 * 1ms);
    }
    rig.world.run_for(90s);
    for (auto& writer : writers) {
      ASSERT_TRUE(*writer) << "stuck, with seed " << seed;
      ASSERT_TRUE(**writer) << (*writer)->error().message << ", with seed " << seed;
    }
    ASSERT_EQ(rig.usable_paths(alpha), paths) << seed;
  }
}

}  // namespace
}  // namespace atsfs
