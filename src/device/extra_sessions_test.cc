// A host's sessions and their keys: on arrays with few to give, after outages, and as it leaves.
#include <deque>

#include "device/channel.h"
#include "device/scsi/lun_traits.h"
#include "device/scsi/scsi.h"
#include "tests/support/device_fixture.h"

namespace atsfs {
namespace {

using san::Effect;
using san::Operation;

class Cluster : public DeviceRig {
 public:
  explicit Cluster(san::Options options = {}, uint64_t seed = 1) : DeviceRig(options, seed) {}
  ~Cluster() {
    for (auto& device : hosts_) world.run(device->close());
  }

  Result<Device*> open_with_no_key(const std::string& name, uint16_t count, uint16_t portals) {
    Sessions sessions{.extra_on_demand = on_demand};
    if (on_demand > 0) sessions.workers.assign(count - portals, &world);
    for (uint16_t index = 0; index < count; ++index) {
      const san::Nexus nexus{fmt::format("iqn.2027-01.dev.atsfs:{}:{}", name, index), 1,
                             uint16_t(1 + index % portals)};
      auto path = std::make_unique<san::InProcessPath>(world, array, nexus);
      made.push_back(path.get());
      (index < portals ? sessions.paths : sessions.extra).push_back(std::move(path));
    }
    ASSIGN(auto opened, world.run(open_sessions(world, std::move(sessions))));
    return hosts_.emplace_back(std::move(opened)).get();
  }

  Result<Device*> mount(const std::string& name, uint16_t count = 4, uint16_t portals = 1) {
    ASSIGN(Device* const opened, open_with_no_key(name, count, portals));
    Device& device = *opened;
    TRY(world.run(device.register_key(key_of(hosts_.size()))));
    TRY(world.run(device.reserve()));
    return &device;
  }

  size_t keys() const { return array.reservations().registrations.size(); }

  std::vector<san::InProcessPath*> made;
  size_t on_demand = 0;  // with one worker for each extra session

 private:
  std::deque<std::unique_ptr<Device>> hosts_;
};

TEST(ExtraSessions, TheyAreOpenOnceTheKeyIsRegistered) {
  Cluster cluster;
  const Device& host = **cluster.mount("alpha", 5, 2);
  EXPECT_EQ(cluster.keys(), 5);
  EXPECT_EQ(host.paths().at(0).sessions, 3);
  EXPECT_EQ(host.paths().at(1).sessions, 2);
}

Task<> read_by(Channel& channel, int& done) {
  SectorBytes bytes;
  const iovec into = as_iovec(bytes);
  const bool is_done = co_await channel.read({0}, {&into, 1});
  done += is_done;
}

class BusyHost : public Cluster {
 public:
  BusyHost() {
    on_demand = 5;
    host = *mount("alpha", 9);
    world.run_for(1s);
  }

  size_t keys_after(ThreadId worker, int depth) {
    int done = 0;
    TaskGroup reads(world);
    for (int read = 0; read < depth; ++read) reads.spawn(read_by(host->channel(worker), done));
    std::ignore = world.run(reads.join());
    EXPECT_EQ(done, depth);
    world.run_for(1s);
    return keys();
  }

  size_t keys_among(size_t hosts, size_t limit = 0) {
    for (int beat = 0; beat < 10; ++beat) {
      host->share_keys({.hosts = hosts, .limit = limit, .rank = 1});
      world.run_for(1s);
    }
    return keys();
  }

