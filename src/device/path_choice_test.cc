// Which paths carry a host's commands: by the state of their ports, and by how they behave.
#include "device/scsi/ports.h"
#include "tests/support/device_fixture.h"

namespace atsfs {
namespace {

using enum san::Effect;
using san::Alua;
using san::Operation;
using Portals = std::set<uint16_t>;

// One host with a worker for each path, which writes once a millisecond whatever the answers. It
// has no verdict on draining, so a preemption would show as a reset.
class BusyHost : public DeviceRig {
 public:
  BusyHost(Alua alua, uint16_t paths, const std::vector<san::Fault>& from_the_start = {})
      : DeviceRig({.volatile_cache = false, .alua = alua}) {
    for (const san::Fault& fault : from_the_start) array.inject(fault);
    Sessions sessions{.paths = san::in_process_paths(world, array, "alpha", paths),
                      .workers = std::vector<Runtime*>(paths, &world)};
    device_ = *world.run(open_sessions(world, std::move(sessions)));
    ATSFS_ASSERT(world.run(device_->register_key(key_of(1))) && world.run(device_->reserve()));
    array.intercept([this](const san::CommandView& command) {
      if (command.operation == Operation::write) used_.insert(command.nexus.portal);
      return san::Treatment{};
    });
    tasks_.spawn(keep_writing());
  }
  ~BusyHost() {
    world.run(device_->close());
    std::ignore = world.run(tasks_.join());
  }

  san::FaultId set(uint16_t portal, san::Effect effect, std::optional<Duration> duration = {}) {
    return array.inject({.effect = effect, .scope = {.portal = portal}, .duration = duration});
  }

  // By the core. The workers must have been given the same.
  Portals used_after(Duration settling, Duration span = 1s) {
    world.run_for(settling);
    used_.clear();
    world.run_for(span);
    const Portals of_the_core = std::exchange(used_, {});
    is_paused_ = true;
    Bytes page(4 * KiB);
    const iovec from = as_iovec(page);
    for (ThreadId worker{1}; worker.value <= device_->workers(); ++worker) {
      EXPECT_EQ(world.run(device_->channel(worker).write({2048}, {&from, 1})),
                !of_the_core.empty());
    }
    is_paused_ = false;
    EXPECT_EQ(used_, of_the_core);
    EXPECT_EQ(failures, 0);
    return of_the_core;
  }

  PathState path(uint16_t portal) const { return device_->paths().at(portal - 1); }
  uint64_t resets() { return count("alpha", Operation::management); }

  Duration slowest{};
  int failures = 0;

 private:
  Task<> keep_writing() {
    for (uint64_t sector = 0; failures == 0; ++sector) {
      if (!is_paused_) tasks_.spawn(write_one(sector % 1024));
      co_await world.sleep(1ms);
    }
  }
  Task<> write_one(uint64_t sector) {
    const Instant began = world.now();
    failures += !co_await fill(*device_, {{sector}, 1}, 1);
    slowest = std::max(slowest, world.now() - began);
  }

