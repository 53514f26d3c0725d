// A healthy host keeps its heartbeat on a slow link, on a full array, and past a stuck connection.
#include "tests/support/device_fixture.h"

namespace atsfs {
namespace {

using san::Effect;
using san::Operation;

constexpr Duration third_of_the_grace = 5s;

// Hosts that beat once a second, while their guests keep all that they can in flight.
class Crowd : public DeviceRig {
 public:
  Crowd(san::Options options, size_t hosts, uint16_t paths = 1, uint16_t sessions = 4)
      : DeviceRig(protect(options)) {
    while (devices.size() < hosts) {
      const size_t number = devices.size();
      devices.push_back(mount(number, paths, sessions));
      tasks_.spawn(beat(*devices.back(), number));
    }
  }
  ~Crowd() {
    for (auto& device : devices) world.run(device->close());
    std::ignore = world.run(tasks_.join());
  }

  void flood(Operation operation, uint64_t bytes, size_t depth) {
    data_.resize(bytes);
    for (auto& device : devices) {
      for (size_t lane = 0; lane < depth; ++lane) tasks_.spawn(transfer(*device, operation));
    }
  }
  uint64_t answers_in(Duration time) {
    answers_ = 0;
    world.run_for(time);
    return answers_;
  }
  Duration worst_lag() {
    for (auto [host, sent] : beats_) worst_lag_ = std::max(worst_lag_, world.now() - sent);
    return worst_lag_;
  }

  std::vector<std::unique_ptr<Device>> devices;

 private:
  static san::Options protect(san::Options options) {
    options.volatile_cache = false;
    return options;
  }

  std::unique_ptr<Device> mount(size_t number, uint16_t paths, uint16_t count) {
    Sessions sessions;
    for (uint16_t index = 0; index < count; ++index) {
      const san::Nexus nexus{fmt::format("iqn.2027-01.dev.atsfs:h{}:{}", number, index), 1,
                             uint16_t(1 + index % paths)};
      (index < paths ? sessions.paths : sessions.extra)
          .push_back(std::make_unique<san::InProcessPath>(world, array, nexus));
    }
    auto device = world.run(open_sessions(world, std::move(sessions))).value();
    ATSFS_ASSERT(world.run(device->register_key(key_of(number + 1))));
    ATSFS_ASSERT(world.run(device->reserve()));
    return device;
  }

  Task<> beat(Device& device, uint64_t slot) {
    for (;;) {
      beats_[slot] = world.now();
      if (!co_await swap(device, slot, 0, 0)) co_return;
      worst_lag();
      beats_.erase(slot);
      co_await world.sleep(1s);
    }
  }

  Task<> transfer(Device& device, Operation operation) {
    const iovec piece = as_iovec(data_);
    const Sector first{MiB};
    while (co_await (operation == Operation::read ? device.read(first, {&piece, 1}, Lane::data)
                                                  : device.write(first, {&piece, 1}, Lane::data))) {
      ++answers_;
    }
  }

