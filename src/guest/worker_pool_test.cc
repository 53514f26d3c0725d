#include "guest/worker_pool.h"

#include <gtest/gtest.h>

namespace atsfs {
namespace {

class WorkerPoolTest : public testing::Test, public WorkerPool::Queue, public WorkerPool::Mount {
 protected:
  WorkerPoolTest() { pool_.add(*this); }
  ~WorkerPoolTest() override {
    pool_.remove(static_cast<Queue&>(*this));
    pool_.remove(static_cast<Mount&>(*this));
  }

  void move_to(ThreadId thread) override { thread_ = thread; }
  ThreadId destination() const override { return thread_; }
  void read_on(MountReaders readers) override { readers_ = readers; }

  void pass(Duration time) {
    loop_.run(
        [](EventLoop& loop, Duration delay) -> Task<> { co_await loop.sleep(delay); }(loop_, time));
  }
  template <typename Condition>
  bool eventually(Condition condition) {
    for (int tries = 0; tries < 60'000; ++tries, pass(1ms)) {
      if (condition()) return true;
    }
    return false;
  }
  // Each time that its timer fires, it asks which workers it can use.
  bool is_asleep() {
    const int before = questions_;
    pass(30 * QueueLoad::interval);
    return questions_ == before;
  }

  EventLoop loop_;
  int questions_ = 0;
  ThreadId without_session_;
  WorkerPool pool_{loop_, 3, WorkerPool::Use::when_busy,
                   [this](ThreadId worker) { return ++questions_, worker != without_session_; }};
  ThreadId thread_;
  MountReaders readers_;
};

TEST_F(WorkerPoolTest, AQuietMountSetsNoTimer) {
  for (int request = 0; request < 100; ++request) pool_.note_mount_request(the_core, 4 * KiB, 1ms);
  EXPECT_TRUE(is_asleep());
}

TEST_F(WorkerPoolTest, ARingIsWatchedOnlyWhileItIsBusy) {
  without_session_ = thread_ = pool_.next_in_turn();
  pool_.add_ring(*this);
  for (int request = 0; request < 100; ++request) pool_.note_rings_request(*this, thread_, 4 * KiB);
  EXPECT_TRUE(is_asleep());
  ASSERT_TRUE(eventually([&] {
    for (int request = 0; request < 20; ++request) pool_.note_rings_request(*this, thread_, MiB);
    return thread_ != without_session_;
  }));
  EXPECT_TRUE(eventually([&] { return is_asleep(); }));
  EXPECT_NE(thread_, the_core);
}

TEST_F(WorkerPoolTest, BothClientsGetWorkersAndGiveThemBackAndThenItSleeps) {
  ASSERT_TRUE(eventually([&] {
    pool_.note_request(*this, thread_, MiB);
    for (int request = 0; request < 10; ++request) pool_.note_mount_request(the_core, MiB, 20ms);
    return thread_ != the_core && !readers_.threads[the_core.value];
  }));
  EXPECT_TRUE(eventually([&] { return is_asleep(); }));
  EXPECT_EQ(thread_, the_core);
  EXPECT_EQ(readers_, MountReaders{});
}

}  // namespace
}  // namespace atsfs