  std::unique_ptr<Device> device_;
  Portals used_;
  bool is_paused_ = false;
  TaskGroup tasks_{world};
};

san::Fault on(uint16_t portal, san::Effect effect) { return {effect, {.portal = portal}}; }

TEST(Ports, OnlyOptimisedOnesAreUsed) {
  expect_guarded("optimised_port_is_preferred", [] {
    BusyHost host(Alua::announced, 4, {on(1, non_optimised), on(3, non_optimised)});
    EXPECT_EQ(host.path(1).state, "non-optimised");
    EXPECT_EQ(host.path(2).state, "optimised");
    return host.used_after(0s) == Portals{2, 4} && !host.path(1).is_in_use;
  });
}

TEST(Ports, ANonOptimisedOneStandsInUntilTheOtherIsBack) {
  BusyHost host(Alua::announced, 2, {on(2, non_optimised)});
  const san::FaultId cut = host.set(1, cut_off);
  EXPECT_EQ(host.used_after(1s), Portals{2});
  host.array.clear(cut);
  EXPECT_EQ(host.used_after(2s), Portals{1});
}

TEST(Ports, AChangeIsFollowedWithNoticeOrWithout) {
  for (auto [alua, within] : {std::pair(Alua::announced, 100ms), {Alua::quiet, 10'100ms}}) {
    BusyHost host(alua, 2, {on(2, non_optimised)});
    host.world.run_for(3s);
    host.array.clear_faults();
    host.set(1, non_optimised);
    EXPECT_EQ(host.used_after(within), Portals{2});
  }
}

TEST(Ports, FailoverAndFailbackCostNoResetAndNoChangeOfKeys) {
  for (Alua alua : {Alua::none, Alua::announced, Alua::quiet}) {
    for (san::Effect state : {standby, unavailable}) {
      expect_guarded("standby_port_keeps_its_session", [=] {
        BusyHost host(alua, 2);
        const san::SessionId logins = host.array.newest_session();
        const uint64_t changes_of_keys = host.count("alpha", Operation::reserve_out);
        for (uint16_t passive : {1, 2, 1}) {
          host.array.inject({.effect = transitioning, .duration = 2s});
          host.set(passive, state, 6s);
          EXPECT_EQ(host.used_after(4s), Portals{uint16_t(3 - passive)});
        }
        EXPECT_EQ(host.used_after(3s), (Portals{1, 2}));
        return host.resets() == 0 && host.array.newest_session() == logins &&
               host.count("alpha", Operation::reserve_out) == changes_of_keys;
      });
    }
  }
}

TEST(Ports, OneThatBeginsOnStandbyIsLoggedInOnceAndTakesOver) {
  for (Alua alua : {Alua::none, Alua::announced, Alua::quiet}) {
    BusyHost host(alua, 2, {on(2, standby)});
    EXPECT_LT(host.world.elapsed(), 100ms);
    EXPECT_EQ(host.used_after(30s), Portals{1});
    EXPECT_EQ(host.array.newest_session().value, 2);
    EXPECT_EQ(host.path(2).state, "standby");
    host.array.clear_faults();
    host.set(1, standby);
    EXPECT_EQ(host.used_after(1500ms), Portals{2});
    EXPECT_EQ(host.path(1).state, "standby");
    EXPECT_EQ(host.resets(), 0);
  }
}

TEST(Ports, AFailbackDoesNotWaitForAMendedPathsNextAttempt) {
  expect_guarded("failback_ends_a_rest", [] {
    DeviceRig rig({.alua = Alua::announced});
    auto paths = san::in_process_paths(rig.world, rig.array, "alpha", 2);
    auto& first = static_cast<san::InProcessPath&>(*paths[0]);
    const auto host = *rig.world.run(open_paths(rig.world, std::move(paths)));
    first.hang_logins_at(1, true);
    first.disconnect();
    rig.world.run_for(7s);
    first.hang_logins_at(1, false);
    rig.world.run_for(2s);
    rig.array.inject(on(2, standby));
    const auto write = rig.start(rig.fill(*host, {{5}, 1}, 1));
    rig.world.run_for(1s);
    const bool is_written = *write && **write;
    rig.world.run(host->close());
    rig.world.run_for(1s);
    return is_written;
  });
}

TEST(Ports, AShortTransitionCostsLittleMoreThanItsLength) {
  BusyHost host(Alua::quiet, 2);
  host.array.inject({.effect = transitioning, .duration = 100ms});
  EXPECT_EQ(host.used_after(1s), (Portals{1, 2}));
  EXPECT_LT(host.slowest, 300ms);
}

TEST(Ports, AGroupIsFoundAmongOthersOfAnySize) {
  const Bytes groups{0,    0, 0, 36,                                      //
                     0x80, 0, 0, 1,  0, 0, 0, 2, 0, 0, 0, 1, 0, 0, 0, 2,  //
                     0x05, 0, 0, 2,  0, 0, 0, 0,                          //
                     0x82, 0, 1, 0,  0, 0, 0, 1, 0, 0, 0, 3};
  EXPECT_EQ(scsi::parse_port_state(groups, {1}), PortState::optimised);
  EXPECT_EQ(scsi::parse_port_state(groups, {2}), std::nullopt);
  EXPECT_EQ(scsi::parse_port_state(groups, {256}), PortState::standby);
  EXPECT_EQ(scsi::parse_port_state(groups, {3}), std::nullopt);
  EXPECT_EQ(scsi::parse_port_state(std::span(groups).first(30), {256}), std::nullopt);
}

TEST(Troubles, APathThatFallsSilentNowAndThenCarriesNothing) {
  expect_guarded("troubled_path_is_avoided", [] {
    BusyHost host(Alua::none, 4);
    for (Duration at = 0s; at < 60s; at += 10s) {
      host.world.schedule(at + 300ms, [&] { host.set(3, hold_in_fabric, 3s); });
    }
    host.world.run_for(10s);
    host.slowest = 0s;
    const bool was_avoided = host.used_after(0s, 50s) == Portals{1, 2, 4} && host.slowest < 1ms;
    EXPECT_EQ(host.path(3).trouble, "silent");
    EXPECT_EQ(host.used_after(15s), (Portals{1, 2, 3, 4}));
    EXPECT_EQ(host.resets(), 0);
    return was_avoided;
  });
}

TEST(Troubles, ASlowPathIsAvoidedUntilItIsTheOnlyOne) {
  BusyHost host(Alua::none, 2);
  host.array.inject({.effect = slow, .scope = {.portal = 1}, .delay = 30ms});
  EXPECT_EQ(host.used_after(7s), Portals{2});
  EXPECT_EQ(host.path(1).trouble, "slow");
  host.set(2, standby);
  EXPECT_EQ(host.used_after(1s), Portals{1});
}

TEST(Troubles, APathThatKeepsLosingItsConnectionIsAvoided) {
  BusyHost host(Alua::none, 2);
  for (const Portals& expected : {Portals{1, 2}, Portals{1}}) {
    host.world.run_for(5s);
    host.array.drop_connections({.portal = 2});
    EXPECT_EQ(host.used_after(4s), expected);
  }
  EXPECT_EQ(host.path(2).trouble, "flapping");
}

TEST(Troubles, WhatBefallsTheWholeArrayIsHeldAgainstNoPath) {
  BusyHost host(Alua::none, 4);
  for (int round = 0; round < 3; ++round) {
    host.array.inject({.effect = hold_inside, .duration = 2500ms});
    host.world.run_for(4300ms);
    host.array.drop_connections({});
    host.world.run_for(4300ms);
    host.array.meddle(san::Management::reset);
    ASSERT_EQ(host.used_after(4s), (Portals{1, 2, 3, 4}));
  }
}

TEST(FailingPort, FailsNoCommandThatAnotherCanCarryOut) {
  for (const bool has_fua : {true, false}) {
    expect_guarded("failed_command_tries_the_other_ports", [&] {
      DeviceRig rig({.force_unit_access = has_fua});
      Device& device = rig.join("alpha", DeviceRig::key_of(1), 3);
      for (const uint16_t portal : {1, 3}) {
        rig.array.inject(
            {.effect = port_failure,
             .scope = {.portal = portal,
                       .operations = {has_fua ? Operation::write : Operation::flush}}});
      }
      for (uint8_t value = 1; value < 10; ++value) {
        if (!rig.write(device, value, value)) return false;
      }
      rig.array.power_cut({.loss = san::PowerCut::Loss::everything});
      EXPECT_EQ(rig.on_medium(1), 1);
      EXPECT_EQ(rig.on_medium(9), 9);
      return device.paths()[0].trouble == "failing" && device.paths()[1].trouble.empty();
    });
  }
}

TEST(FailingPort, FailsNoCommandWhileAnotherIsLoggingIn) {
  expect_guarded("failed_command_awaits_the_other_ports", [] {
    DeviceRig rig({.login_time = 2s});
    Device& device = rig.join("alpha", DeviceRig::key_of(1), 2);
    rig.world.run_for(5s);
    rig.array.inject({.effect = port_failure, .scope = {.portal = 2}});
    rig.array.drop_connections({.portal = 1});
    rig.world.run_for(1100ms);  // the host has noticed
    return rig.write(device, 8, 1).has_value();
  });
}

TEST(FailingPort, GivesItsErrorIfTheOtherStaysAway) {
  DeviceRig rig;
  Device& device = rig.join("alpha", DeviceRig::key_of(1), 2);
  rig.array.inject({.effect = port_failure, .scope = {.portal = 2}});
  rig.cut_off("alpha", 1);
  const Instant start = rig.world.now();
  EXPECT_TRUE(failed_with(rig.world.run(DeviceRig::first_byte(device, 8)), Code::io));
  EXPECT_LT(rig.world.now() - start, 11s);
}

TEST(FailingPort, MakesNoSectorUnreadableIfEveryPortFailsEverything) {
  expect_guarded("outage_is_no_damage", [] {
    DeviceRig rig;
    Device& device = rig.join("alpha", DeviceRig::key_of(1), 2);
    rig.array.inject({.effect = port_failure});
    return failed_with(rig.world.run(DeviceRig::first_byte(device, 8, Lane::metadata)),
                       Code::not_ready);
  });
}

TEST(FailingPort, IsNotBlamedForWhatEveryPortFails) {
  DeviceRig rig;
  Device& device = rig.join("alpha", DeviceRig::key_of(1), 2);
  rig.array.inject({.effect = port_failure});
  EXPECT_TRUE(failed_with(rig.write(device, 8, 1), Code::io));
  for (const PathState& path : device.paths()) EXPECT_EQ(path.trouble, "");
}

}  // namespace
}  // namespace atsfs
