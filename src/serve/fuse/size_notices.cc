#include "serve/fuse/size_notices.h"

#include <linux/fuse.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#include <asio/post.hpp>
#include <atomic>
#include <csignal>

#include "base/hooks.h"

namespace atsfs::fuse {
namespace {

constexpr Duration poll_interval = 100us;

// Gives this thread descriptors of its own, so that its children inherit no lock, socket or pipe. A
// signal's handler would miss its pipe here.
void keep_only(int device) {
  sigset_t every_signal;
  sigfillset(&every_signal);
  pthread_sigmask(SIG_BLOCK, &every_signal, nullptr);
  if (close_range(device + 1, ~0U, CLOSE_RANGE_UNSHARE) == 0 && device > 0) {
    close_range(0, device - 1, 0);
  }
}

// FUSE has no notice of a new size. But the kernel raises the size when we store a file's last byte
// in its cache, and does that before it fetches the byte. We give it none, so no page becomes
// valid.
void store_no_last_byte(int device, uint64_t inode, uint64_t size) {
  struct {
    fuse_out_header header;
    fuse_notify_store_out store;
  } notice{.header = {.len = sizeof notice + 1, .error = FUSE_NOTIFY_STORE},
           .store = {.nodeid = inode, .offset = size - 1, .size = 1}};
  const iovec parts[] = {{&notice, sizeof notice}, {nullptr, 1}};
  // NOLINTBEGIN(*vfork*,*Vfork*): fork would copy the daemon's page tables, and this wait can be
  // killed
  const pid_t child = guard("size_notice_lets_the_daemon_end") ? vfork() : -1;
  if (child <= 0) std::ignore = writev(device, parts, std::size(parts));
  if (child == 0) _exit(0);
  // NOLINTEND(*vfork*,*Vfork*)
  if (child > 0) waitpid(child, nullptr, 0);
}

}  // namespace

SizeNotices::SizeNotices(Runtime& runtime, int device) : runtime_(runtime), device_(device) {
  asio::post(parent_, [device] { keep_only(device); });
}

Task<> SizeNotices::send(uint64_t inode, uint64_t size) {
  auto is_sent = std::make_shared<std::atomic<bool>>();
  asio::post(parent_, [=, device = device_] {
    store_no_last_byte(device, inode, size);
    *is_sent = true;
  });
  while (!*is_sent) co_await runtime_.sleep(poll_interval);
}

}  // namespace atsfs::fuse
