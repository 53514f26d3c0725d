// What SPC and SBC let an array answer, and what it may change under a host.
#include "device/scsi/ending.h"
#include "device/scsi/scsi.h"
#include "tests/support/device_fixture.h"

namespace atsfs {
namespace {

using san::Effect;
using san::Operation;

constexpr Key alpha_key = DeviceRig::key_of(1), beta_key = DeviceRig::key_of(2);
constexpr san::PowerCut lose_everything{.loss = san::PowerCut::Loss::everything};

// A session's whole life. Each step must succeed, and must have happened.
bool works(DeviceRig& rig) {
  Device& beta = rig.join("beta", beta_key);
  auto opened = rig.world.run(san::open_in_process(rig.world, rig.array, "alpha", 1, {}));
  if (!opened) return false;
  Device& device = **opened;
  const Extent zeroed{{6}, 1};
  const bool all = rig.world.run(device.register_key(alpha_key)) &&
                   rig.world.run(rig.fill(device, {{5}, 2}, 1)) &&
                   rig.world.run(device.zero({&zeroed, 1}, Lane::data)) &&
                   rig.world.run(rig.first_byte(device, 5)) == 1 &&
                   rig.world.run(rig.swap(device, 9, 0, 2)) &&
                   rig.world.run(rig.swap(device, 9, 0, 3)) == false &&
                   rig.world.run(device.preempt(beta_key)) && !rig.write(beta, 5, 4) &&
                   rig.world.run(device.flush(Lane::data));
  rig.world.run(device.close());
  rig.array.power_cut(lose_everything);
  return all && rig.on_medium(5) == 1 && rig.on_medium(6) == 0 && rig.on_medium(9) == 2;
}

// With the fault on each of its commands in turn.
bool works_despite(Effect effect) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    for (uint64_t skip = 0;; ++skip) {
      DeviceRig rig({.descriptor_sense = seed % 2 == 0}, seed);
      rig.array.inject({.effect = effect, .scope = {"alpha"}, .count = 1, .skip = skip});
      if (!works(rig)) return false;
      if (rig.array.faults().front().second.count == 1) break;
    }
  }
  return true;
}

TEST(OddAnswers, ARemarkIsNoFailure) {
  expect_guarded("no_sense_is_no_verdict", [] { return works_despite(Effect::recovered_error); });
}
TEST(OddAnswers, APreemptionWithARecoveredErrorHasDrained) {
  const Bytes sense{0x72, 0x01, 0x17, 0x01};
  const auto command = scsi::reservation_out(scsi::ReservationAction::preempt_and_abort, 1, 2);
  EXPECT_EQ(scsi::to_reply(command, {.status = 0x02, .sense = sense}).outcome, Outcome::good);
}
TEST(OddAnswers, ADeferredErrorIsNoAnswer) { EXPECT_TRUE(works_despite(Effect::deferred_error)); }
TEST(OddAnswers, ASenseMayBeCutShort) { EXPECT_TRUE(works_despite(Effect::cut_sense)); }
TEST(OddAnswers, AnAbortedCommandMayHaveRun) { EXPECT_TRUE(works_despite(Effect::abort_late)); }
TEST(OddAnswers, NotReadyIsWaitedOut) { EXPECT_TRUE(works_despite(Effect::not_ready)); }

TEST(OddAnswers, ADeferredErrorGetsAWriteThatAwaitsItsFlushSentAgain) {
  DeviceRig rig({.force_unit_access = false});
  Device& device = rig.join("alpha", alpha_key);
  rig.array.inject({.effect = Effect::deferred_error,
                    .scope = {.operations = {san::Operation::flush}},
                    .count = 1});
  ASSERT_TRUE(rig.write(device, 5, 1));
  EXPECT_EQ(rig.count("alpha", san::Operation::write), 2);
}

TEST(OddAnswers, SoDoesAFlushThatFailsInTheTransport) {
  expect_guarded("flush_may_fail_in_the_transport", [] {
    DeviceRig rig({.force_unit_access = false});
    Device& device = rig.join("alpha", alpha_key);
    rig.array.inject({.effect = Effect::target_failure,
                      .scope = {.operations = {san::Operation::flush}},
                      .count = 1});
    EXPECT_TRUE(rig.write(device, 5, 1));
    return rig.count("alpha", san::Operation::write) == 2;
  });
}

TEST(OddAnswers, NotReadyWithoutItsReasonIsWaitedOut) {
  expect_guarded("not_ready_needs_no_reason", [] {
    for (uint64_t seed = 1; seed <= 20; ++seed) {
      DeviceRig rig({}, seed);
      Device& device = rig.join("alpha", alpha_key);
      rig.array.inject({.effect = Effect::not_ready, .count = 1});
      rig.array.inject({.effect = Effect::cut_sense, .count = 1});
      if (!rig.write(device, 5, 1)) return false;
    }
    return true;
  });
}