  Device* host;
};

TEST(ExtraSessions, ThoseOnDemandKeepToTheAssumedShareUntilTheLimitIsKnown) {
  BusyHost cluster;
  EXPECT_EQ(cluster.keys_among(23), 4);
  EXPECT_EQ(cluster.keys_after({5}, 32), 7);
  EXPECT_EQ(cluster.keys_among(33), 5);
  EXPECT_EQ(cluster.keys_among(60), 4);
  EXPECT_EQ(cluster.keys_among(60, 1000), 9);
}

TEST(ExtraSessions, ThoseOnDemandAreOpenOnlyForAWhileAfterWorkersHaveCrowdedAnother) {
  BusyHost cluster;
  EXPECT_EQ(cluster.keys_after({1}, 64), 4) << "that worker has a session to itself";
  EXPECT_EQ(cluster.keys_after({5}, 4), 4);
  for (int time = 0; time < 2; ++time) {
    EXPECT_EQ(cluster.keys_after({5}, 32), 9);
    cluster.world.run_for(9min);
    EXPECT_EQ(cluster.keys_after({8}, 1), 9);
    cluster.world.run_for(2min);
    EXPECT_EQ(cluster.keys_after({8}, 1), 4);
  }
}

// The second login begins after 5 s, and its patience would last until 25.
TEST(ExtraSessions, TheyBeginAfreshOnceTheirPathHasLoggedInJustBeforeTheStaleWindowEnds) {
  expect_guarded("fresh_login_ends_older_ones", [] {
    Cluster cluster;
    Device& host = **cluster.mount("alpha");
    host.set_end_of_stale_window(cluster.world.now() + 20s);
    for (san::InProcessPath* path : cluster.made) path->hang_logins_at(1, true);
    cluster.array.drop_connections({"alpha"});
    cluster.world.run_for(10s);
    for (san::InProcessPath* path : cluster.made) path->hang_logins_at(1, false);
    cluster.world.run_for(10s);
    return host.paths().at(0).sessions == 4;
  });
}

TEST(Rest, IsNotTakenByAPathWhoseLostWriteNoPreemptionCanEnd) {
  expect_guarded("awaited_path_takes_no_rest", [] {
    Cluster cluster;
    Device& host = **cluster.open_with_no_key("alpha", 2, 2);
    cluster.made[1]->hang_logins_at(2, true);
    const san::FaultId stall = cluster.array.inject(
        {.effect = Effect::hold_in_fabric, .scope = {"alpha", 2, {Operation::write}}});
    const std::array writes{cluster.start(cluster.fill(host, {{5}, 1}, 1)),
                            cluster.start(cluster.fill(host, {{6}, 1}, 1))};
    cluster.array.drop_connections({"alpha", 2});
    cluster.array.clear(stall);
    cluster.world.run_for(2s);
    cluster.made[1]->hang_logins_at(2, false);
    cluster.world.run_for(6s);
    const bool have_ended = *writes[0] && *writes[1];
    cluster.world.run_for(1min);
    return have_ended;
  });
}

TEST(Rest, IsNotTakenByTheOnlyPath) {
  expect_guarded("awaited_path_takes_no_rest", [] {
    Cluster cluster;
    Device &host = **cluster.mount("alpha", 1), &peer = **cluster.mount("beta", 1);
    // It hears of a reset as it comes up, which passes for a sign that another path works.
    cluster.hold_next(Operation::read, Effect::hold_in_fabric, "alpha");
    cluster.array.drop_connections({"alpha"});
    cluster.world.run_for(2s);
    cluster.made[0]->hang_logins_at(1, true);
    EXPECT_TRUE(cluster.world.run(peer.reset()));
    cluster.world.run_for(3s);
    cluster.made[0]->hang_logins_at(1, false);
    cluster.world.run_for(70s);
    return host.paths().at(0).usable;
  });
}

TEST(ExtraSessions, TheyTakeNoPlaceThatAPathNeeds) {
  for (const san::Options& few : {san::Options{.max_registrations = 2}, {.max_sessions = 2}}) {
    Cluster cluster(few);
    Device& host = **cluster.mount("alpha", 4, 2);
    for (const PathState& path : host.paths()) {
      EXPECT_EQ(path.sessions, 1);
      EXPECT_EQ(path.refusals.size(), 1);
    }
    EXPECT_TRUE(cluster.write(host, 5, 1));
    const Duration before = cluster.world.elapsed();
    EXPECT_FALSE(cluster.mount("beta"));
    EXPECT_LT(cluster.world.elapsed() - before, 2s);
  }
}

// Or it would take the place of a host that is cut off for a moment.
TEST(ExtraSessions, OneThatIsRefusedIsNotAskedForAgain) {
  expect_guarded("refused_session_is_done_without", [] {
    Cluster cluster({.max_sessions = 4});
    Device& quiet = **cluster.mount("quiet", 1);
    EXPECT_TRUE(cluster.mount("busy"));
    const san::FaultId outage = cluster.cut_off("quiet");
    cluster.world.run_for(3s);
    cluster.array.clear(outage);
    cluster.world.run_for(2s);
    return DeviceRig::usable_paths(quiet) == 1;
  });
}

TEST(ExtraSessions, ADeadPortalCostsItsOwnSessionsAndNoReset) {
  Cluster cluster;
  Device &host = **cluster.mount("alpha", 6, 2), &peer = **cluster.mount("beta", 1);
  for (Device* device : {&host, &peer}) device->trust_preemption_on(device->info().fingerprint);
  cluster.array.inject(
      {.effect = Effect::hold_in_fabric, .scope = {"alpha", 1, {Operation::write}}, .count = 1});
  std::vector<Pending<Status>> writes;
  for (uint64_t sector : {5, 6}) {
    writes.push_back(cluster.start(DeviceRig::fill(host, {{sector}, 1}, 1)));
  }
  ASSERT_EQ(cluster.array.held().size(), 1);
  const san::FaultId outage = cluster.cut_off("alpha", 1);
  cluster.world.run_for(2s);
  for (const auto& write : writes) EXPECT_TRUE(*write && **write);
  EXPECT_EQ(host.paths().at(0).sessions, 0);
  EXPECT_EQ(host.paths().at(1).sessions, 3);

  cluster.world.run_for(3min);
  cluster.array.clear(outage);
  cluster.world.run_for(2s);
  EXPECT_EQ(host.paths().at(0).sessions, 3);

  cluster.cut_off("alpha", 2);
  cluster.world.run_for(30s);
  EXPECT_EQ(cluster.world.run(peer.preempt(DeviceRig::key_of(1), host.propose_paths())),
            Preemption::drained);
  EXPECT_EQ(peer.info().resets_noticed, 0);
}

// The list is made while a key that the host itself preempted is gone, and arrives once it is back.
TEST(KeyList, AStaleOneFencesNobody) {
  Cluster cluster;
  Device& host = **cluster.mount("alpha", 2, 2);
  host.trust_preemption_on(host.info().fingerprint);
  auto on_path = [&](uint16_t portal, Effect effect, Operation operation) {
    return cluster.array.inject(
        {.effect = effect, .scope = {"alpha", portal, {operation}}, .count = 1});
  };
  on_path(2, Effect::hold_in_fabric, Operation::other);
  const san::FaultId preemption = on_path(1, Effect::hold_reply, Operation::reserve_out);
  on_path(2, Effect::lose_reply, Operation::write);
  for (uint64_t sector : {5, 6}) cluster.start(DeviceRig::fill(host, {{sector}, 1}, 1));
  // Its first login fails, and its second is held.
  cluster.array.inject({.effect = Effect::cut_off, .scope = {"alpha", 2}, .duration = 1ms});
  const san::FaultId login = on_path(2, Effect::hold_in_fabric, Operation::other);
  cluster.world.run_for(600ms);
  ASSERT_EQ(cluster.keys(), 1);
  const san::FaultId list = on_path(1, Effect::hold_reply, Operation::reserve_in);
  auto keys = cluster.start(host.registered_keys());
  for (san::FaultId fault : {preemption, login, list}) {
    cluster.array.clear(fault);
    cluster.world.run_for(300ms);
  }
  EXPECT_TRUE(*keys && **keys);
  EXPECT_TRUE(cluster.write(host, 5, 2));
  EXPECT_EQ(cluster.keys(), 2);
}

// A path that is coming up gets a list from before the only key that the host now has.
TEST(KeyList, AStaleOneOnANewPathFencesNobody) {
  expect_guarded("stale_list_lacks_no_witness", [] {
    Cluster cluster;
    const san::FaultId second = cluster.cut_off("alpha", 2), third = cluster.cut_off("alpha", 3);
    Device& host = **cluster.mount("alpha", 3, 3);
    host.trust_preemption_on(host.info().fingerprint);
    const san::FaultId list = cluster.array.inject(
        {.effect = Effect::hold_reply, .scope = {"alpha", 2, {Operation::reserve_in}}, .count = 1});
    cluster.hold_next(Operation::write, Effect::hold_in_fabric, "alpha");
    cluster.start(DeviceRig::fill(host, {{5}, 1}, 1));
    for (san::FaultId outage : {second, third}) {
      cluster.array.clear(outage);
      cluster.world.run_for(600ms);
    }
    cluster.cut_off("alpha", 1);
    cluster.world.run_for(1s);
    cluster.array.clear(list);
    cluster.world.run_for(1s);
    return cluster.write(host, 5, 2).has_value();
  });
}

TEST(Leaving, OnlyTheLastLeaversOneKeyStays) {
  expect_guarded("leaver_removes_old_keys", [] {
    Cluster cluster;
    std::vector<Device*> hosts;
    for (const char* name : {"a", "b", "c"}) hosts.push_back(*cluster.mount(name, 4, 2));
    for (Device* host : hosts) EXPECT_TRUE(cluster.world.run(host->unregister_key()));
    return cluster.keys() == 1;
  });
}

TEST(Leaving, ItsKeyCostsTheNextHostNoSession) {
  Cluster cluster({.max_registrations = 4});
  EXPECT_TRUE(cluster.world.run((*cluster.mount("alpha"))->unregister_key()));
  EXPECT_EQ((*cluster.mount("beta"))->paths().at(0).sessions, 4);
}

// As `status` does each time, where its initiator's name is fixed.
TEST(Leaving, WhoeverComesBackDoesNotTryEveryHostsKey) {
  Cluster cluster;
  for (int host = 0; host < 8; ++host) ASSERT_TRUE(cluster.mount(fmt::format("h{}", host)));
  Device& leaver = **cluster.mount("alpha", 1);
  EXPECT_TRUE(cluster.world.run(leaver.unregister_key()));
  cluster.world.run(leaver.close());
  const uint64_t before = cluster.count("alpha", Operation::reserve_out);
  ASSERT_TRUE(cluster.mount("alpha", 1));
  // A refusal, the registration, and the reservation.
  EXPECT_EQ(cluster.count("alpha", Operation::reserve_out) - before, 3);
}

TEST(Leaving, AJoinerThatHasNoSlotYetKeepsItsKeys) {
  Cluster cluster;
  Device &joiner = **cluster.mount("alpha"), &leaver = **cluster.mount("beta");
  EXPECT_TRUE(cluster.world.run(leaver.unregister_key()));
  EXPECT_EQ(cluster.keys(), 5);
  EXPECT_TRUE(cluster.write(joiner, 5, 1));
}

TEST(Leaving, OfAllThatLeaveTogetherOneKeepsAKey) {
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    Cluster cluster({}, seed);
    std::vector<Device*> hosts;
    for (const char* name : {"a", "b", "c", "d", "e"}) hosts.push_back(*cluster.mount(name));
    TaskGroup leaving(cluster.world);
    for (Device* host : hosts) leaving.spawn(host->unregister_key());
    std::ignore = cluster.world.run(leaving.join());
    EXPECT_EQ(cluster.array.reservations().type, 8) << seed;
    EXPECT_EQ(cluster.keys(), 1) << seed;
  }
}

TEST(Reservation, NoHostIsCalledDrainedWithoutIt) {
  expect_guarded("preemption_needs_the_reservation", [] {
    Cluster cluster;
    Device &victim = **cluster.mount("alpha", 1), &recoverer = **cluster.mount("beta", 1);
    recoverer.trust_preemption_on(recoverer.info().fingerprint);
    san::InProcessPath meddler(cluster.world, cluster.array, {"meddler"});
    EXPECT_TRUE(cluster.world.run(meddler.connect()));
    using enum scsi::ReservationAction;
    for (const auto& command :
         {scsi::reservation_out(register_key, 0, 7), scsi::reservation_out(release, 7, 0)}) {
      cluster.world.run(execute_patiently(cluster.world, meddler, command));
    }
    cluster.hold_next(Operation::read, Effect::hold_reply, "beta");  // with the only notice
    cluster.start(DeviceRig::first_byte(recoverer, 5));
    return cluster.world.run(recoverer.preempt(DeviceRig::key_of(1), victim.propose_paths())) !=
           Preemption::drained;
  });
}

}  // namespace
}  // namespace atsfs
