#include "device/paths/worker_channel.h"

#include "tests/support/device_fixture.h"

namespace atsfs {
namespace {

struct FakeSession : SharedSession {
  Task<Reply> execute_on_worker(Runtime& worker, const Command&) override {
    ++commands;
    co_await worker.sleep(delay);
    co_return Reply{};
  }

  Duration delay = 1ms;
  int commands = 0;
};

// One worker with two paths.
struct Rig {
  struct Lent {
    explicit Lent(Runtime& core) : loan(core, window, std::bind_front(&Lent::settle, this)) {}
    Task<> settle(const Command&, Reply, LoginNumber) { co_return; }

    std::shared_ptr<FakeSession> session = std::make_shared<FakeSession>();
    Window window;
    SessionLoan loan;
  };

  Rig() {
    for (Lent* path : {&first, &second}) {
      path->loan.lend({LoginNumber{1}, path->session, MiB, Durability::by_fua});
      channel.add(path->loan);
    }
  }

  Task<> read_in_turn(int count) {
    SectorBytes bytes;
    const iovec into = as_iovec(bytes);
    while (count-- > 0) succeeded += co_await channel.read({0}, {&into, 1});
  }

  void read(int depth, int count) {
    TaskGroup readers(world.world);
    while (depth-- > 0) readers.spawn(read_in_turn(count));
    std::ignore = world.world.run(readers.join());
  }

  DeviceRig world;
  Lent first{world.world}, second{world.world};
  WorkerChannel channel{world.world};
  int succeeded = 0;
};

TEST(WorkerChannel, EqualPathsTakeTurns) {
  Rig rig;
  rig.read(1, 10);
  EXPECT_EQ(rig.first.session->commands, 5);
  EXPECT_EQ(rig.succeeded, 10);
}

TEST(WorkerChannel, ASlowPathGetsFewCommands) {
  Rig rig;
  rig.first.session->delay = 100ms;
  rig.read(8, 100);
  EXPECT_LT(rig.first.session->commands, 80);
}

TEST(WorkerChannel, ARecalledPathGetsNone) {
  Rig rig;
  rig.first.loan.recall();
  EXPECT_TRUE(rig.channel.takes_writes(MiB));
  rig.read(4, 10);
  EXPECT_EQ(rig.succeeded, 40);
  EXPECT_EQ(rig.first.session->commands, 0);
  rig.second.loan.recall();
  EXPECT_FALSE(rig.channel.takes_reads(sector_bytes));
}

}  // namespace
}  // namespace atsfs
