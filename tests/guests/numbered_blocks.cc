// The load of a test guest: it writes, syncs and verifies numbered blocks.
//
//   numbered-blocks run DISK                until SIGTERM, and then verifies every block
//   numbered-blocks verify DISK A B C D     that each lane's blocks up to these numbers are there
//
// Each lane writes blocks 1, 2, 3... into its own places, and starts over when all are used. A
// block is stamped with the time, so two copies of one guest write different bytes. Ten times a
// second it prints what has been synced. It stops at the first "I/O error" or "WRONG DATA".
#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <random>
#include <thread>
#include <vector>

namespace {

using namespace std::chrono_literals;

constexpr uint64_t lane_count = 4, places = 512, place_bytes = 1 << 20;
// An unusual length, so a guest's writes stand out in the array's log.
constexpr uint64_t block_bytes = 40 * 512;
constexpr uint64_t writes_per_sync = 4, kept_reads = 64;

struct Label {
  uint64_t number = 0, stamp = 0;  // zeros if never written
};

struct alignas(4096) Block {
  std::array<uint64_t, block_bytes / 8> words;

  Label label() const { return {words[0], words[1]}; }
  static uint64_t word(Label label, uint64_t index) {
    return index == 0 ? label.number : label.stamp * index;
  }
  void fill(Label label) {
    for (uint64_t index = 0; index < words.size(); ++index) words[index] = word(label, index);
  }
  bool is(Label label) const {
    for (uint64_t index = 0; index < words.size(); ++index) {
      if (words[index] != word(label, index)) return false;
    }
    return true;
  }
};

int disk;
std::atomic<bool> stopping;
std::atomic<int64_t> longest_wait_ms;
std::array<std::atomic<uint64_t>, lane_count> synced;

template <typename... Arguments>
[[noreturn]] void give_up(const char* format, Arguments... arguments) {
  dprintf(STDOUT_FILENO, format, arguments...);
  _exit(1);
}

template <typename Request>
void perform(Request request, ssize_t expected) {
  auto started = std::chrono::steady_clock::now();
  if (request() != expected) give_up("I/O error: %s\n", strerror(errno));
  int64_t took = (std::chrono::steady_clock::now() - started) / 1ms;
  if (took > longest_wait_ms) longest_wait_ms = took;
}

// The lanes share each MiB, so they meet in its first write.
off_t offset_of(uint64_t lane, uint64_t place) {
  return place * place_bytes + lane * (place_bytes / lane_count);
}

void read_block(uint64_t lane, uint64_t place, Block& block) {
  perform([&] { return pread(disk, &block, block_bytes, offset_of(lane, place)); }, block_bytes);
}

void expect(const Block& block, Label label) {
  if (block.is(label)) return;
  give_up("WRONG DATA: wanted block %lu stamped %lu, found %lu stamped %lu\n", label.number,
          label.stamp, block.label().number, block.label().stamp);
}

void run_lane(uint64_t lane) {
  std::vector<Label> written(places);
  // Only the disk writes to these, and they are checked again long afterwards. A migration loses
  // them unless the disk has logged its writes to our memory.
  std::vector<Block> kept(kept_reads);
  std::vector<Label> kept_labels(kept_reads);
  std::mt19937_64 random(lane);
  Block block;
  for (uint64_t number = 1; !stopping; ++number) {
    uint64_t place = number % places, slot = number % kept_reads;
    written[place] = {number,
                      uint64_t(std::chrono::steady_clock::now().time_since_epoch().count())};
    block.fill(written[place]);
    perform([&] { return pwrite(disk, &block, block_bytes, offset_of(lane, place)); }, block_bytes);
    if (number % writes_per_sync == 0) {
      perform([] { return fdatasync(disk); }, 0);
      synced[lane] = number;
    }

    expect(kept[slot], kept_labels[slot]);
    uint64_t chosen = (number % 2 ? random() : number - random() % 8) % places;
    read_block(lane, chosen, kept[slot]);
    expect(kept[slot], kept_labels[slot] = written[chosen]);
  }
  for (uint64_t place = 0; place < places; ++place) {
    read_block(lane, place, block);
    expect(block, written[place]);
  }
}

void run() {
  signal(SIGTERM, [](int) { stopping = true; });
  std::vector<std::jthread> lanes;
  for (uint64_t lane = 0; lane < lane_count; ++lane) lanes.emplace_back(run_lane, lane);
  while (!stopping) {
    std::this_thread::sleep_for(100ms);
    dprintf(STDOUT_FILENO, "synced %lu %lu %lu %lu, longest wait %ld ms.\n", synced[0].load(),
            synced[1].load(), synced[2].load(), synced[3].load(), longest_wait_ms.exchange(0));
  }
}

// A later block may have taken the place of one.
void verify_lane(uint64_t lane, uint64_t last) {
  Block block;
  for (uint64_t number = last; number > 0 && number + places > last; --number) {
    read_block(lane, number % places, block);
    uint64_t found = block.label().number;
    bool replaced = found > number && found % places == number % places;
    if (!replaced) expect(block, {number, block.label().stamp});
  }
}

}  // namespace

int main(int count, char** arguments) {
  bool running = count == 3 && strcmp(arguments[1], "run") == 0;
  if (!running && count != 3 + lane_count) give_up("usage: see the top of %s\n", __FILE__);
  disk = open(arguments[2], (running ? O_RDWR : O_RDONLY) | O_DIRECT);
  if (disk < 0) give_up("I/O error: %s\n", strerror(errno));
  if (running) {
    run();
  } else {
    std::vector<std::jthread> lanes;
    for (uint64_t lane = 0; lane < lane_count; ++lane) {
      lanes.emplace_back(verify_lane, lane, std::stoull(arguments[3 + lane]));
    }
  }
  puts("every block is right");
}
