// The protocol, with a client on the test's thread and the server on another.
#include "vhost/connection.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/eventfd.h>

#include <asio/post.hpp>
#include <future>
#include <random>
#include <thread>

#include "tests/support/memory_disk.h"
#include "tests/support/vhost_client.h"
#include "vhost/listener.h"

namespace atsfs::vhost {
namespace {

constexpr uint64_t disk_bytes = 8 * MiB;
constexpr uint8_t good = VIRTIO_BLK_S_OK, failed = VIRTIO_BLK_S_IOERR;

VhostRequest write_of(uint32_t slot, uint64_t offset = 0, uint64_t bytes = 4 * KiB) {
  return {VIRTIO_BLK_T_OUT, slot, offset, bytes};
}
VhostRequest read_of(uint32_t slot, uint64_t offset = 0, uint64_t bytes = 4 * KiB) {
  return {VIRTIO_BLK_T_IN, slot, offset, bytes};
}

class SessionTest : public testing::Test {
 protected:
  SessionTest() {
    fd_store_.stop_awaiting_keeper();
    EXPECT_TRUE(listener_.listen(path_, std::nullopt));
    server_ = std::jthread([this] { loop_.run(serve()); });
  }
  ~SessionTest() override {
    client_.reset();
    on_server([&] { disk_.release(), listener_.close(); });
  }

  Task<> serve() {
    while (Descriptor socket = co_await listener_.accept()) {
      auto kept = KeptConnection::begin(fd_store_, 0, socket).value();
      WorkerPool* const workers = uses_workers_ ? &workers_ : nullptr;
      co_await session_.emplace(loop_, disk_, std::move(socket), std::move(kept), workers).run();
      session_.reset();
    }
  }
  template <typename Action>
  auto on_server(Action action) -> decltype(action()) {
    std::packaged_task<decltype(action())()> task(action);
    auto result = task.get_future();
    asio::post(loop_.context(), std::move(task));
    return result.get();
  }
  template <typename Condition>
  void wait_until(Condition condition) {
    for (int tries = 0; tries < 60'000 && !on_server(condition); ++tries) {
      std::this_thread::sleep_for(1ms);
    }
    ASSERT_TRUE(on_server(condition));
  }
  VhostClient& connect(VhostClientOptions options = {}) {
    client_.reset();
    client_ = VhostClient::connect(path_, options).value();
    return *client_;
  }
  std::vector<uint32_t> wait_for_successes(size_t count) {
    std::vector<uint32_t> slots;
    while (slots.size() < count) {
      std::vector<VhostCompletion> batch = client_->wait(60s);
      if (batch.empty()) break;
      for (auto [slot, status] : batch) slots.push_back(status == good ? slot : UINT32_MAX);
    }
    return slots;
  }
  uint32_t syncs() {
    return on_server([&] { return disk_.syncs; });
  }