  Bytes data_;
  uint64_t answers_ = 0;
  std::map<uint64_t, Instant> beats_;  // that are on their way
  Duration worst_lag_{};
  TaskGroup tasks_{world};
};

TEST(Congestion, FortyHostsThatCopyFromIdleFillASlowLinkAndKeepTheirHeartbeats) {
  constexpr uint64_t hundred_megabits = 12 * MiB;
  for (Operation operation : {Operation::read, Operation::write}) {
    expect_guarded("path_has_a_window", [&] {
      Crowd crowd({.link_bytes_per_second = hundred_megabits}, 40);
      const san::SessionId newest = crowd.array.newest_session();
      crowd.flood(operation, MiB, 4);
      const bool is_full = crowd.answers_in(20s) * MiB >= 19 * hundred_megabits;
      return is_full && crowd.worst_lag() < third_of_the_grace &&
             crowd.array.newest_session() == newest;
    });
  }
}

TEST(Congestion, HeartbeatsStayPunctualOnAGigabit) {
  Crowd crowd({.link_bytes_per_second = 120 * MiB}, 40, 2);
  crowd.flood(Operation::read, 256 * KiB, 64);
  EXPECT_GE(crowd.answers_in(5s), 4 * 120 * 5 * 95 / 100);
  EXPECT_LT(crowd.worst_lag(), 1s);
}

TEST(Congestion, HeartbeatsFindRoomInAFullTaskSet) {
  for (size_t hosts : {1, 40}) {
    Crowd crowd({.service_delay = {5ms, 15ms}, .task_set_size = 32}, hosts);
    crowd.flood(Operation::read, 512, 64);
    EXPECT_GE(crowd.answers_in(10s), 32 * 100 * 10 * 3 / 4);
    EXPECT_LT(crowd.worst_lag(), third_of_the_grace);
  }
}

TEST(Congestion, AFullArrayIsSeldomSentMoreThanItTakes) {
  expect_guarded("full_array_narrows_the_window", [] {
    Crowd crowd({.service_delay = {5ms, 15ms}, .task_set_size = 16}, 1);
    crowd.flood(Operation::read, 512, 64);
    const uint64_t answers = crowd.answers_in(5s);
    return crowd.count("h0", Operation::read) < answers * 11 / 10;
  });
}

TEST(Congestion, OneRefusalDoesNotSlowALaterBurst) {
  Crowd crowd({.service_delay = {10ms, 10ms}}, 1);
  crowd.array.inject({.effect = Effect::busy, .count = 1});
  crowd.world.run_for(10s);
  crowd.flood(Operation::read, 4 * KiB, 32);
  EXPECT_EQ(crowd.answers_in(15ms), 32);
}

TEST(Congestion, SlowCommandsThatHeartbeatsOvertakeHoldNobodyUp) {
  for (uint16_t paths : {1, 2}) {
    expect_guarded("punctual_heartbeat_opens_the_window", [&] {
      Crowd crowd({}, 1, paths);
      crowd.array.inject({.effect = Effect::hold_inside, .scope = {"", {}, {Operation::read}}});
      crowd.flood(Operation::read, MiB, 16);
      crowd.world.run_for(6s);
      return crowd.array.held().size() == 16;
    });
  }
}

TEST(Congestion, HeartbeatsThatOnlyJustPassAReadOpenNothing) {
  Crowd crowd({}, 1);
  crowd.array.inject({.effect = Effect::hold_inside, .scope = {"", {}, {Operation::read}}});
  crowd.flood(Operation::read, MiB, 16);
  for (int beats = 0; beats < 8; ++beats) {
    EXPECT_TRUE(crowd.world.run(crowd.swap(*crowd.devices[0], 1, 0, 0)));
  }
  EXPECT_EQ(crowd.array.held().size(), 1);
}

TEST(Congestion, AStallCostsNeitherTheConnectionNorTheWindow) {
  Crowd crowd({.service_delay = {10ms, 10ms}}, 1);
  crowd.flood(Operation::read, 64 * KiB, 64);
  crowd.world.run_for(100ms);
  const uint64_t before = crowd.answers_in(100ms);
  const san::SessionId session = crowd.array.newest_session();
  crowd.array.inject({.effect = Effect::hold_in_fabric, .duration = 90s});
  crowd.world.run_for(90s + 50ms);  // it doubles with each round trip
  EXPECT_GE(crowd.answers_in(100ms), before * 9 / 10);
  EXPECT_EQ(crowd.array.newest_session(), session);
}

void stick_connections(Crowd& crowd) {
  crowd.array.inject({.effect = Effect::hold_connection,
                      .scope = {.newest_session = crowd.array.newest_session()}});
}

TEST(Congestion, AStuckConnectionIsReplacedWithinHalfOfTheGrace) {
  expect_guarded("stuck_connection_is_replaced", [] {
    Crowd crowd({}, 1);
    stick_connections(crowd);
    crowd.world.run_for(20s);
    return crowd.worst_lag() < 7500ms;
  });
}

TEST(Congestion, AConnectionThatKeepsStickingGetsLongerUntilItHasBeenWell) {
  Crowd crowd({}, 1, 1, 1);
  auto time_to_replace = [&] {
    crowd.world.run_for(2s);
    stick_connections(crowd);
    const Instant start = crowd.world.now();
    const san::SessionId stuck = crowd.array.newest_session();
    while (crowd.array.newest_session() == stuck) crowd.world.run_for(100ms);
    return crowd.world.now() - start;
  };
  for (Duration patience : {5s, 10s, 20s}) EXPECT_GE(time_to_replace(), patience);
  crowd.world.run_for(5min);
  EXPECT_LT(time_to_replace(), 7500ms);
}

}  // namespace
}  // namespace atsfs