TEST(OddAnswers, SpaceThatIsBeingAllocatedIsWaitedFor) {
  expect_guarded("allocation_is_a_stall", [] {
    DeviceRig rig;
    Device& device = rig.join("alpha", alpha_key);
    rig.array.inject({.effect = Effect::allocating, .duration = 90s});
    return rig.write(device, 5, 1).has_value();
  });
}

TEST(OddAnswers, WriteProtectionIsNamed) {
  DeviceRig rig;
  Device& device = rig.join("alpha", alpha_key);
  rig.array.inject({.effect = Effect::write_protected, .count = 1});
  const Status status = rig.write(device, 5, 1);
  ASSERT_TRUE(failed_with(status, Code::io));
  EXPECT_THAT(status.error().message, testing::HasSubstr("write-protected"));
  EXPECT_TRUE(rig.write(device, 5, 1));
}

TEST(OddAnswers, TheLunsNameMayComeLateInItsPage) {
  expect_guarded("long_page_is_read_whole", [] {
    DeviceRig rig({.long_pages = true});
    auto device = rig.world.run(san::open_in_process(rig.world, rig.array, "alpha", 3, {}));
    if (device) rig.world.run((*device)->close());
    return device.has_value();
  });
}

san::Configuration cache_on(bool notice) { return {true, MiB, MiB, notice}; }

TEST(Reconfiguring, ACacheThatIsSwitchedOnIsFlushed) {
  DeviceRig rig({.volatile_cache = false});
  Device& device = rig.join("alpha", alpha_key, 2);
  rig.array.reconfigure(cache_on(true));
  for (uint64_t sector : {5, 6}) ASSERT_TRUE(rig.write(device, sector, 1));
  ASSERT_TRUE(rig.world.run(device.flush(Lane::data)));
  rig.array.power_cut(lose_everything);
  EXPECT_TRUE(rig.on_medium(5) == 1 && rig.on_medium(6) == 1);
}

TEST(Reconfiguring, ACacheThatIsSwitchedOnAsAPathComesUpIsFlushed) {
  expect_guarded("cache_mode_is_read_last", [] {
    DeviceRig rig({.volatile_cache = false});
    Device& device = rig.open("alpha");
    const san::FaultId read = rig.hold_next(san::Operation::read, Effect::hold_in_fabric, "alpha");
    const auto registered = rig.start(device.register_key(alpha_key));
    EXPECT_FALSE(*registered);
    rig.array.reconfigure(cache_on(true));
    rig.array.clear(read);
    EXPECT_TRUE(rig.write(device, 5, 1));
    EXPECT_TRUE(rig.world.run(device.flush(Lane::data)));
    rig.array.power_cut(lose_everything);
    return rig.on_medium(5) == 1 && device.info().volatile_cache;
  });
}

TEST(Reconfiguring, ACacheThatIsSwitchedOnInSilenceIsFoundWithinASecond) {
  expect_guarded("cache_mode_is_watched", [] {
    DeviceRig rig({.volatile_cache = false});
    Device& device = rig.join("alpha", alpha_key);
    rig.array.reconfigure(cache_on(false));
    EXPECT_TRUE(rig.write(device, 5, 1));
    EXPECT_TRUE(rig.world.run(device.flush(Lane::data)));
    rig.world.run_for(1010ms);
    rig.array.power_cut(lose_everything);
    return rig.on_medium(5) == 1 && device.info().volatile_cache;
  });
}

TEST(Reconfiguring, AFailedFlushOfANewCacheTakesNoCompareAndWriteWithIt) {
  DeviceRig rig({.volatile_cache = false});
  Device& device = rig.join("alpha", alpha_key);
  const SectorBytes before{}, after{1};
  rig.array.reconfigure(cache_on(false));
  EXPECT_EQ(rig.world.run(device.compare_and_write({5}, before, after, Lane::data)), true);
  rig.world.run_for(1010ms);
  rig.array.inject({Effect::medium_error, {.operations = {san::Operation::flush}}, {}, 1});
  EXPECT_FALSE(rig.world.run(device.flush(Lane::data)));
  rig.array.drop_cache();
  EXPECT_EQ(rig.on_medium(5), 1);
}

bool asks_for_a_mode(const Command& command) { return command.cdb[0] == 0x5A; }

// A port that rejects some commands. By default it has no page on its cache.
class TersePath final : public Path {
 public:
  TersePath(DeviceRig& rig, san::Nexus nexus, bool (*rejects)(const Command&) = asks_for_a_mode)
      : path_(rig.world, rig.array, std::move(nexus)), rejects_(rejects) {}

