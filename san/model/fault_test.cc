// Each fault does what fault.h says, to the commands in its scope and to no others.
#include <gtest/gtest.h>

#include <bit>
#include <set>

#include "san/model/fault_table.h"
#include "san/model/test_rig.h"

namespace atsfs::san::rig {
namespace {

std::vector<uint64_t> order_of_execution(uint64_t seed, Options options, bool stalled) {
  Bench bench(options, seed);
  std::vector<uint64_t> order;
  bench.array.audit(
      [&](const AuditEvent& event) { order.push_back(event.command->ranges[0].first); });
  if (stalled) bench.array.inject({.effect = Effect::hold_inside, .duration = 90s});
  for (uint64_t sector = 0; sector < 3; ++sector) bench.a.send(write(sector, 1));
  bench.time.run_for(91s);
  return order;
}

TEST(Faults, StallsAndDelaysGiveEveryOrderAndReplayFromTheSeed) {
  for (bool stalled : {false, true}) {
    Options options{.fabric_delay = {0s, stalled ? 0ms : 1ms}};
    std::set<std::vector<uint64_t>> orders;
    for (uint64_t seed = 0; seed < 100; ++seed) {
      auto order = orders.insert(order_of_execution(seed, options, stalled)).first;
      EXPECT_EQ(*order, order_of_execution(seed, options, stalled));
    }
    EXPECT_EQ(orders.size(), 6u);
  }
}

TEST(Faults, HostsShareOneLinkAndOneTaskSet) {
  Bench slow({.link_bytes_per_second = 1000});
  const Instant start = slow.time.now();
  slow.a.send(write(1, 1));
  EXPECT_TRUE(slow.b.run(write(2, 1)).good());
  EXPECT_GT(slow.time.now() - start, 1s);

  Bench small({.task_set_size = 1});
  const FaultId hold = small.inject(Effect::hold_inside, "a");
  small.a.send(write(1, 1));
  EXPECT_EQ(small.b.run(write(2, 1)).status, ScsiStatus::task_set_full);
  small.array.clear(hold);
  EXPECT_TRUE(small.b.run(write(2, 1)).good());
}

TEST(Faults, HostsQueueForAnArrayThatIsShortOfCommands) {
  Bench bench({.commands_per_second = 10});
  const Instant start = bench.time.now();
  for (uint64_t sector = 0; sector < 9; ++sector) bench.a.send(write(sector, 1));
  EXPECT_TRUE(bench.b.run(write(9, 1)).good());
  EXPECT_NEAR((bench.time.now() - start) / 1ms, 1000, 1);
}

TEST(Faults, OneLockQueuesEveryHostsComparisonsAndNoPlainWrite) {
  Bench bench({.compare_lock_time = 100ms});
  const Instant start = bench.time.now();
  for (uint64_t sector = 0; sector < 9; ++sector) bench.a.send(compare_and_write(sector, 0, 1));
  EXPECT_TRUE(bench.b.run(write(20, 1)).good());
  EXPECT_LT(bench.time.now() - start, 100ms);
  EXPECT_TRUE(bench.b.run(compare_and_write(9, 0, 1)).good());
  EXPECT_NEAR((bench.time.now() - start) / 1ms, 1000, 1);
}

TEST(Faults, ALooseCompareAndWriteMissesAPlainWriteButNoOtherOfItsKind) {
  for (bool loose : {false, true}) {
    for (bool rival_is_plain : {false, true}) {
      Bench bench({.loose_compare_and_write = loose});
      const FaultId hold = bench.inject(Effect::hold_inside, "a");
      const Pending swap = bench.a.send(compare_and_write(5, 0, 1));
      EXPECT_TRUE(bench.b.run(rival_is_plain ? write(5, 2) : compare_and_write(5, 0, 2)).good());
      bench.array.clear(hold);
      EXPECT_EQ(bench.a.wait(swap).good(), loose && rival_is_plain);
      EXPECT_EQ(bench.content(5), loose && rival_is_plain ? 1 : 2);
    }
  }
}

TEST(Faults, SomeOddAnswersComeAfterTheWriteAndSomeInItsPlace) {
  using enum Effect;
  for (Effect effect : {recovered_error, cut_sense, abort_late, fail_late, deferred_error,
                        not_ready, allocating, write_protected}) {
    Bench bench;
    bench.inject(effect, "a");
    EXPECT_EQ(bench.a.run(write(5, 1)).status, ScsiStatus::check_condition) << int(effect);
    const bool lands = effect == recovered_error || effect == cut_sense || effect == abort_late ||
                       effect == fail_late;
    EXPECT_EQ(bench.content(5), lands) << int(effect);
  }
}

TEST(Faults, AHostIsNamedInAnyCase) {
  const Nexus nexus{.initiator = "iqn.2027-01.dev.atsfs:alpha:1"};
  EXPECT_TRUE(covers(Scope{.host = "Alpha"}, nexus, {}));
  EXPECT_FALSE(covers(Scope{.host = "Alph"}, nexus, {}));
}

TEST(Faults, LatencyDoesNotLimitConcurrency) {
  Bench bench({.service_delay = {200us, 200us}});
  Duration start = bench.time.elapsed();
  for (uint64_t sector = 0; sector < 1000; ++sector) bench.a.send(write(sector, 1));
  bench.a.run(flush());
  EXPECT_EQ(bench.time.elapsed() - start, 200us);
}

TEST(Faults, AChosenCommandIsHeldAndReleased) {
  Bench bench;
  bench.array.inject(
      {.scope = {"a", {}, {Operation::write}, SectorRange{10, 2}}, .count = 1, .skip = 1});
  for (const Request& request : {read(10), write(12, 1), write(10, 1)}) {
    EXPECT_TRUE(*bench.a.send(request));
  }
  EXPECT_TRUE(*bench.b.send(write(11, 1)));
  Pending held = bench.a.send(write(11, 2));
  EXPECT_TRUE(*bench.a.send(write(11, 3)));
  ASSERT_EQ(bench.array.held().size(), 1u);
  CommandId id = bench.array.held()[0].id;
  EXPECT_TRUE(bench.array.release(id));
  EXPECT_FALSE(bench.array.release(id));
  EXPECT_TRUE(bench.a.wait(held).good());
  EXPECT_EQ(bench.content(11), 2);
}

TEST(Faults, OverlappingStallsHoldUntilTheLastEnds) {
  Bench bench;
  bench.array.inject({.duration = 1s});
  bench.array.inject({.duration = 5s});
  bench.a.run(write(0, 1));
  EXPECT_EQ(bench.time.elapsed(), 5s);
}

TEST(Faults, AStallOfExistingSessionsSparesANewOne) {
  Bench bench;
  bench.array.inject({.scope = {.newest_session = bench.array.newest_session()}});
  bench.a.log_in();
  EXPECT_TRUE(*bench.a.send(write(0, 1)));
  EXPECT_FALSE(*bench.b.send(write(0, 2)));
}

TEST(Faults, ACompareAndWriteCanWinWithoutItsSenderHearing) {
  for (Effect effect : {Effect::lose_reply, Effect::hold_reply}) {
    Bench bench;
    bench.inject(effect, "a");
    Pending pending = bench.a.send(compare_and_write(0, 0, 1));
    EXPECT_EQ(bench.content(0), 1);
    EXPECT_FALSE(pending->value_or(Reply{.delivered = false}).delivered);
  }
}

TEST(Faults, AnInterceptorTearsTheSectorsThatItChooses) {
  Bench bench;
  bench.array.intercept([](const CommandView&) { return Treatment{Effect::tear, false, 0b101}; });
  EXPECT_EQ(bench.a.run(write(0, 1, 4)).sense, sense::aborted_command);
  for (uint64_t sector = 0; sector < 4; ++sector) EXPECT_EQ(bench.content(sector), sector % 2 == 0);
  EXPECT_TRUE(bench.a.run(compare_and_write(1, 0, 2)).good()) << "it is never torn";
}

TEST(Faults, AnAbortedWriteIsTornBeforeTheAbortCompletes) {
  std::set<size_t> ruined;
  for (uint64_t seed = 0; seed < 16; ++seed) {
    Bench bench({}, seed);
    bench.inject(Effect::hold_inside, "a");
    bench.array.inject({.effect = Effect::tear_aborted, .garbage = true});
    bench.a.send(write(1, 1, 62));
    bench.b.run(preempt_and_abort(0xB, 0xA));
    std::multiset<int> contents;
    for (uint64_t sector = 0; sector < 72; ++sector) contents.insert(bench.content(sector));
    ruined.insert(contents.count(-1));
    if (contents.count(-1) == 64) continue;
    EXPECT_GT(contents.count(0), 10u);
    EXPECT_GT(contents.count(1), 0u);
  }
  EXPECT_EQ(ruined, (std::set<size_t>{8, 64})) << "one whole physical sector, or all of them";
}

TEST(Faults, ErrorsChangeNothing) {
  for (auto [effect, why] : {std::pair{Effect::medium_error, sense::write_error},
                             {Effect::no_space, sense::space_allocation_failed},
                             {Effect::busy, Sense{}}}) {
    Bench bench;
    bench.inject(effect, "a");
    Reply reply = bench.a.run(write(0, 1));
    EXPECT_FALSE(reply.good());
    EXPECT_EQ(reply.sense, why);
    EXPECT_EQ(bench.content(0), 0);
    EXPECT_EQ(bench.a.run(read(0)).good(), effect == Effect::no_space);
    EXPECT_EQ(bench.array.counters()["a"][size_t(Operation::write)].failed, 1u);
  }
}

TEST(Faults, AFlipChangesExactlyOneBit) {
  Bench bench;
  bench.inject(Effect::flip_bit, "a");
  int bits = 0;
  for (uint8_t byte : bench.a.run(read(0, 8)).data) bits += std::popcount(byte);
  EXPECT_EQ(bits, 1);
  EXPECT_TRUE(bench.a.run(write(9, 1)).good());
  EXPECT_EQ(bench.content(9), -1);
}

TEST(Faults, ACutOffRefusesLoginsWhileItLasts) {
  Bench bench;
  bench.array.inject({Effect::cut_off, {"a"}, 3s});
  EXPECT_FALSE(bench.a.run(write(0, 1)).delivered);
  EXPECT_FALSE(bench.a.log_in());
  EXPECT_TRUE(bench.b.run(read(0)).good());
  bench.time.run_for(3s);
  EXPECT_TRUE(bench.a.log_in());
  EXPECT_EQ(bench.content(0), 0);
}

TEST(Faults, TheAuditShowsAnOldWriteLandingUnderANewKey) {
  Bench bench;
  bench.array.inject({.duration = 1s, .count = 1});
  Pending old = bench.a.send(write(0, 1));
  bench.a.run(register_key(0xC));
  std::pair<uint64_t, uint64_t> keys;
  bench.array.audit([&](const AuditEvent& event) {
    keys = {event.command->key_when_sent, event.command->key_when_accepted};
  });
  bench.a.wait(old);
  EXPECT_EQ(keys, (std::pair<uint64_t, uint64_t>{0xA, 0xC}));
}

}  // namespace
}  // namespace atsfs::san::rig
