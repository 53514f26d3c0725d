#include "restart/notices.h"

#include <linux/fuse.h>
#include <sys/prctl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <asio/post.hpp>
#include <atomic>
#include <csignal>

#include "base/hooks.h"
#include "machine/child_call.h"

namespace atsfs {
namespace {

// A parent cannot wake the event loop, whose descriptors it lacks.
constexpr Duration first_poll = 50us, last_poll = 10ms;

void keep_only(int device) {
  thread_local bool is_done = false;
  if (!std::exchange(is_done, true)) isolate_this_thread(device);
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
  std::ignore = writev(device, parts, std::size(parts));
}

void drop_answers(int device, uint64_t inode) {
  const struct {
    fuse_out_header header;
    fuse_notify_inval_inode_out attributes;
  } notice{.header = {.len = sizeof notice, .error = FUSE_NOTIFY_INVAL_INODE},
           .attributes = {.ino = inode, .off = -1}};
  std::ignore = write(device, &notice, sizeof notice);
}

void send_from_a_child(int mounts_device, int device, const std::function<void(int)>& notice) {
  keep_only(mounts_device);
  const FileDescriptor borrowed =
      device == mounts_device ? FileDescriptor() : borrow_descriptor(device);
  if (device != mounts_device) device = borrowed.number();
  if (!guard("size_notice_lets_the_daemon_end")) return notice(device);
  call_in_a_child([&, daemon = getpid()] {
    const bool is_a_child = getpid() != daemon;
    if (is_a_child) prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (!is_a_child || getppid() == daemon) notice(device);
    return 0;
  });
}

}  // namespace

void tell_kernel_to_drop(int device, uint64_t node, ByteRange range) {
  const uint64_t bytes = range.last == every_byte.last ? 0 : range.last - range.first + 1;
  const struct {
    fuse_out_header header;
    fuse_notify_inval_inode_out pages;
  } notice{.header = {.len = sizeof notice, .error = FUSE_NOTIFY_INVAL_INODE},
           .pages = {.ino = node, .off = int64_t(range.first), .len = int64_t(bytes)}};
  std::ignore = write(device, &notice, sizeof notice);  // it fails if the inode has gone
}

void Notices::start(int device) {
  ATSFS_ASSERT(!device_ && unsent_ == 0);
  device_ = device;
  asio::post(size_parent_, [device] { keep_only(device); });
}

Task<> Notices::stop() {
  device_.reset();
  while (unsent_ > 0) co_await all_sent_.wait();
}

Task<> Notices::raise_size(int device, uint64_t node, uint64_t size, Answers answers) {
  return send(size_parent_, device, [=](int copy) {
    if (answers == Answers::are_dropped) drop_answers(copy, node);
    store_no_last_byte(copy, node, size);
  });
}

Task<> Notices::drop_pages(uint64_t node, ByteRange range) {
  return send(page_parents_, device_.value_or(-1),
              [=](int device) { tell_kernel_to_drop(device, node, range); });
}

Task<> Notices::send(asio::thread_pool& parents, int device, std::function<void(int)> notice) {
  if (!device_) co_return;
  auto is_sent = std::make_shared<std::atomic<bool>>();
  asio::post(parents, [=, mounts_device = *device_] {
    send_from_a_child(mounts_device, device, notice);
    *is_sent = true;
  });
  ++unsent_;
  for (Duration rest = first_poll; !*is_sent; rest = std::min(rest + rest / 2, last_poll)) {
    co_await runtime_.sleep(rest);
  }
  if (--unsent_ == 0) all_sent_.notify_all();
}

}  // namespace atsfs
