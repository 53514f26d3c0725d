#include "restart/page_expiry.h"

#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <unistd.h>

#include <atomic>
#include <memory>
#include <thread>

#include "base/hooks.h"
#include "machine/child_call.h"
#include "restart/notices.h"

namespace atsfs {
namespace {

constexpr Duration least_life = 100ms;
constexpr Duration patience = 2ms;  // with a batch of which no page has gone
constexpr size_t most_droppers = 4096, stack_bytes = 128 * KiB;

struct Announcement {
  uint64_t node;
  ByteRange range;
};
constexpr size_t pipe_bytes = 256 * KiB;

// A drop waits for a page that is being read again, for as long as the daemon is away, and the
// kernel has none that skips it. So each drop is of one page, and other threads go on with the
// rest.
struct Batch {
  int device;
  std::vector<Announcement> pages;
  std::atomic<size_t> taken = 0;
};

std::atomic<size_t> droppers = 0;

void* drop_pages(void* share) {
  const std::unique_ptr<std::shared_ptr<Batch>> owner(static_cast<std::shared_ptr<Batch>*>(share));
  Batch& batch = **owner;
  isolate_this_thread(batch.device);  // or a keeper that is killed would seem to listen still
  for (size_t next = 0; (next = batch.taken++) < batch.pages.size();) {
    tell_kernel_to_drop(batch.device, batch.pages[next].node, batch.pages[next].range);
  }
  --droppers;
  return nullptr;
}

// Not a std::thread, which has a large stack and takes the system's refusal for fatal.
bool start_dropper(const std::shared_ptr<Batch>& batch) {
  if (droppers >= most_droppers) return false;
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, stack_bytes);
  pthread_attr_setdetachstate(&attributes, PTHREAD_CREATE_DETACHED);
  auto* const share = new std::shared_ptr<Batch>(batch);
  pthread_t thread;
  ++droppers;
  const bool has_started = pthread_create(&thread, &attributes, drop_pages, share) == 0;
  if (!has_started) --droppers, delete share;
  pthread_attr_destroy(&attributes);
  return has_started;
}

// Returns once the drop of each page has begun.
void drop_each_page(int device, std::span<const Announcement> reads) {
  const uint64_t page = getpagesize();
  const auto batch = std::make_shared<Batch>(device);
  for (const auto& [node, range] : reads) {
    for (uint64_t at = range.first; at <= range.last; at += page) {
      batch->pages.push_back({node, {at, at}});
    }
  }
  size_t started = 0;
  for (size_t taken = 0; taken < batch->pages.size();) {
    if (batch->taken == taken) {  // all are waiting, so we double them
      const size_t wanted = std::min(2 * started + 1, started + batch->pages.size() - taken);
      while (started < wanted && start_dropper(batch)) ++started;
    }
    taken = batch->taken;
    std::this_thread::sleep_for(patience);
  }
}

void expire_pages(int device, int pipe) {
  pollfd first{pipe, POLLIN};
  if (TEMP_FAILURE_RETRY(poll(&first, 1, -1)) < 0 || !(first.revents & POLLIN)) return;
  std::vector<Announcement> reads(pipe_bytes / sizeof(Announcement));  // most hosts never need it
  while (true) {
    const std::span room = std::as_writable_bytes(std::span(reads));
    const ssize_t bytes = TEMP_FAILURE_RETRY(read(pipe, room.data(), room.size()));
    if (bytes <= 0) return;
    std::this_thread::sleep_for(least_life);
    drop_each_page(device, std::span(reads).first(bytes / sizeof(Announcement)));
  }
}

}  // namespace

Status PageExpiry::open() {
  int ends[2];
  if (pipe2(ends, O_CLOEXEC) != 0) return fail_with_errno(Code::io, "cannot make a pipe");
  keepers_end_ = FileDescriptor(ends[0]);
  daemons_end_ = FileDescriptor(ends[1]);
  ATSFS_ASSERT(fcntl(ends[1], F_SETFL, O_NONBLOCK) == 0);
  fcntl(ends[1], F_SETPIPE_SZ, pipe_bytes);  // else it holds 27,000 reads a second
  return ok();
}

void PageExpiry::announce(uint64_t node, ByteRange range) {
  const bool is_keeper_told = daemons_end_ && guard("keeper_drops_pages");
  if (!is_keeper_told) return;
  const Announcement pages{node, range};
  std::ignore = write(daemons_end_.number(), &pages, sizeof pages);
  has_announced_ = true;
}

Task<> PageExpiry::finish(Runtime& runtime) {
  daemons_end_ = {};
  if (has_announced_) co_await runtime.sleep(3 * least_life);
}

void start_expiring_pages(int device, int pipe) {
  std::thread(expire_pages, device, pipe).detach();
}

}  // namespace atsfs
