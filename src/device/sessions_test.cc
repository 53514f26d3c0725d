// Arrays that take liberties with logins, notices and lists of keys.
#include "tests/support/device_fixture.h"

namespace atsfs {
namespace {

using san::Effect;
using san::LoginWait;
using san::Operation;

constexpr Key alpha_key = DeviceRig::key_of(1), beta_key = DeviceRig::key_of(2),
              next_key = DeviceRig::key_of(3);

TEST(LateLogin, AnOldCopyNeverLandsAfterItsRetry) {
  for (LoginWait wait : {LoginWait::commands, LoginWait::medium_access}) {
    expect_guarded("login_proves_nothing", [&] {
      DeviceRig rig({.volatile_cache = false, .login_wait = wait, .old_session_lingers = 300ms});
      Device& device = rig.join("alpha", alpha_key, 2);
      rig.hold_next(Operation::write, Effect::hold_inside, "alpha");
      auto first = rig.start(rig.fill(device, {{5}, 1}, 1));
      rig.array.drop_connections({"alpha", rig.array.held().at(0).nexus.portal});
      EXPECT_TRUE(rig.world.run_until([&] { return first->has_value(); }, 5s));
      EXPECT_TRUE(rig.write(device, 5, 2));
      rig.release_everything();
      return rig.on_medium(5) == 2;
    });
  }
}

// On a host's only path this holds up its heartbeat, so it must end within the default grace.
TEST(LateLogin, AnyOneOfItsCommandsMayBeStuck) {
  for (Effect place : {Effect::hold_in_fabric, Effect::hold_inside, Effect::hold_reply}) {
    uint64_t skip = 0;
    for (;; ++skip) {
      DeviceRig rig;
      Device& device = rig.join("alpha", alpha_key);
      rig.array.inject({.effect = place, .scope = {"alpha"}, .count = 1, .skip = skip});
      rig.array.drop_connections({"alpha"});
      rig.world.run_for(10ms);
      ASSERT_TRUE(rig.world.run_until([&] { return rig.usable_paths(device) == 1; }, 12s)) << skip;
      if (rig.array.faults().front().second.count == 1) break;
      EXPECT_TRUE(rig.write(device, 5, 1));
    }
    EXPECT_GE(skip, 10u);
  }
}

TEST(LateLogin, APredecessorIsDrainedOnlyOnceItsWritesHaveLanded) {
  expect_guarded("read_outlasts_old_sessions", [] {
    DeviceRig rig({.login_wait = LoginWait::medium_access, .old_session_lingers = 3s});
    Device& old = rig.join("alpha", alpha_key);
    rig.hold_next(Operation::write, Effect::hold_inside, "alpha");
    rig.start(rig.fill(old, {{5}, 1}, 1));
    old.abandon("a crash");
    Device& successor = rig.join("alpha", next_key);
    EXPECT_EQ(rig.world.run(successor.preempt(alpha_key, 0b1)), Preemption::drained);
    const int when_drained = rig.on_medium(5);
    rig.release_everything();
    return rig.on_medium(5) == when_drained;
  });
}

TEST(KeyHandover, AKeyThatIsListedIsNotTakenForLost) {
  expect_guarded("listed_key_is_waited_for", [] {
    DeviceRig rig({.key_handover = 35ms});
    Device& device = rig.join("alpha", alpha_key);
    rig.array.drop_connections({"alpha"});
    return rig.write(device, 5, 1).has_value();
  });
}

TEST(KeyHandover, ARegistrationThatChangedNothingIsMadeAgain) {
  expect_guarded("registration_is_confirmed", [] {
    DeviceRig rig({.key_handover = 35ms});
    rig.join("alpha", alpha_key).abandon("a crash");
    Device& successor = rig.open("alpha");
    return rig.world.run(successor.register_key(next_key)) && rig.write(successor, 5, 1) &&
           rig.world.run(successor.registered_keys()) == std::vector{next_key};
  });
}

TEST(KeyHandover, APreemptedHostIsStillFencedAtOnce) {
  DeviceRig rig({.key_handover = 1s});
  Device &alpha = rig.join("alpha", alpha_key), &beta = rig.join("beta", beta_key);
  rig.array.drop_connections({"alpha"});
  auto write = rig.start(rig.fill(alpha, {{5}, 1}, 1));
  ASSERT_TRUE(rig.world.run(beta.preempt(alpha_key)));
  rig.world.run_for(100ms);
  ASSERT_TRUE(*write);
  EXPECT_TRUE(failed_with(**write, Code::fenced));
}

TEST(Notices, ASlowResetEndsHoweverItIsAnnounced) {
  expect_guarded("any_reset_notice_counts", [] {
    DeviceRig rig({.vague_resets = true});
    Device &alpha = rig.join("alpha", alpha_key), &beta = rig.join("beta", beta_key);
    rig.array.inject({.effect = Effect::slow_abort, .scope = {"alpha"}, .delay = 2s});
    auto reset = rig.start(beta.reset());
    for (int reads = 0; reads < 20; ++reads) {
      rig.start(rig.first_byte(beta, 0));
      rig.world.run_for(500ms);
    }
    EXPECT_TRUE(rig.write(alpha, 5, 1));
    return *reset && alpha.info().resets_noticed > 0;
  });
}

TEST(Notices, AHarmlessOneMayHideAnAbort) {
  expect_guarded("notice_may_hide_another", [] {
    DeviceRig rig({.bytes = GiB, .silent_aborts = true, .one_notice = true});
    Device& device = rig.join("alpha", alpha_key);
    rig.hold_next(Operation::write, Effect::hold_inside, "alpha");
    auto write = rig.start(rig.fill(device, {{5}, 1}, 1));
    EXPECT_TRUE(rig.array.grow(2 * GiB));
    rig.array.meddle(san::Management::clear_task_set);
    rig.world.run_for(4s);
    return *write && **write;
  });
}

TEST(Notices, AHarmlessOneMayHideAnAbortWhileAPathComesUp) {
  expect_guarded("notice_ends_a_slow_login", [] {
    DeviceRig rig({.bytes = GiB, .silent_aborts = true, .one_notice = true});
    Device& device = rig.join("alpha", alpha_key);
    rig.array.inject({.effect = Effect::hold_inside,
                      .scope = {"alpha", {}, {Operation::reserve_in}},
                      .count = 1});
    rig.array.drop_connections({"alpha"});
    auto write = rig.start(rig.fill(device, {{5}, 1}, 1));
    rig.world.run_for(300ms);
    EXPECT_FALSE(*write);
    EXPECT_TRUE(rig.array.grow(2 * GiB));
    rig.array.meddle(san::Management::clear_task_set);
    rig.world.run_for(4s);
    return *write && **write;
  });
}

Task<bool> say(bool answer) { co_return answer; }

TEST(Resets, OneThatHasWaitedForAnotherIsAskedAboutAgain) {
  DeviceRig rig;
  Device& device = rig.join("alpha", alpha_key);
  const auto held =
      rig.array.inject({Effect::hold_in_fabric, {"alpha", {}, {Operation::management}}});
  auto first = rig.start(device.reset());
  rig.world.run_for(1s);
  bool is_wanted = true;
  auto second = rig.start(device.reset([&] { return say(is_wanted); }));
  rig.world.run_for(1s);
  is_wanted = false;
  rig.array.clear(held);
  rig.world.run_for(5s);
  ASSERT_TRUE(*first && *second);
  EXPECT_TRUE(**first);
  EXPECT_TRUE(failed_with(**second, Code::not_ready));
}

TEST(Notices, AConflictMayStandInForTheNewsOfAPreemption) {
  expect_guarded("conflict_to_a_probe_counts", [] {
    DeviceRig rig({.silent_aborts = true, .eager_conflicts = true});
    Device &alpha = rig.join("alpha", alpha_key), &beta = rig.join("beta", beta_key);
    rig.hold_next(Operation::write, Effect::hold_inside, "alpha");
    auto write = rig.start(rig.fill(alpha, {{5}, 1}, 1));
    EXPECT_TRUE(rig.world.run(beta.preempt(alpha_key)));
    rig.world.run_for(4s);
    return *write && failed_with(**write, Code::fenced);
  });
}

TEST(Notices, AStrangerHearsThemBehindAConflict) {
  DeviceRig rig({.eager_conflicts = true});
  rig.join("alpha", alpha_key);
  EXPECT_EQ(rig.world.run(rig.open("beta").registered_keys(), 1s), std::vector{alpha_key});
}

TEST(ListsOfKeys, OneThatIsCutShortIsAskedForAgain) {
  DeviceRig rig({.repeated_keys = true});
  Device &alpha = rig.join("alpha", alpha_key), &beta = rig.join("beta", beta_key);
  rig.array.inject({.effect = Effect::short_keys, .count = 2});
  EXPECT_EQ(rig.world.run(alpha.registered_keys()), (std::vector{alpha_key, beta_key}));
  rig.array.inject({.effect = Effect::short_keys, .count = 2});
  EXPECT_EQ(rig.world.run(beta.is_reserved()), true);
}

TEST(ListsOfKeys, HalfAReservationIsNotAForeignOne) {
  DeviceRig rig;
  Device& device = rig.join("alpha", alpha_key);
  rig.array.inject({.effect = Effect::short_keys, .duration = 1min});
  EXPECT_TRUE(failed_with(rig.world.run(device.is_reserved()), Code::io));
  rig.array.drop_connections({"alpha"});
  EXPECT_TRUE(rig.write(device, 5, 1));
}

TEST(Identity, TheOrderOfALunsNamesDoesNotMatter) {
  DeviceRig rig({.shifting_designators = true});
  auto device = rig.world.run(san::open_in_process(rig.world, rig.array, "alpha", 2));
  ASSERT_TRUE(device) << device.error().message;
  EXPECT_EQ(rig.usable_paths(**device), 2u);
  rig.world.run((*device)->close());
}

// As LIO's user backstore: it fills all the room, past the answer's end with what its buffer last
// held.
class PaddingPath final : public Path {
 public:
  PaddingPath(std::unique_ptr<Path> path, uint8_t padding)
      : path_(std::move(path)), padding_(padding) {}