  std::filesystem::path path_ = fmt::format("{}vhost-{}", testing::TempDir(), getpid());
  EventLoop loop_;
  bool uses_workers_ = false;
  WorkerPool workers_{loop_, 3, WorkerPool::Use::always, [](ThreadId) { return true; }};
  MemoryDisk disk_{workers_, disk_bytes};
  FdStore fd_store_{loop_, {}};
  Listener listener_{loop_};
  std::optional<Connection> session_;
  std::unique_ptr<VhostClient> client_;
  std::jthread server_;
};

TEST_F(SessionTest, SocketIsPrivateAndIsNotStolen) {
  using std::filesystem::perms;
  EXPECT_EQ(status(path_).permissions(), perms::owner_read | perms::owner_write);
  EventLoop other;
  EXPECT_FALSE(Listener(other).listen(path_, std::nullopt));
  EXPECT_EQ(connect().perform(read_of(0)), good);
}

TEST_F(SessionTest, ReadsWhatItWroteOnEveryQueueAndKindOfMemory) {
  for (bool sealed : {true, false}) {
    VhostClient& client = connect({.queues = 4, .sealed_memory = sealed});
    for (uint32_t slot = 0; slot < 4; ++slot) {
      std::ranges::fill(client.buffer(slot), slot + 10 * sealed + 1);
      ASSERT_EQ(client.perform(write_of(slot, slot * MiB, MiB)), good);
      ASSERT_EQ(client.perform(read_of(slot + 5, slot * MiB, MiB)), good);
      EXPECT_TRUE(std::ranges::equal(client.buffer(slot), client.buffer(slot + 5)));
    }
  }
}

TEST_F(SessionTest, LosesNoKickOrInterruptAcrossTheWrapOfItsIndexes) {
  for (uint64_t declined : {uint64_t(0), bit(VIRTIO_RING_F_EVENT_IDX)}) {
    VhostClient& client = connect({.depth = 32, .declined_features = declined});
    for (uint32_t slot = 0; slot < 32; ++slot) client.submit(read_of(slot, 0, 512));
    for (int done = 0; done < 70'000;) {
      client.kick();
      std::vector<VhostCompletion> batch = client.wait(60s);
      ASSERT_FALSE(batch.empty());
      for (auto [slot, status] : batch) client.submit(read_of(slot, 0, 512)), ++done;
    }
  }
}

TEST_F(SessionTest, RefusesRequestsOutsideTheDisk) {
  VhostClient& client = connect();
  for (uint32_t type : {VIRTIO_BLK_T_IN, VIRTIO_BLK_T_OUT, VIRTIO_BLK_T_DISCARD}) {
    EXPECT_EQ(client.perform({type, 0, disk_bytes - 512, 512}), good);
    EXPECT_EQ(client.perform({type, 0, disk_bytes - 512, 1024}), failed);
    EXPECT_EQ(client.perform({type, 0, uint64_t(-512), 1024}), failed);
  }
  EXPECT_EQ(client.perform(write_of(0, 0, 100)), failed);
  EXPECT_EQ(client.perform({.type = 99}), VIRTIO_BLK_S_UNSUPP);
}

TEST_F(SessionTest, ReadOnlyDiskRefusesEveryChange) {
  on_server([&] { disk_.read_only = true; });
  VhostClient& client = connect();
  for (uint32_t type : {VIRTIO_BLK_T_OUT, VIRTIO_BLK_T_DISCARD, VIRTIO_BLK_T_WRITE_ZEROES}) {
    EXPECT_EQ(client.perform({type, 0, 0, 512}), failed);
  }
}

TEST_F(SessionTest, WriteZeroesKeepsItsSpaceUnlessAllowedToUnmap) {
  VhostClient& client = connect();
  for (auto [flags, mode] : {std::pair(0u, ZeroMode::reserve), std::pair(1u, ZeroMode::punch)}) {
    ASSERT_EQ(client.perform({VIRTIO_BLK_T_WRITE_ZEROES, 0, 0, MiB, flags}), good);
    EXPECT_EQ(on_server([&] { return disk_.last_zero_mode; }), mode);
  }
}

TEST_F(SessionTest, SyncsEachWriteExactlyWhenTheGuestSeesNoCache) {
  VhostClient& client = connect();
  ASSERT_EQ(client.perform(write_of(0)), good);
  EXPECT_EQ(syncs(), 0);
  ASSERT_EQ(client.perform({VIRTIO_BLK_T_FLUSH}), good);
  EXPECT_EQ(syncs(), 1);

  ASSERT_TRUE(client.set_write_cache(false));
  EXPECT_EQ(client.config()->wce, 0);
  ASSERT_EQ(client.perform(write_of(0)), good);
  EXPECT_EQ(syncs(), 2);

  ASSERT_TRUE(client.set_write_cache(true));
  ASSERT_EQ(connect({.declined_features = bit(VIRTIO_BLK_F_FLUSH)}).perform(write_of(0)), good);
  EXPECT_EQ(syncs(), 3);
}

TEST_F(SessionTest, TheCacheStaysOffIfTheSwitchIsNotAnswered) {
  VhostClient& client = connect();
  ASSERT_TRUE(client.set_write_cache(false));
  on_server([&] { disk_.at_a_switch = [&] { session_->leave(); }; });
  const bool sees_a_cache = client.is_granted_a_write_cache();
  wait_until([&] { return !session_; });
  EXPECT_TRUE(sees_a_cache || on_server([&] { return disk_.write_through; }));
}

TEST_F(SessionTest, OnlyAStopWithTheDirtyLogOnHandsTheDiskOver) {
  VhostClient& client = connect({.queues = 2});
  ASSERT_TRUE(client.stop());
  EXPECT_TRUE(on_server([&] { return disk_.claimed; }));
  ASSERT_TRUE(client.start() && client.start_logging() && client.stop());
  EXPECT_FALSE(on_server([&] { return disk_.claimed; }));
  ASSERT_TRUE(client.start());  // the migration was cancelled
  EXPECT_EQ(client.perform(write_of(0)), good);
}

TEST_F(SessionTest, RequestsWaitForTheClaim) {
  on_server([&] { disk_.claimable = false; });
  VhostClient& client = connect();
  EXPECT_EQ(client.perform(write_of(0), 50ms), std::nullopt);
  on_server([&] { disk_.claimable = true; });
  EXPECT_THAT(wait_for_successes(1), testing::ElementsAre(0));
}

TEST_F(SessionTest, LogsEveryPageThatItWrites) {
  VhostClient& client = connect();
  ASSERT_TRUE(client.start_logging());
  ASSERT_EQ(client.perform(read_of(0, 0, 8 * KiB)), good);
  ASSERT_EQ(client.perform(write_of(1)), good);
  ASSERT_TRUE(client.stop());
  uint8_t *filled = client.buffer(0).data(), *sent = client.buffer(1).data();
  for (void* place :
       std::vector<void*>{filled, filled + 4 * KiB, filled - 1, sent - 1, client.ring(0).used}) {
    EXPECT_TRUE(client.is_logged(place));
  }
  EXPECT_FALSE(client.is_logged(filled + 8 * KiB));
  EXPECT_FALSE(client.is_logged(sent));
}

TEST_F(SessionTest, NextSessionRepeatsExactlyTheUnansweredRequests) {
  on_server([&] { disk_.hold_from(MiB); });
  VhostClient& client = connect();
  for (uint32_t slot : {3, 0, 2, 1}) client.submit(write_of(slot, slot >= 2 ? MiB : 0));
  client.kick();
  ASSERT_THAT(wait_for_successes(2), testing::ElementsAre(0, 1));
  on_server([&] { session_->leave(), disk_.failure = Code::fenced, disk_.release(); });
  wait_until([&] { return !session_; });
  EXPECT_THAT(client.collect(), testing::IsEmpty());

  on_server([&] { disk_.failure.reset(); });
  client.submit(write_of(4));
  ASSERT_TRUE(client.reconnect());
  EXPECT_THAT(wait_for_successes(3), testing::ElementsAre(3, 2, 4));
  ASSERT_TRUE(client.stop());
  EXPECT_EQ(on_server([&] { return disk_.writes; }), 5);
}

TEST_F(SessionTest, AStopWaitsForTheRequestsThatTheLastSessionLeft) {
  on_server([&] { disk_.hold_from(0); });
  VhostClient& client = connect();
  client.submit(write_of(0));
  client.kick();
  wait_until([&] { return disk_.running == 1; });
  on_server([&] { session_->leave(), disk_.failure = Code::fenced, disk_.release(); });
  wait_until([&] { return !session_; });
  on_server([&] { disk_.failure.reset(), disk_.claimable = false; });
  ASSERT_TRUE(client.reconnect());
  on_server([&] { loop_.schedule(50ms, [&] { disk_.claimable = true; }); });
  ASSERT_TRUE(client.stop());
  EXPECT_EQ(client.collect().size(), 1);
  wait_until([&] { return disk_.claimable; });
}

TEST_F(SessionTest, WaitsForTheRestOfAMessage) {
  VhostClient& client = connect();
  const MessageHeader header{.verb = Verb::set_owner, .payload_bytes = 1};
  for (uint8_t byte : std::bit_cast<std::array<uint8_t, sizeof header>>(header)) {
    ASSERT_EQ(write(client.socket(), &byte, 1), 1);
    EXPECT_EQ(client.perform(read_of(0)), good);
  }
  ASSERT_EQ(write(client.socket(), "", 1), 1);
  EXPECT_TRUE(client.config());
}

TEST_F(SessionTest, RingsAreSettledOnlyWhenEveryRequestWasAnswered) {
  VhostClient& client = connect();
  auto state_at_claim = [&] {
    EXPECT_EQ(client.perform(read_of(1)), good);
    return on_server([&] { return disk_.rings_at_claim; });
  };
  EXPECT_EQ(state_at_claim(), RingState::unused);
  ASSERT_TRUE(client.stop() && client.start());
  EXPECT_EQ(state_at_claim(), RingState::settled);

  on_server([&] { disk_.hold_from(0); });
  client.submit(write_of(0));
  client.kick();
  wait_until([&] { return disk_.running == 1; });
  on_server([&] { session_->leave(), disk_.failure = Code::fenced, disk_.release(); });
  wait_until([&] { return !session_; });
  on_server([&] { disk_.failure.reset(); });
  ASSERT_TRUE(client.reconnect());
  EXPECT_THAT(wait_for_successes(1), testing::ElementsAre(0));
  EXPECT_EQ(state_at_claim(), RingState::running);
}

TEST_F(SessionTest, AnUnansweredRequestKeepsEveryRingUnsettled) {
  VhostClient& client = connect({.queues = 2});
  ASSERT_EQ(client.perform(read_of(0)), good);
  on_server([&] { disk_.hold_from(0); });
  client.submit(write_of(1));
  client.kick();
  wait_until([&] { return disk_.running == 1; });
  on_server([&] { session_->leave(), disk_.failure = Code::fenced, disk_.release(); });
  wait_until([&] { return !session_; });
  for (uint16_t queue : {0, 1}) {
    EXPECT_TRUE(client.ring(queue).used->flags & uint16_t(RingState::running)) << queue;
  }
}

TEST(InflightTable, ADeathAroundAnAnswerRepeatsTheRequestOnlyIfTheGuestSawNone) {
  for (uint16_t shown : {0, 1}) {
    auto table = std::make_unique<InflightTable>();
    table->taken(5);
    table->taken(2);
    table->answering(5);
    auto expected = shown ? std::vector<uint16_t>{2} : std::vector<uint16_t>{5, 2};
    EXPECT_EQ(table->recover(shown, 8).value(), expected);
  }
}

TEST_F(SessionTest, WriteWaitsForSpace) {
  on_server([&] { disk_.failure = Code::no_space; });
  VhostClient& client = connect();
  EXPECT_EQ(client.perform(write_of(0), 50ms), std::nullopt);
  on_server([&] { disk_.failure.reset(); });
  EXPECT_THAT(wait_for_successes(1), testing::ElementsAre(0));
}

TEST_F(SessionTest, AStopPutsWritesThatWaitForSpaceBackIntoTheirRing) {
  for (bool migrates : {false, true}) {
    on_server([&] { disk_.writes = 0, disk_.hold_from(MiB); });
    VhostClient& client = connect();
    for (uint32_t slot : {3, 0, 2, 1}) client.submit(write_of(slot, slot >= 2 ? MiB : 0));
    client.kick();
    ASSERT_THAT(wait_for_successes(2), testing::ElementsAre(0, 1));
    if (migrates) ASSERT_TRUE(client.start_logging());
    on_server([&] { disk_.failure = Code::no_space, disk_.release(); });
    ASSERT_TRUE(client.stop());
    ASSERT_THAT(client.collect(), testing::IsEmpty());
    if (migrates) EXPECT_TRUE(client.is_logged(client.ring(0).available));

    on_server([&] { disk_.failure.reset(); });
    ASSERT_TRUE(client.start());
    EXPECT_THAT(wait_for_successes(2), testing::UnorderedElementsAre(2, 3));
    ASSERT_TRUE(client.stop());
    EXPECT_EQ(on_server([&] { return disk_.writes; }), 4);
    EXPECT_EQ(on_server([&] { return disk_.rings_at_claim; }), RingState::settled);
  }
}

TEST_F(SessionTest, ThousandsOfWritesThatWaitForSpaceKeepNoRequestOutAndSurviveAStop) {
  constexpr uint32_t queues = 16, slots = queues * 256;
  for (const bool stops : {false, true}) {
    on_server([&] { disk_.writes = 0, disk_.failure = Code::no_space; });
    VhostClient& client =
        connect({.queues = queues, .depth = slots / queues, .buffer_bytes = 4 * KiB});
    const uint32_t type = stops ? VIRTIO_BLK_T_OUT : VIRTIO_BLK_T_WRITE_ZEROES;
    for (uint32_t slot = 1; slot < slots; ++slot) client.submit({type, slot, 0, 4 * KiB});
    client.kick();
    // The disk fails no sync. This one comes behind all the writes of its ring.
    ASSERT_EQ(client.perform({VIRTIO_BLK_T_FLUSH, 0}), good);
    if (stops) ASSERT_TRUE(client.stop() && client.start());
    ASSERT_THAT(client.collect(), testing::IsEmpty());

    // All are due at once, and zeroings need no copy, so their answers overflow the channel.
    on_server([&] { disk_.failure.reset(), std::this_thread::sleep_for(600ms); });
    const std::vector<uint32_t> answered = wait_for_successes(slots - 1);
    EXPECT_EQ(std::set(answered.begin(), answered.end()).size(), slots - 1);
    ASSERT_TRUE(client.stop());
    EXPECT_EQ(on_server([&] { return disk_.writes; }), stops ? slots - 1 : 0);
  }
}

TEST_F(SessionTest, AnnouncesANewSize) {
  VhostClient& client = connect();
  on_server([&] { disk_.content.resize(2 * disk_bytes), session_->announce_size(); });
  EXPECT_TRUE(client.wait_for_config_change(60s));
  EXPECT_EQ(uint64_t(client.config()->capacity), 2 * disk_bytes / sector_bytes);
}

TEST_F(SessionTest, BoundsWhatOneGuestHasRunning) {
  on_server([&] { disk_.hold_from(0); });
  VhostClient& client = connect({.queues = 4, .depth = 256, .buffer_bytes = 4 * KiB});
  for (uint32_t slot = 0; slot < 1024; ++slot) client.submit(read_of(slot));
  client.kick();
  wait_until([&] { return disk_.running >= 256; });
  for (int turn = 0; turn < 20; ++turn) ASSERT_TRUE(client.config());
  EXPECT_EQ(on_server([&] { return disk_.running; }), 256);
  on_server([&] { disk_.release(); });
  EXPECT_EQ(wait_for_successes(1024).size(), 1024);
}

TEST_F(SessionTest, ManyQueuesOfRequestsThatNeverWaitDoNotKeepTheThread) {
  constexpr uint32_t queues = 64;
  on_server([&] { disk_.claimable = false; });  // so that every queue wakes in the same turn
  VhostClient& client = connect({.queues = queues, .depth = 1});
  for (uint32_t slot = 0; slot < queues; ++slot) client.submit(read_of(slot, 0, MiB));
  client.kick();

  uint32_t most_in_a_turn = 0, seen = 0;
  std::function<void()> look = [&] {
    most_in_a_turn = std::max(most_in_a_turn, disk_.reads - seen);
    seen = disk_.reads;
    if (seen < queues) asio::post(loop_.context(), look);
  };
  on_server([&] { disk_.claimable = true, look(); });
  EXPECT_EQ(wait_for_successes(queues).size(), queues);
  wait_until([&] { return seen == queues; });
  EXPECT_LE(most_in_a_turn, 2);
}

TEST_F(SessionTest, AStopLeavesCappedRequestsInTheRingAndForgivesNoDebt) {
  for (bool uses_workers : {false, true}) {
    client_.reset();
    on_server(
        [&] { uses_workers_ = uses_workers, disk_.reads = 0, disk_.caps().set({.bytes = 1}); });
    VhostClient& client = connect();
    for (uint32_t slot = 0; slot < 8; ++slot) client.submit(read_of(slot));
    client.kick();
    ASSERT_EQ(wait_for_successes(1).size(), 1u);
    ASSERT_TRUE(client.stop());
    ASSERT_TRUE(client.start());
    EXPECT_TRUE(client.wait(300ms).empty());
    EXPECT_EQ(on_server([&] { return disk_.reads; }), 1u);
    disk_.caps().set({});
    EXPECT_EQ(wait_for_successes(7).size(), 7u);
  }
}

TEST_F(SessionTest, QueuesThatMoveBetweenThreadsAnswerEachRequestOnceAndRightly) {
  constexpr uint32_t slots = 64, pages = disk_bytes / (4 * KiB), every_worker = 0b1110;
  on_server([&] {
    uses_workers_ = true;
    disk_.has_shortcut = true;
    for (uint64_t at = 0; at < disk_bytes; ++at) disk_.content[at] = uint8_t(at / (4 * KiB));
  });
  for (bool sealed : {true, false}) {
    disk_.workers_seen = 0;
    VhostClient& client = connect(
        {.queues = 4, .depth = slots / 4, .buffer_bytes = 4 * KiB, .sealed_memory = sealed});
    std::vector<uint32_t> page_of(slots);
    uint32_t sent = 0;
    auto send = [&](uint32_t slot) {
      client.submit(read_of(slot, (page_of[slot] = sent++ % pages) * 4 * KiB));
    };
    for (uint32_t slot = 0; slot < slots; ++slot) send(slot);
    for (uint32_t turn = 1; sent < 100'000 || disk_.workers_seen != every_worker; ++turn) {
      client.kick();
      const std::vector<VhostCompletion> batch = client.wait(60s);
      ASSERT_FALSE(batch.empty());
      for (auto [slot, status] : batch) {
        ASSERT_EQ(status, good);
        ASSERT_EQ(client.buffer(slot).back(), uint8_t(page_of[slot]));
        send(slot);
      }
      if (turn % 1000 == 0) ASSERT_TRUE(client.config());
      if (turn % 3000 == 0) ASSERT_TRUE(client.stop() && client.start());
    }
  }
}

// More of them than the stage holds, and some too large for it, with stops that withdraw offers.
TEST_F(SessionTest, RequestsOfEverySizeKeepTheirOwnData) {
  constexpr uint32_t slots = 32, slot_bytes = disk_bytes / slots;
  on_server([&] { uses_workers_ = true; });
  VhostClient& client = connect({.queues = 2, .depth = slots / 2, .buffer_bytes = slot_bytes});
  std::mt19937 random(1);
  for (int round = 0; round < 100; ++round) {
    std::vector<Bytes> written(slots);
    for (const uint32_t type : {VIRTIO_BLK_T_OUT, VIRTIO_BLK_T_IN}) {
      for (uint32_t slot = 0; slot < slots; ++slot) {
        Bytes& data = written[slot];
        std::ranges::fill(client.buffer(slot), 0);
        if (type == VIRTIO_BLK_T_OUT) {
          data.resize((random() % (1U << random() % 10) + 1) * sector_bytes);
          std::ranges::generate(data, [&] { return uint8_t(random()); });
          std::ranges::copy(data, client.buffer(slot).begin());
        }
        client.submit({type, slot, slot * slot_bytes, data.size()});
      }
      client.kick();
      if (round % 4 == 0) ASSERT_TRUE(client.stop() && client.start());
      const std::vector<uint32_t> answered = wait_for_successes(slots);
      ASSERT_EQ(std::set(answered.begin(), answered.end()).size(), slots);
      ASSERT_THAT(answered, testing::Each(testing::Lt(slots)));
    }
    for (uint32_t slot = 0; slot < slots; ++slot)
      ASSERT_TRUE(
          std::ranges::equal(client.buffer(slot).first(written[slot].size()), written[slot]));
  }
  EXPECT_EQ(on_server([&] { return disk_.writes; }), 100 * slots);
}

TEST_F(SessionTest, AStopWaitsForRepeatsButNotForTheCapsOfAnotherRing) {
  on_server([&] { disk_.hold_from(0); });
  VhostClient& client = connect({.queues = 2, .depth = 128, .buffer_bytes = 4 * KiB});
  client.submit(write_of(1));
  client.kick();
  wait_until([&] { return disk_.running == 1; });
  on_server([&] { session_->leave(), disk_.failure = Code::fenced, disk_.release(); });
  wait_until([&] { return !session_; });
  on_server([&] { disk_.failure.reset(), disk_.caps().set({.bytes = 1}); });
  for (uint32_t slot = 0; slot < 256; slot += 2) client.submit(read_of(slot));
  ASSERT_TRUE(client.reconnect() && client.stop());
  EXPECT_EQ(on_server([&] { return disk_.writes; }), 1);
  EXPECT_LT(on_server([&] { return disk_.reads; }), 128);
}

TEST_F(SessionTest, AMessageIsAnsweredWhileAWorkersRequestsWait) {
  on_server([&] { uses_workers_ = true, disk_.has_shortcut = true, disk_.hold_from(MiB); });
  VhostClient& client = connect();
  while (disk_.workers_seen == 0) ASSERT_EQ(client.perform(read_of(0)), good);
  client.submit(write_of(1, MiB));
  client.kick();
  wait_until([&] { return disk_.running == 1; });
  EXPECT_TRUE(client.config());
  on_server([&] { disk_.release(); });
  EXPECT_THAT(wait_for_successes(1), testing::ElementsAre(1));
}

TEST_F(SessionTest, ABrokenRingLeavesTheOthersRunning) {
  std::vector<vring_desc> hostile = {{.len = 1, .flags = VRING_DESC_F_NEXT, .next = 0},
                                     {.len = 1, .flags = VRING_DESC_F_NEXT, .next = 60'000},
                                     {.addr = TiB, .len = 1},
                                     {.addr = uint64_t(-1), .len = 2},
                                     {.len = 16, .flags = VRING_DESC_F_INDIRECT}};
  for (vring_desc descriptor : hostile) {
    VhostClient& client = connect({.queues = 2});
    client.ring(0).descriptors[0] = descriptor;
    client.publish(0, 0);
    EXPECT_EQ(client.perform(read_of(1)), good);
    ASSERT_TRUE(client.stop());
    EXPECT_EQ(client.ring(0).used->idx, 0);
  }
}

TEST_F(SessionTest, SurvivesMemoryThatShrinksUnderARequest) {
  on_server([&] { disk_.hold_from(0); });
  VhostClient& client = connect({.sealed_memory = false});
  client.submit(read_of(0));
  client.kick();
  wait_until([&] { return disk_.running == 1; });
  ASSERT_EQ(ftruncate(client.memory_file(), 0), 0);
  on_server([&] { disk_.release(); });
  wait_until([&] { return disk_.running == 0; });
  EXPECT_EQ(connect().perform(read_of(0)), good);
}

TEST_F(SessionTest, DiskNeverSeesMemoryThatCanVanish) {
  on_server([&] { disk_.hold_from(0); });
  VhostClient& client = connect({.sealed_memory = false});
  client.buffer(0)[0] = 7;
  client.submit(write_of(0));
  client.kick();
  wait_until([&] { return disk_.running == 1; });
  ASSERT_EQ(ftruncate(client.memory_file(), 0), 0);
  on_server([&] { disk_.release(); });
  wait_until([&] { return disk_.content[0] == 7; });
}

TEST_F(SessionTest, SurvivesAnInterruptThatBlocks) {
  VhostClient& client = connect();
  Descriptor jammed(eventfd(0, 0));
  ASSERT_EQ(eventfd_write(jammed.number(), UINT64_MAX - 1), 0);
  ASSERT_TRUE(client.tell(Message::of(Verb::set_ring_call, uint64_t(0)), jammed.number()));
  EXPECT_TRUE(client.config());
}

TEST_F(SessionTest, HangsUpOnADescriptorOfTheWrongKind) {
  Descriptor device(open("/dev/null", O_RDWR));
  for (Verb verb : {Verb::set_ring_kick, Verb::set_ring_call, Verb::set_log_base}) {
    VhostClient& client = connect();
    EXPECT_TRUE(
        failed_with(client.ask(Message::of(verb, uint64_t(0)), device.number()), Code::not_found));
  }
}

}  // namespace
}  // namespace atsfs::vhost
