// Workers' sessions on arrays that have few to give.
#include <deque>

#include "device/device_test_fixture.h"
#include "device/paths/path_keys.h"
#include "device/scsi/lun_traits.h"
#include "device/scsi/scsi.h"

namespace atsfs {
namespace {

using san::Effect;
using san::Operation;

constexpr ThreadId first_worker{1};

// Hosts with what stands above a Device: a heartbeat, and a front end that asks for workers.
class Cluster : public DeviceRig {
 public:
  struct Host {
    void beat() {
      named = device->propose_paths();
      device->note_announced({1}, named);
    }

    size_t open_channels() const {
      return size_t(
          std::ranges::count(device->worker_states(), ChannelState::open, &WorkerState::channel));
    }

    std::unique_ptr<Device> device;
    Key key;
    uint8_t busy_workers = 0;
    bool beats = true;
    PathBits named = 0;
  };

  explicit Cluster(san::Options options = {}, uint64_t seed = 1)
      : DeviceRig(with_protected_cache(options), seed) {}

  ~Cluster() {
    has_ended_ = true;
    for (Host& host : hosts_) world.run(host.device->close());
    std::ignore = world.run(lives_.join());
  }

  Task<Result<Host*>> mount(std::string name, uint8_t workers, uint16_t portals = 1) {
    std::vector<WorkerPath> theirs;
    for (uint8_t worker = 0; worker < workers; ++worker) {
      san::Nexus nexus{fmt::format("iqn.2027-01.dev.atsfs:{}:worker{}", name, worker), 1,
                       uint16_t(1 + worker % portals)};
      theirs.push_back({&world, std::make_unique<san::InProcessPath>(world, array, nexus)});
    }
    CO_ASSIGN(auto device, co_await open_paths(world, in_process_paths(world, array, name, portals),
                                               {}, std::move(theirs),
                                               in_process_spares(world, array, name, portals)));
    const Key key = key_of(hosts_.size() + 1);
    Host& host = hosts_.emplace_back(std::move(device), key);
    CO_TRY(co_await host.device->register_key(key));
    CO_TRY(co_await host.device->reserve());
    host.device->trust_preemption_on(host.device->info().fingerprint);
    lives_.spawn(live(host));
    co_return &host;
  }

  Host& busy_host(const std::string& name, uint8_t workers, uint16_t portals = 1) {
    Host& host = **world.run(mount(name, workers, portals));
    host.busy_workers = workers;
    return host;
  }

  static Task<bool> write_on(Host& host, ThreadId worker, uint64_t sector, uint8_t value) {
    Bytes bytes(sector_bytes, value);
    const iovec piece = as_iovec(bytes);
    co_return co_await host.device->channel(worker).write({sector}, {&piece, 1});
  }

  size_t keys() const { return array.reservations().registrations.size(); }

  uint64_t commands_of(const std::string& host) {
    uint64_t commands = 0;
    san::Counters counters = array.counters();
    for (const auto& counter : counters[host]) commands += counter.commands;
    return commands;
  }

 private:
  static san::Options with_protected_cache(san::Options options) {
    options.volatile_cache = false;
    return options;
  }

  Task<> live(Host& host) {
    for (uint64_t turn = 0; !has_ended_; ++turn) {
      if (turn % 10 == 0 && host.beats) host.beat();
      for (uint8_t worker = 1; worker <= host.busy_workers; ++worker) {
        host.device->want_channel({worker});
      }
      co_await world.sleep(100ms);
    }
  }