  std::string name() const override { return path_->name(); }
  Task<Status> connect() override { return path_->connect(); }
  void disconnect() override { path_->disconnect(); }
  bool is_connected() const override { return path_->is_connected(); }
  Task<Reply> reset_unit() override { return path_->reset_unit(); }

  Task<Reply> execute(const Command& command) override {
    scatter(Bytes(total_bytes(command.data_in), padding_), command.data_in);
    Reply reply = co_await path_->execute(command);
    reply.missing_bytes = 0;
    co_return reply;
  }

 private:
  const std::unique_ptr<Path> path_;
  const uint8_t padding_;
};

TEST(Identity, WhatFollowsAPagesEndIsNoPartOfIt) {
  expect_guarded("page_ends_where_it_says", [] {
    DeviceRig rig;
    auto paths = san::in_process_paths(rig.world, rig.array, "alpha", 2);
    for (uint8_t padding = 1; auto& path : paths) {
      path = std::make_unique<PaddingPath>(std::move(path), padding++);
    }
    auto device = rig.world.run(open_paths(rig.world, std::move(paths)));
    const bool has_one_identity = device && (*device)->info().fingerprint != 0;
    if (device) rig.world.run((*device)->close());
    return has_one_identity;
  });
}

}  // namespace
}  // namespace atsfs
