// With no SCSI disk at hand. tests/storage/test_kernel_workers.py has real ones.
#include "device/kernel/kernel_session.h"

#include <fcntl.h>
#include <gtest/gtest.h>

#include <thread>

namespace atsfs {
namespace {

// It accepts any command from a ring, and none by SG_IO.
std::shared_ptr<OpenDisk> open_null() {
  auto disk = std::make_shared<OpenDisk>();
  disk->found.max_requests = 256;
  disk->disk = FileDescriptor(open("/dev/null", O_RDONLY | O_CLOEXEC));
  disk->bsg = FileDescriptor(open("/dev/null", O_RDONLY | O_CLOEXEC));
  return disk;
}

Task<> write_until_lost(EventLoop& loop, KernelSession& session, std::atomic<int>& replies) {
  SectorBytes bytes{};
  const iovec from = as_iovec(bytes);
  const Command command = scsi::write({0}, {&from, 1});
  for (Reply reply; reply.outcome != Outcome::lost; ++replies) {
    reply = co_await session.execute(loop, command);
  }
}

TEST(KernelSession, ACommandThatTheCoreLosesEndsItForEveryWorker) {
  std::shared_ptr<OpenDisk> disk = open_null();
  const std::weak_ptr<OpenDisk> locks = disk;
  const auto session = std::make_shared<KernelSession>(std::move(disk));
  std::atomic<int> replies = 0;
  std::vector<std::jthread> workers;
  while (workers.size() < 3) {
    workers.emplace_back([&] {
      EventLoop loop;
      TaskGroup writers(loop);
      for (int depth = 0; depth < 8; ++depth)
        writers.spawn(write_until_lost(loop, *session, replies));
      std::ignore = loop.run(writers.join());
      while (!locks.expired())
        loop.run([](EventLoop& here) -> Task<> { co_await here.sleep(1ms); }(loop));
    });
  }
  while (replies < 2000 && !session->has_ended()) std::this_thread::yield();

  EventLoop core;
  EXPECT_EQ(core.run(session->execute(core, scsi::test_unit_ready())).outcome, Outcome::lost);
  EXPECT_TRUE(session->has_ended());
  EXPECT_EQ(session->refusal(), ENOTTY);
  EXPECT_FALSE(locks.expired());
  session->end();
}

// The first takes no command from a ring. The second says, on recent kernels, that it is forbidden.
TEST(KernelSession, WhatARingMayNotSendGoesByAThread) {
  for (const char* node : {"/dev/zero", "/dev/fuse"}) {
    std::shared_ptr<OpenDisk> disk = open_null();
    disk->bsg = FileDescriptor(open(node, O_RDONLY | O_CLOEXEC));
    ASSERT_TRUE(disk->bsg) << node;
    const auto session = std::make_shared<KernelSession>(std::move(disk));
    EventLoop loop;
    std::atomic<int> replies = 0;
    loop.run(write_until_lost(loop, *session, replies));
    EXPECT_EQ(session->refusal(), ENOTTY) << node;  // which only SG_IO says
    session->end();
  }
}

Task<> probe(EventLoop& loop, KernelSession& session, bool& has_returned) {
  const Command command = scsi::test_unit_ready();
  co_await session.execute(loop, command);
  has_returned = true;
}

Task<> wait_for_refusal(EventLoop& loop, KernelSession& session) {
  do co_await loop.sleep(1ms);
  while (session.refusal() == 0);
  co_await loop.sleep(1ms);
}

TEST(KernelSession, ALossIsNotToldWhileOurResetIsUnderWay) {
  EventLoop loop;
  const auto session = std::make_shared<KernelSession>(open_null());
  session->begin_reset();
  bool has_returned = false;
  TaskGroup probing(loop);
  probing.spawn(probe(loop, *session, has_returned));
  loop.run(wait_for_refusal(loop, *session));
  EXPECT_FALSE(has_returned || session->has_ended());
  session->end_reset();
  std::ignore = loop.run(probing.join());
  EXPECT_TRUE(session->has_ended());
}

}  // namespace
}  // namespace atsfs