  std::deque<Host> hosts_;
  bool has_ended_ = false;
  TaskGroup lives_{world};
};

TEST(WorkerSessions, ARoomyArrayGivesEveryWorkerOneAndTakesNoneBack) {
  Cluster cluster;
  std::vector<Cluster::Host*> hosts;
  for (int number = 0; number < 12; ++number) {
    hosts.push_back(&cluster.busy_host(fmt::format("h{}", number), 8, 2));
    cluster.world.run_for(1500ms);
    for (const Cluster::Host* host : hosts) EXPECT_EQ(host->open_channels(), 8);
  }
  cluster.world.run_for(95s);
  for (const Cluster::Host* host : hosts) EXPECT_EQ(host->open_channels(), 8);
  EXPECT_EQ(cluster.keys(), 12 * 10);
}

TEST(WorkerSessions, TheLastPlaceIsNeverTaken) {
  for (const san::Options& options : {san::Options{.max_registrations = 5}, {.max_sessions = 5}}) {
    expect_guarded("spare_keeps_the_last_place", [&] {
      Cluster cluster(options);
      Cluster::Host& host = cluster.busy_host("alpha", 8);
      cluster.world.run_for(1500ms);
      return host.open_channels() == 3 && cluster.keys() == 4;
    });
  }
}

// As many hosts as there are places, most of which come together while the first are busy.
bool all_hosts_mount(san::Options options, size_t places, uint64_t seed) {
  constexpr size_t early = 3;
  Cluster cluster(options, seed);
  std::vector<Cluster::Host*> busy;
  while (busy.size() < early) {
    busy.push_back(&cluster.busy_host(fmt::format("early{}", busy.size()), 15));
  }
  cluster.world.run_for(10s);
  EXPECT_GT(cluster.keys(), places / 2);

  std::vector<Pending<Result<Cluster::Host*>>> joiners;
  while (early + joiners.size() < places) {
    joiners.push_back(cluster.start(cluster.mount(fmt::format("late{}", joiners.size()), 4)));
  }
  for (int second = 0; second < 60; ++second) {
    for (const auto& joiner : joiners) {
      if (*joiner && **joiner) (***joiner)->busy_workers = 4;
    }
    cluster.world.run_for(1s);
  }
  for (Cluster::Host* host : busy) EXPECT_TRUE(cluster.write(*host->device, 9, 1));
  return std::ranges::all_of(joiners,
                             [](const auto& joiner) { return joiner->value().has_value(); });
}

TEST(WorkerSessions, EveryHostMountsOnAnArrayWithAKeyForEach) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    EXPECT_TRUE(all_hosts_mount({.max_registrations = 48}, 48, seed));
  }
}

TEST(WorkerSessions, RoomIsMadeOnceAHostHasTakenTheLastPlace) {
  auto scenario = [] {
    Cluster cluster({.max_registrations = 5});
    cluster.busy_host("alpha", 3);
    cluster.world.run_for(3s);
    EXPECT_TRUE(cluster.world.run(cluster.mount("beta", 0)));
    return cluster.world.run(cluster.mount("gamma", 0)).has_value();
  };
  expect_guarded("free_place_is_watched", scenario);
  expect_guarded("joiner_waits_for_a_place", scenario);
}

TEST(WorkerSessions, EveryHostMountsOnAnArrayWithASessionForEach) {
  EXPECT_TRUE(all_hosts_mount({.max_sessions = 48}, 48, 1));
}

TEST(WorkerSessions, RoomIsMadeWhenAStrangerTakesTheLastSession) {
  Cluster cluster({.max_sessions = 6});
  cluster.busy_host("alpha", 8);
  cluster.world.run_for(3s);
  cluster.open("stranger");  // it never has a key
  EXPECT_TRUE(cluster.world.run(cluster.mount("beta", 0)));
}

TEST(WorkerSessions, ARefusalLeavesNothingBehindAndIsSeldomTriedAgain) {
  Cluster cluster({.max_registrations = 2});
  Cluster::Host& host = cluster.busy_host("alpha", 1);
  cluster.world.run_for(10min);
  EXPECT_EQ(cluster.keys(), 1);
  EXPECT_EQ(host.device->want_channel(first_worker), ChannelState::unavailable);
  EXPECT_THAT(host.device->worker_states().at(0).problem, testing::HasSubstr("another key"));
  EXPECT_LT(cluster.array.newest_session().value, 30);
  EXPECT_TRUE(cluster.write(*host.device, 9, 1));
}

TEST(WorkerSessions, AnIdleHostHasNoneAndSendsNothingForThem) {
  Cluster cluster({.max_sessions = 6});
  Cluster::Host& host = cluster.busy_host("alpha", 4);
  cluster.world.run(cluster.mount("plain", 0)).value();
  cluster.world.run_for(90s);
  ASSERT_GT(host.open_channels(), 0);
  host.busy_workers = 0;
  cluster.world.run_for(3min);
  EXPECT_EQ(cluster.keys(), 2);
  EXPECT_EQ(host.named, path_bit(0));

  const uint64_t before = cluster.commands_of("alpha"), plain = cluster.commands_of("plain");
  cluster.world.run_for(5min);
  EXPECT_NEAR(cluster.commands_of("alpha") - before, cluster.commands_of("plain") - plain, 1);

  host.busy_workers = 3;
  cluster.world.run_for(2s);
  EXPECT_EQ(host.open_channels(), 3);
  EXPECT_TRUE(cluster.world.run(Cluster::write_on(host, first_worker, 9, 1)));
}

TEST(WorkerSessions, AHostThatDiesWhileGivingOneBackCostsNoReset) {
  expect_guarded("key_outlasts_its_name", [] {
    Cluster cluster;
    Cluster::Host &victim = cluster.busy_host("alpha", 2), &peer = cluster.busy_host("beta", 0);
    cluster.world.run_for(2s);
    victim.busy_workers = 0;
    victim.beats = false;
    cluster.world.run_for(2min);
    return cluster.world.run(peer.device->preempt(victim.key, victim.named)) == Preemption::drained;
  });
}

