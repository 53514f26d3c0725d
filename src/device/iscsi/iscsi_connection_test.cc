#include <gtest/gtest.h>

#include <asio/ip/tcp.hpp>
#include <asio/write.hpp>
#include <thread>

#include "device/iscsi/iscsi_path.h"
#include "device/scsi/shared_session.h"
#include "san/iscsi/connection.h"
#include "tests/support/device_fixture.h"

namespace atsfs {
namespace {

using asio::ip::tcp;

// The simulated array behind a real socket, served in turns by the core's loop.
class Target {
 public:
  explicit Target(EventLoop& loop) : loop_(loop) { serving_.spawn(serve()); }
  ~Target() {
    is_stopping_ = true;
    std::ignore = loop_.run(serving_.join());
  }

  san::Array& array() { return array_; }
  IscsiLogin login() const {
    return {.portal = fmt::format("127.0.0.1:{}", acceptor_.local_endpoint().port()),
            .target = config_.name,
            .initiator = "iqn.test:a"};
  }

 private:
  Task<> serve() {
    co_await loop_.sleep(1ms);  // the initiator has connected
    tcp::socket socket = acceptor_.accept();
    for (std::error_code ignored; !is_stopping_; co_await loop_.sleep(100us)) {
      Bytes input(socket.available(ignored));
      input.resize(socket.read_some(asio::buffer(input), ignored));
      target_.input.append(input);
      target_.work();
      const auto output = target_.output.contents();
      target_.output.consume(
          asio::write(socket, asio::buffer(output.data(), output.size()), ignored));
    }
  }

