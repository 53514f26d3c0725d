#include "san/server/file_store.h"

#include <gtest/gtest.h>

#include <future>
#include <latch>

#include "san/model/memory_store.h"
#include "san/model/test_rig.h"
#include "san/server/ram_store.h"
#include "san/server/threaded_runtime.h"

namespace atsfs::san::rig {
namespace {

class FileStoreTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(mkdtemp(directory.data())); }
  void TearDown() override { std::filesystem::remove_all(directory); }
  std::unique_ptr<FileStore> open() { return FileStore::open(directory, true).value(); }

  std::string directory = testing::TempDir() + "file_store_XXXXXX";
};

constexpr SectorRange everything{0, max_lun_bytes / sector_bytes};

// Changes come in multiples of `page` sectors, at the edges of stripes, rows and bands.
void change_both(Store& tested, MemoryStore& memory, uint64_t page) {
  std::mt19937_64 random(1);
  for (int step = 0; step < 600; ++step) {
    uint64_t unit = std::array{16 * MiB, 256 * MiB, 128 * TiB}[random() % 3] / sector_bytes;
    uint64_t first = (1 + random() % 7) * unit - random() % 8 * page;
    SectorRange range{first, (1 + random() % 16) * page};
    Bytes data = sectors_of(uint8_t(1 + step % 255), range.count), other(data.size());
    if (step % 50 == 49) range.count += unit;
    for (Store* store : {&tested, static_cast<Store*>(&memory)}) {
      if (step % 5 == 4) {
        for (SectorRange written : store->written_ranges(range)) ASSERT_TRUE(store->erase(written));
      } else {
        ASSERT_TRUE(store->write(first, data));
      }
    }
    ASSERT_TRUE(tested.read(first - 3, data) && memory.read(first - 3, other));
    ASSERT_EQ(data, other);
  }
}

TEST_F(FileStoreTest, AgreesWithMemoryAcrossStripesRowsAndBands) {
  MemoryStore memory;
  change_both(*open(), memory, 8);
  EXPECT_EQ(open()->written_ranges(everything), memory.written_ranges(everything));
}

TEST(RamStore, AgreesWithMemoryOnWholePagesAndOnParts) {
  for (uint64_t page : {8, 3, 700}) {
    std::unique_ptr<RamStore> ram = RamStore::open(MiB).value();
    MemoryStore memory;
    change_both(*ram, memory, page);
    EXPECT_EQ(ram->written_ranges(everything), memory.written_ranges(everything));
  }
}

TEST(Syncer, ServesManyWaitersInFewRoundsAndRemembersAFailure) {
  std::latch started(1), may_finish(1), served(48);
  std::atomic<int> syncs = 0;
  Syncer syncer(2, 2, [&](size_t file) {
    if (++syncs == 1) started.count_down();
    may_finish.wait();
    return file == 0;
  });
  for (int host = 0; host < 48; ++host) {
    syncer.mark_dirty(0);
    syncer.sync([&](bool succeeded) { served.count_down(succeeded); });
    started.wait();
  }
  may_finish.count_down();
  served.wait();
  EXPECT_EQ(syncs, 2);

  syncer.mark_dirty(1);
  for (int attempt = 0; attempt < 2; ++attempt) {
    std::promise<bool> outcome;
    std::future<bool> answer = outcome.get_future();
    syncer.sync(
        [outcome = std::move(outcome)](bool succeeded) mutable { outcome.set_value(succeeded); });
    EXPECT_FALSE(answer.get());
  }
}

Reply run(Array& array, const SessionHandle& session, Request request) {
  std::promise<Reply> reply;
  std::future<Reply> answer = reply.get_future();
  array.submit(session, std::move(request),
               [reply = std::move(reply)](Reply given) mutable { reply.set_value(given); });
  return answer.get();
}

// Also the test in which ThreadSanitizer sees the Array's locks at work.
TEST_F(FileStoreTest, CompareAndWriteIsAtomicAmongThreadsAndFaults) {
  constexpr int threads = 8, increments = 30;
  EventLoop loop;
  ThreadedRuntime runtime(loop);
  Array array(runtime, {.login_attention = false}, open());
  std::vector<std::jthread> racers;
  for (uint64_t isid = 1; isid <= threads; ++isid) {
    racers.emplace_back([&, isid] {
      SessionHandle session;
      array.login({"racer", isid}, [&](SessionHandle given) { session = given; }, nullptr);
      for (int won = 0; won < increments;) {
        uint8_t seen = run(array, session, read(0)).data.at(0);
        won += run(array, session, compare_and_write(0, seen, seen + 1)).good();
        if (won % 10 != 0) continue;
        run(array, session, register_key(isid));
        run(array, session, write(isid, 1, 1, true));
        array.clear(array.inject({}));
      }
    });
  }
  racers.clear();
  Bytes counter(sector_bytes);
  array.peek({0}, counter);
  EXPECT_EQ(counter, sectors_of(threads * increments));
}

}  // namespace
}  // namespace atsfs::san::rig