TEST(WorkerSessions, OneThatHoldsAWriteStaysNamed) {
  expect_guarded("session_is_given_back_empty", [] {
    Cluster cluster;
    Cluster::Host &victim = cluster.busy_host("alpha", 1), &peer = cluster.busy_host("beta", 0);
    cluster.world.run_for(2s);
    victim.busy_workers = 0;
    cluster.world.run_for(59s);
    cluster.hold_next(Operation::write, Effect::hold_inside, "alpha");
    cluster.start(Cluster::write_on(victim, first_worker, 9, 1));
    while (victim.open_channels() > 0) cluster.world.run_for(10ms);
    victim.beat();
    cluster.world.run_for(10ms);
    victim.device->abandon("it has died");

    auto outcome = cluster.start(peer.device->preempt(victim.key, victim.named));
    cluster.world.run_for(100ms);
    const bool seemed_drained = *outcome == Preemption::drained;
    const int before = cluster.on_medium(9);
    cluster.release_everything();
    return !seemed_drained || cluster.on_medium(9) == before;
  });
}

TEST(WorkerSessions, AKeyWhoseRegistrationLandsLateIsRemoved) {
  for (int registrations_before : {0, 1}) {  // the spare's, and the worker's
    Cluster cluster;
    Cluster::Host& host = **cluster.world.run(cluster.mount("alpha", 1));
    cluster.array.intercept(
        [seen = 0, registrations_before](const san::CommandView& command) mutable {
          const bool is_it =
              command.operation == Operation::reserve_out && seen++ == registrations_before;
          return is_it ? san::Treatment{Effect::hold_in_fabric} : san::Treatment{};
        });
    host.device->want_channel(first_worker);
    cluster.world.run_for(20s);
    ASSERT_EQ(cluster.keys(), 1);
    ASSERT_EQ(cluster.array.held().size(), 1);
    cluster.release_everything();
    EXPECT_EQ(cluster.keys(), 1);
  }
}

TEST(WorkerSessions, ADeadPortalCostsItsOwnWorkersAndNoReset) {
  Cluster cluster;
  Cluster::Host &host = cluster.busy_host("alpha", 4, 2), &peer = cluster.busy_host("beta", 0);
  cluster.world.run_for(2s);
  cluster.hold_next(Operation::write, Effect::hold_in_fabric, "alpha");
  auto lost = cluster.start(Cluster::write_on(host, first_worker, 9, 1));
  const san::FaultId outage = cluster.cut_off("alpha", 1);
  cluster.world.run_for(2s);
  EXPECT_EQ(*lost, false);
  EXPECT_EQ(host.device->want_channel(first_worker), ChannelState::unavailable);
  EXPECT_EQ(host.open_channels(), 2);

  cluster.world.run_for(3min);
  EXPECT_EQ(cluster.keys(), 5);  // the peer's, two paths' and two workers'
  cluster.array.clear(outage);
  cluster.world.run_for(95s);
  EXPECT_EQ(host.open_channels(), 4);

  cluster.cut_off("alpha", 2);
  cluster.world.run_for(30s);
  host.beats = false;
  EXPECT_EQ(cluster.world.run(peer.device->preempt(host.key, host.named)), Preemption::drained);
  EXPECT_EQ(peer.device->info().resets_noticed, 0);
}

TEST(WorkerSessions, ADismissalLeavesOnlyThePathsOwnKeys) {
  Cluster cluster;
  Cluster::Host& host = cluster.busy_host("alpha", 6, 2);
  cluster.world.run_for(2s);
  host.beats = false;
  host.device->forget_slot();
  cluster.world.run(host.device->dismiss_workers());
  EXPECT_EQ(cluster.keys(), 2);
}

TEST(WorkerSessions, TheListOfKeysStaysShortEnoughToRead) {
  Cluster cluster({.max_registrations = 100'000, .repeated_keys = true});
  Cluster::Host& host = **cluster.world.run(cluster.mount("alpha", 1));
  for (uint64_t number = 0; number < 256 * max_paths - 2; ++number) {
    if (number == 256 * max_paths / 2) {
      host.busy_workers = 1;
      cluster.world.run_for(2s);
      EXPECT_EQ(host.open_channels(), 0);
      host.busy_workers = 0;
    }
    san::InProcessPath path(cluster.world, cluster.array,
                            {fmt::format("iqn:other{}", number), 1, 1});
    ASSERT_TRUE(cluster.world.run(path.connect()));
    const auto command =
        scsi::reservation_out(scsi::ReservationAction::register_key, 0,
                              path_key(Cluster::key_of(2 + number / 16), number % 16));
    cluster.world.run(execute_patiently(cluster.world, path, command));
  }
  EXPECT_EQ(cluster.world.run(host.device->registered_keys()).value().size(), 257);
}

}  // namespace
}  // namespace atsfs
