// Hosts that lose a path together, on an array whose preemption ends nothing.
#include "tests/support/device_fixture.h"

namespace atsfs {
namespace {

using enum san::Effect;
using san::Operation;

constexpr Sector board{8};

class Hosts : public DeviceRig {
 public:
  Hosts() : DeviceRig({.volatile_cache = false, .lio_preemption = true}) {
    for (const std::string name : {"alpha", "beta"}) {
      Device& device = join(name, key_of(devices.size() + 1), 2);
      device.note_announced({1}, device.propose_paths());
      device.share_resets_at(board);
      devices[name] = &device;
    }
  }

  // Leaves a write of 1 inside the array.
  Pending<Status> hold(const std::string& host, uint64_t sector) {
    hold_next(Operation::write, hold_inside, host);
    return start(fill(*devices[host], {{sector}, 1}, 1));
  }

  void cut_paths_of_held_writes() {
    for (const san::HeldCommand& held : array.held()) {
      if (held.operation != Operation::write) continue;
      cut_off(std::string(held.nexus.host()), held.nexus.portal);
    }
  }

  Pending<Status> strand(const std::string& host, uint64_t sector) {
    Pending<Status> write = hold(host, sector);
    cut_paths_of_held_writes();
    return write;
  }

  bool is_overwritten_for_good(const std::string& host, uint64_t sector) {
    EXPECT_TRUE(write(*devices[host], sector, 2));
    for (const san::HeldCommand& held : array.held()) array.release(held.id);
    return on_medium(sector) == 2;
  }

  uint64_t resets() {
    return count("alpha", Operation::management) + count("beta", Operation::management);
  }

  std::map<std::string, Device*> devices;
};

bool has_succeeded(const Pending<Status>& write) { return *write && **write; }

TEST(SharedReset, OneServesAllThatAskedBeforeIt) {
  expect_guarded("hosts_share_a_reset", [] {
    Hosts hosts;
    const auto first = hosts.hold("alpha", 100), second = hosts.hold("beta", 200);
    hosts.cut_paths_of_held_writes();
    hosts.world.run_for(3s);
    EXPECT_TRUE(has_succeeded(first) && has_succeeded(second));
    EXPECT_TRUE(hosts.is_overwritten_for_good("alpha", 100));
    EXPECT_TRUE(hosts.is_overwritten_for_good("beta", 200));
    return hosts.resets() == 1;
  });
}

TEST(SharedReset, OneThatBeganEarlierServesNobody) {
  expect_guarded("shared_reset_begins_later", [] {
    Hosts hosts;
    const san::FaultId slow_reply = hosts.hold_next(Operation::management, hold_reply, "alpha");
    hosts.strand("alpha", 100);
    hosts.world.run_for(2500ms);
    const auto write = hosts.strand("beta", 200);
    hosts.world.run_for(1s);
    hosts.array.clear(slow_reply);
    hosts.world.run_for(3s);
    EXPECT_TRUE(has_succeeded(write));
    return hosts.is_overwritten_for_good("beta", 200) && hosts.resets() == 2;
  });
}

TEST(SharedReset, NobodyGoesOnBeforeItHasEnded) {
  expect_guarded("shared_reset_is_waited_for", [] {
    Hosts hosts;
    hosts.array.inject({hold_in_fabric, {.operations = {Operation::management}}, 3s});
    const auto first = hosts.hold("alpha", 100), second = hosts.hold("beta", 200);
    hosts.cut_paths_of_held_writes();
    hosts.world.run_for(2500ms);
    const bool have_waited = !*first && !*second;
    hosts.world.run_for(3s);
    EXPECT_TRUE(has_succeeded(first) && has_succeeded(second));
    return have_waited;
  });
}

TEST(SharedReset, ALeaderThatIsStuckIsReplaced) {
  Hosts hosts;
  hosts.hold_next(Operation::management, hold_in_fabric, "alpha");
  hosts.strand("alpha", 100);
  hosts.world.run_for(2s);
  const auto write = hosts.strand("beta", 200);
  hosts.world.run_for(7s);
  EXPECT_TRUE(has_succeeded(write));
  EXPECT_TRUE(hosts.is_overwritten_for_good("beta", 200));
}

TEST(SharedReset, ItsEndIsToldAlthoughTheArrayIsBusyJustThen) {
  Hosts hosts;
  const san::FaultId slow_reset =
      hosts.array.inject({hold_in_fabric, {.operations = {Operation::management}}});
  const auto first = hosts.hold("alpha", 100), second = hosts.hold("beta", 200);
  hosts.cut_paths_of_held_writes();
  hosts.world.run_for(2500ms);
  hosts.array.inject({busy, {.operations = {Operation::compare_and_write}}, 1s});
  hosts.array.clear(slow_reset);
  hosts.world.run_for(3s);
  EXPECT_TRUE(has_succeeded(first) && has_succeeded(second));
  EXPECT_EQ(hosts.resets(), 1);
}

TEST(SharedReset, ItsLeaderNeedsNoLoginToTellOfItsEnd) {
  expect_guarded("resetter_keeps_its_session", [] {
    DeviceRig rig({.service_delay = {30ms, 30ms}});
    Device& device = rig.join("alpha", DeviceRig::key_of(1));
    const san::SessionId last_login = rig.array.newest_session();
    rig.array.inject({hold_in_fabric, {.operations = {Operation::management}}, 20ms});
    const auto reset = rig.start(device.reset());
    EXPECT_TRUE(rig.write(device, 5, 1));
    EXPECT_TRUE(has_succeeded(reset));
    return rig.array.newest_session() == last_login;
  });
}

// The victims' writes are inside the array, where only a reset ends them.
TEST(SharedReset, TakeoversShareOneThatFollowsBothPreemptions) {
  for (const Duration gap : {0ms, 100ms, 250ms, 600ms, 1500ms}) {
    Hosts hosts;
    std::vector<Pending<Result<Preemption>>> takeovers;
    hosts.array.inject({hold_reply, {.operations = {Operation::management}}, 1s});
    for (const auto& [name, recoverer] : hosts.devices) {
      const Key key = DeviceRig::key_of(10 + takeovers.size());
      Device& victim = hosts.join("victim-of-" + name, key);
      hosts.hold_next(Operation::write, hold_inside, "victim-of-" + name);
      hosts.start(DeviceRig::fill(victim, {{100}, 1}, 1));
      victim.abandon("it has died");
      takeovers.push_back(hosts.start(recoverer->preempt(key, 1)));
      hosts.world.run_for(gap);
    }
    hosts.world.run_for(3s);
    for (const auto& takeover : takeovers) EXPECT_EQ(*takeover, Preemption::drained);
    EXPECT_TRUE(hosts.array.held().empty()) << gap.count();
    EXPECT_EQ(hosts.resets(), gap <= 100ms ? 1 : 2) << gap.count();
  }
}

TEST(SharedReset, ABoardThatIsSpoiltOrUnreadableStopsNobody) {
  for (const bool is_readable : {true, false}) {
    Hosts hosts;
    hosts.array.poke(board, Bytes(sector_bytes, 0x5A));
    if (!is_readable) hosts.array.inject({medium_error, {.sectors = {{board.value, 1}}}});
    const auto write = hosts.strand("alpha", 100);
    hosts.world.run_for(2s);
    EXPECT_TRUE(has_succeeded(write));
    EXPECT_TRUE(hosts.is_overwritten_for_good("alpha", 100));
  }
}

}  // namespace
}  // namespace atsfs
