// Lets go of what a stranger has handed us, on a thread that nobody waits for. Closing a descriptor
// takes as long as its sender likes, and the last reference to a guest's memory frees all of it.
// What could block beyond the reach of a signal is left to the fd proxy, and only waited for here.
//
// Invariants:
// - Each stranger has a BackgroundCloser of its own, so that it can hold up only its own things.
// - It has at most one thread, and none once it has been empty for some milliseconds.
// - Its owner takes nothing more from that stranger while it is_full().
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>

#include "machine/fd_proxy.h"

namespace atsfs {

class BackgroundCloser : public std::enable_shared_from_this<BackgroundCloser> {
 public:
  // With no `fd_proxy`, the stranger must be trusted not to send files.
  explicit BackgroundCloser(FdProxy* fd_proxy = nullptr) : fd_proxy_(fd_proxy) {}

  // Null if there is none.
  FdProxy* fd_proxy() const;

  void close(int descriptor);
  // Of a socket that has been shut down, before it is closed.
  void empty(int socket);
  // Counts it against the stranger until it ends.
  void wait_for(ProxyJob job);
  // Likewise for a process that has been killed. `wait` returns once it has gone.
  void wait_for_process(std::function<void()> wait);

  bool is_full() const;

 private:
  struct Item {
    std::function<void()> release;
    size_t weight;
  };

  void add(Item item);
  void work();

  FdProxy* const fd_proxy_;
  mutable std::mutex mutex_;
  std::condition_variable is_filling_;
  std::deque<Item> items_;  // the first stays until it has been released
  size_t weight_ = 0;
  bool has_thread_ = false;
};

}  // namespace atsfs
