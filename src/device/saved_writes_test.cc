#include "device/saved_writes.h"

#include <gmock/gmock.h>
#include <sys/mman.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <deque>
#include <random>
#include <thread>

#include "tests/support/heap_memory.h"

namespace atsfs {
namespace {

// Write number n goes to sector n. Its size and content follow from n, and every fifth is zeros.
uint64_t sectors_of(uint64_t number) { return 1 + number * 7 % 11; }

bool add_numbered(SavedWrites& saved, uint64_t number) {
  const Bytes bytes(sectors_of(number) * sector_bytes, uint8_t(number));
  const iovec piece = as_iovec(bytes);
  return saved.add({{number}, sectors_of(number)}, {&piece, number % 5 != 0}).has_value();
}

bool is_numbered(const Piece& piece, uint64_t number) {
  if (piece.extent.first.value != number || piece.extent.sectors != sectors_of(number))
    return false;
  if (number % 5 == 0) return !piece.data;
  return piece.data && std::ranges::all_of(std::span(piece.data, sectors_of(number) * sector_bytes),
                                           [&](uint8_t byte) { return byte == uint8_t(number); });
}

bool is_run_from(const std::vector<Piece>& pieces, uint64_t number) {
  return std::ranges::all_of(pieces,
                             [&](const Piece& piece) { return is_numbered(piece, number++); });
}

TEST(SavedWrites, TheNextProcessReadsWhatWasNotForgotten) {
  HeapMemory memory(32 * KiB);
  SavedWrites saved(memory);
  saved.clear();
  std::mt19937 random(1);
  std::deque<SavedWrites::Position> ends;
  int refusals = 0;
  for (uint64_t next = 0; next < 5000;) {
    if (random() % 8 == 0 && !ends.empty()) {
      const size_t count = 1 + random() % ends.size();
      saved.forget_before(ends[count - 1]);
      ends.erase(ends.begin(), ends.begin() + count);
    } else if (add_numbered(saved, next)) {
      ++next;
      ends.push_back(saved.end());
    } else {
      ASSERT_FALSE(ends.empty());
      ++refusals;
    }
    const std::vector<Piece> read = SavedWrites(memory).read().value();
    ASSERT_EQ(read.size(), ends.size());
    ASSERT_TRUE(is_run_from(read, next - ends.size()));
  }
  EXPECT_GT(refusals, 100);
}

TEST(SavedWrites, NoDamagedByteChangesWhatIsRead) {
  HeapMemory memory(16 * KiB);
  EXPECT_FALSE(SavedWrites(memory).read());
  SavedWrites saved(memory);
  saved.clear();
  for (uint64_t number = 4; number < 7; ++number) ASSERT_TRUE(add_numbered(saved, number));
  for (uint8_t& byte : memory.bytes()) {
    byte ^= 0x10;
    const auto read = SavedWrites(memory).read();
    ASSERT_TRUE(!read || (read->size() == 3 && is_run_from(*read, 4)));
    byte ^= 0x10;
  }
}

struct SharedMemory final : LastingMemory {
  std::span<uint8_t> bytes() override { return content; }
  bool back(uint64_t) override { return true; }
  void shrink() override {}

  std::array<uint8_t, 32 * KiB> content{};
  std::atomic<uint64_t> added = 0, forgotten = 0;  // by calls that have returned
};

// It keeps the newest three.
[[noreturn]] void add_and_forget_for_ever(SharedMemory& memory, SavedWrites& saved) {
  std::array<SavedWrites::Position, 4> ends;
  for (uint64_t number = 0;; ++number) {
    if (!add_numbered(saved, number)) _exit(1);
    memory.added = number + 1;
    ends[number % 4] = saved.end();
    if (number < 3) continue;
    saved.forget_before(ends[(number - 3) % 4]);
    memory.forgotten = number - 2;
  }
}

TEST(SavedWrites, AKillLeavesItWhole) {
  void* shared = mmap(nullptr, sizeof(SharedMemory), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  ASSERT_NE(shared, MAP_FAILED);
  for (int round = 0; round < 200; ++round) {
    SharedMemory& memory = *new (shared) SharedMemory;
    SavedWrites saved(memory);
    saved.clear();
    const pid_t child = fork();
    ASSERT_GE(child, 0);
    if (child == 0) add_and_forget_for_ever(memory, saved);
    while (memory.forgotten == 0) std::this_thread::yield();
    kill(child, SIGKILL);
    int status = 0;
    waitpid(child, &status, 0);
    ASSERT_TRUE(WIFSIGNALED(status));

    const std::vector<Piece> read = SavedWrites(memory).read().value();
    const uint64_t first = read.at(0).extent.first.value;
    ASSERT_TRUE(is_run_from(read, first));
    ASSERT_LE(first - memory.forgotten, 1u);
    ASSERT_LE(first + read.size() - memory.added, 1u);
  }
  munmap(shared, sizeof(SharedMemory));
}

}  // namespace
}  // namespace atsfs
