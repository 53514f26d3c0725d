#include "restart/page_expiry.h"

#include <fcntl.h>
#include <poll.h>

#include <asio/post.hpp>
#include <semaphore>
#include <thread>

#include "base/hooks.h"
#include "restart/notices.h"

namespace atsfs {
namespace {

constexpr Duration least_life = 100ms;
// A drop waits for a page that is being read again, for as long as the daemon is away.
constexpr size_t parallel_drops = 16;

struct Announcement {
  uint64_t node;
  ByteRange range;
};
constexpr size_t pipe_bytes = 256 * KiB;

void expire_pages(int device, int pipe) {
  pollfd first{pipe, POLLIN};
  if (TEMP_FAILURE_RETRY(poll(&first, 1, -1)) < 0 || !(first.revents & POLLIN)) return;
  asio::thread_pool threads(parallel_drops);  // most hosts never come so far
  std::counting_semaphore<> idle(parallel_drops);
  std::vector<Announcement> batch(pipe_bytes / sizeof(Announcement));
  while (true) {
    const std::span room = std::as_writable_bytes(std::span(batch));
    const ssize_t bytes = TEMP_FAILURE_RETRY(read(pipe, room.data(), room.size()));
    if (bytes <= 0) return threads.join();
    std::this_thread::sleep_for(least_life);
    for (Announcement pages : std::span(batch).first(bytes / sizeof(Announcement))) {
      idle.acquire();
      asio::post(threads, [=, &idle] {
        tell_kernel_to_drop(device, pages.node, pages.range);
        idle.release();
      });
    }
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