  std::string name() const override { return path_.name(); }
  Task<Status> connect() override { return path_.connect(); }
  void disconnect() override { path_.disconnect(); }
  bool is_connected() const override { return path_.is_connected(); }
  Task<Reply> reset_unit() override { return path_.reset_unit(); }
  Task<Reply> execute(const Command& command) override {
    if (!rejects_(command)) co_return co_await path_.execute(command);
    co_return Reply{Outcome::check_condition, {.key = 0x5, .code = 0x2400}};
  }

 private:
  san::InProcessPath path_;
  bool (*const rejects_)(const Command&);
};

bool writes_durably_although(san::Options options, bool (*rejects)(const Command&)) {
  DeviceRig rig(options);
  std::vector<std::unique_ptr<Path>> paths;
  paths.push_back(std::make_unique<TersePath>(rig, san::Nexus{"iqn:alpha:1", 1, 1}, rejects));
  const auto device = rig.world.run(open_paths(rig.world, std::move(paths))).value();
  const Status written = rig.write(*device, 5, 1);
  rig.world.run(device->close());
  rig.array.drop_cache();
  return written && rig.on_medium(5) == 1;
}

TEST(Reconfiguring, AnArrayMayCeaseToTakeFua) {
  expect_guarded("rejected_fua_is_done_without", [] {
    return writes_durably_although({}, [](const Command& command) {
      return command.cdb[0] == 0x8A && (command.cdb[1] & 0x08);
    });
  });
}

TEST(OddAnswers, OnlyAnArrayWithNoCacheMayKnowNoFlush) {
  auto writes = [](bool has_cache) {
    return writes_durably_although({.volatile_cache = has_cache, .force_unit_access = false},
                                   [](const Command& command) { return command.cdb[0] == 0x35; });
  };
  expect_guarded("flush_may_be_unknown_without_a_cache", [&] { return writes(false); });
  EXPECT_FALSE(writes(true));
}

TEST(Reconfiguring, ACacheThatWasOnlySupposedLeavesNothingToSendAgain) {
  DeviceRig rig({.volatile_cache = false});
  rig.cut_off("alpha", 2);
  std::vector<std::unique_ptr<Path>> paths;
  paths.push_back(std::make_unique<TersePath>(rig, san::Nexus{"iqn:alpha:1", 1, 1}));
  paths.push_back(
      std::make_unique<san::InProcessPath>(rig.world, rig.array, san::Nexus{"iqn:alpha:2", 2, 2}));
  const auto device = rig.world.run(open_paths(rig.world, std::move(paths))).value();
  EXPECT_TRUE(rig.write(*device, 5, 1));
  rig.release_everything();  // the second port says that the cache is off
  EXPECT_EQ(rig.usable_paths(*device), 2u);
  EXPECT_TRUE(rig.world.run(device->flush(Lane::data)));

  EXPECT_TRUE(rig.write(rig.open("beta"), 5, 2));
  rig.array.drop_connections({"alpha"});
  rig.world.run_for(5s);
  rig.world.run(device->close());
  EXPECT_TRUE(rig.on_medium(5) == 2);
}

TEST(Reconfiguring, AskingForTheCacheModeKeepsTheNewSize) {
  DeviceRig rig({.bytes = GiB, .volatile_cache = false});
  Device& device = rig.join("alpha", alpha_key);
  ASSERT_TRUE(rig.array.grow(2 * GiB));
  ASSERT_TRUE(rig.world.run(device.refresh_info()));
  rig.world.run_for(3s);
  EXPECT_EQ(device.info().sectors, 2 * GiB / sector_bytes);
}

TEST(Reconfiguring, ALowerLimitSplitsWrites) {
  for (bool notice : {true, false}) {
    DeviceRig rig;
    Device& device = rig.join("alpha", alpha_key);
    ASSERT_TRUE(rig.world.run(rig.fill(device, {{0}, 2048}, 1)));
    rig.array.reconfigure({true, 64 * KiB, 64 * KiB, notice});
    ASSERT_TRUE(rig.world.run(rig.fill(device, {{2048}, 2048}, 2)));
    rig.array.power_cut(lose_everything);
    ASSERT_TRUE(rig.world.run(device.flush(Lane::data)));
    EXPECT_TRUE(rig.on_medium(2047) == 1 && rig.on_medium(4095) == 2);
  }
}

// A failed takeover ends a mount unless it was recalled, so no wording may decide that.
TEST(Recall, IsKnownByItsCodeAndNotByItsWords) {
  EXPECT_TRUE(was_recalled(fail(recalled().code, "cannot flush: {}", recalled().message)));
  EXPECT_FALSE(was_recalled(fail(Code::not_ready, "{}", recalled().message)));
  EXPECT_EQ(to_errno(recalled().code), EAGAIN);
}

}  // namespace
}  // namespace atsfs
