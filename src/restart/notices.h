// What we tell the kernel unasked: that a file has grown, or that its cached pages must go.
//
// The kernel locks pages for both, and no signal ends the wait for one. The page's reader may be
// waiting for us. A thread that waited so would keep a killed daemon from ending, and so its
// successor from starting. So a child process sends each notice, and holds nothing but /dev/fuse.
// That keeps the connection up. So the child dies with the daemon where the kernel lets it, and
// whoever gives a mount up aborts its connections (machine/mount_table.h).
#pragma once

#include <asio/thread_pool.hpp>
#include <functional>

#include "base/semaphore.h"
#include "base/task.h"
#include "layout/locks.h"

namespace atsfs {

// Waits for those of the pages that are being read, and drops them too.
void tell_kernel_to_drop(int device, uint64_t node, ByteRange range);

// What a notice that raises no size does to the answers about a node that are on their way.
enum class Answers { stand, are_dropped };

class Notices {
 public:
  explicit Notices(Runtime& runtime) : runtime_(runtime), all_sent_(runtime) {}

  // `device` is /dev/fuse, which is held open until stop() has returned.
  void start(int device);
  // Requests must be served until this has returned. Later notices are not sent.
  Task<> stop();

  // Each returns once the kernel has taken it. A size never queues behind pages.
  // A size may be for another connection, whose `device` is held open meanwhile.
  Task<> raise_size(int device, uint64_t node, uint64_t size, Answers answers);
  Task<> drop_pages(uint64_t node, ByteRange range);

 private:
  Task<> send(asio::thread_pool& parents, int device, std::function<void(int device)> notice);

  Runtime& runtime_;
  std::optional<int> device_;
  size_t unsent_ = 0;
  Signal all_sent_;
  asio::thread_pool size_parent_{1}, page_parents_{4};
};

}  // namespace atsfs
