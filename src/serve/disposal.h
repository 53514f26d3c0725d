// Lets go of what a stranger has handed us, on a thread that nobody waits for. Closing a descriptor
// takes as long as its sender likes, and the last reference to a guest's memory frees all of it.
//
// Invariants:
// - Each stranger has a Disposal of its own, so that it can hold up only its own things.
// - It has at most one thread, and none while it is empty.
// - Its owner takes nothing more from that stranger while it is_full().
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <mutex>

namespace atsfs {

class Disposal : public std::enable_shared_from_this<Disposal> {
 public:
  void close(int descriptor);
  // `page_bytes` is the size of that memory's pages.
  void unmap(void* start, size_t bytes, size_t page_bytes);

  bool is_full() const;

 private:
  struct Item {
    std::function<void()> release;
    size_t weight;
  };

  void add(Item item);
  void work();

  mutable std::mutex mutex_;
  std::deque<Item> items_;  // the first stays until it has been released
  size_t weight_ = 0;
  bool has_thread_ = false;
};

}  // namespace atsfs