  EventLoop& loop_;
  tcp::acceptor acceptor_{loop_.context(), {asio::ip::address_v4::loopback(), 0}};
  san::Array array_{loop_, {.login_attention = false}};
  san::TargetConfig config_;
  san::Connection target_{array_, config_, 1, [] {}, {.command_window = 8}};
  bool is_stopping_ = false;
  TaskGroup serving_{loop_};
};

Task<> send_from_worker(Runtime& worker, SharedSession& session, const Command& command,
                        Reply& reply) {
  reply = co_await session.execute_on_worker(worker, command);
}

// The worker starts a write, and its loop does not turn again until the end.
TEST(SharedConnection, TheCoreIsServedWhileTheWorkerIsStuck) {
  expect_guarded("core_looks_for_its_own_replies", [] {
    EventLoop core, worker;
    Target target(core);
    IscsiPath path(core, target.login());
    EXPECT_TRUE(core.run(path.connect()));
    const std::shared_ptr<SharedSession> session = path.share_with(worker);

    Bytes data(64 * KiB, 7);
    const iovec piece = as_iovec(data);
    const Command write = scsi::write({8}, {&piece, 1});
    Reply written;
    TaskGroup writing(worker);
    writing.spawn(send_from_worker(worker, *session, write, written));

    const TimerId limit = core.schedule(3s, [&] { path.disconnect(); });
    const Reply probed = core.run(path.execute(scsi::test_unit_ready()));
    core.cancel(limit);
    path.disconnect();
    std::ignore = worker.run(writing.join());
    return probed.outcome == Outcome::good;
  });
}

// Writes and reads back until the connection is lost. Some lengths are diverted, and need an R2T.
Task<> check_data(Runtime& worker, SharedSession& session, uint64_t place,
                  std::atomic<int>& rounds) {
  for (;; ++rounds) {
    Bytes written(worker.random() % 8 == 0 ? 300 * KiB : 4 * KiB, uint8_t(worker.random()));
    Bytes found(written.size());
    const iovec from = as_iovec(written), into = as_iovec(found);
    const Sector first{place * 1024};
    for (const Command& command : {scsi::write(first, {&from, 1}), scsi::read(first, {&into, 1})}) {
      const Reply reply = co_await session.execute_on_worker(worker, command);
      if (reply.outcome == Outcome::lost) co_return;
      EXPECT_TRUE(scsi::to_status(reply, ""));
    }
    EXPECT_TRUE(found == written);
  }
}

Task<> probe_until(IscsiPath& path, std::span<std::atomic<int>> rounds, int enough) {
  while (std::ranges::any_of(rounds, [&](int each) { return each < enough; })) {
    const Command probe = scsi::test_unit_ready();
    path.ping();
    const Reply reply = co_await path.execute(probe);
    EXPECT_EQ(reply.outcome, Outcome::good);
    if (reply.outcome != Outcome::good) break;
  }
}

// The core closes it under them. A stuck worker is the first to start a command, and so listens.
TEST(SharedConnection, ManyThreadsGetTheirOwnDataAlsoBesideOneThatIsStuck) {
  for (const bool has_a_stuck_one : {false, true, false, true}) {
    EventLoop core, stuck;
    std::array<EventLoop, 3> workers;
    std::array<std::atomic<int>, 3> rounds{};
    Target target(core);
    IscsiPath path(core, target.login());
    ASSERT_TRUE(core.run(path.connect()));
    const std::shared_ptr<SharedSession> session = path.share_with(stuck);
    const Command probe = scsi::test_unit_ready();
    Reply probed;
    TaskGroup waiting(stuck);
    if (has_a_stuck_one) waiting.spawn(send_from_worker(stuck, *session, probe, probed));

    std::vector<std::jthread> threads;
    for (size_t index = 0; index < workers.size(); ++index) {
      path.share_with(workers[index]);
      threads.emplace_back([&, index] {
        TaskGroup lanes(workers[index]);
        for (size_t lane = 0; lane <= 2 * index; ++lane)
          lanes.spawn(check_data(workers[index], *session, 8 * index + lane, rounds[index]));
        std::ignore = workers[index].run(lanes.join());
      });
    }
    core.run(probe_until(path, rounds, 30));
    path.disconnect();
    threads.clear();
    std::ignore = stuck.run(waiting.join());
  }
}

TEST(SharedConnection, TheCoreFinishesACommandWhoseVisitorIsStuck) {
  expect_guarded("core_looks_for_its_own_replies", [] {
    EventLoop core, visitor;
    Target target(core);
    IscsiPath path(core, target.login());
    EXPECT_TRUE(core.run(path.connect()) && path.share_with(visitor));

    const Command probe = scsi::test_unit_ready();
    Reply probed;
    TaskGroup probing(core);
    {
      const Visit visit(visitor);
      probing.spawn([](Task<Reply> sending, Reply& reply) -> Task<> { reply = co_await sending; }(
                                                              path.execute(probe), probed));
    }
    const TimerId limit = core.schedule(3s, [&] { path.disconnect(); });
    std::ignore = core.run(probing.join());
    core.cancel(limit);
    path.disconnect();
    return probed.outcome == Outcome::good;
  });
}

// Nothing bounds what a worker sends on the session that it shares with the heartbeat.
TEST(SharedConnection, SlowWritesLeaveRoomForAHeartbeatAndItsRead) {
  for (const char* name : {"session_keeps_room_for_heartbeats", "control_read_is_urgent"}) {
    expect_guarded(name, [] {
      EventLoop core;
      Target target(core);
      std::vector<std::unique_ptr<Path>> paths;
      paths.push_back(std::make_unique<IscsiPath>(core, target.login()));
      const auto device = core.run(open_paths(core, std::move(paths))).value();
      target.array().inject(
          {.effect = san::Effect::hold_inside, .scope = {.operations = {san::Operation::write}}});
      TaskGroup writes(core);
      for (uint64_t sector = 8; sector < 24; ++sector) {
        writes.spawn(DeviceRig::fill(*device, {{sector}, 1}, 1));
      }

      const TimerId limit = core.schedule(3s, [&] { device->abandon("too late"); });
      const bool has_beaten = core.run(DeviceRig::swap(*device, 1, 0, 1)) == true &&
                              core.run(DeviceRig::first_byte(*device, 1, Lane::control)) == 1;
      core.cancel(limit);
      core.run(device->close());
      std::ignore = core.run(writes.join());
      return has_beaten;
    });
  }
}

TEST(IscsiPath, RefusesALunThatTheKernelKnowsByAnotherName) {
  const auto is_refused = [](std::string wwid) {
    EventLoop core;
    Target target(core);
    IscsiLogin onlooker = target.login();
    onlooker.wwid = std::move(wwid);
    IscsiLogin further = onlooker;
    further.portal = "127.0.0.1:0";  // the look is all that this target serves
    IscsiPath path(core, {further, onlooker}, {});
    return failed_with(core.run(path.connect()), Code::invalid);
  };
  EXPECT_FALSE(is_refused("naa.602a75f0000000000000000000000001"));
  expect_guarded("maps_wwid_is_compared",
                 [&] { return is_refused("naa.602a75f0000000000000000000000002"); });
}

}  // namespace
}  // namespace atsfs
