// Lets go of what a stranger has handed us, on a thread that nobody waits for. Closing a descriptor
// takes as long as its sender likes, and the last reference to a guest's memory frees all of it.
// What could block beyond the reach of a signal is left to the porter, and only waited for here.
//
// Invariants:
// - Each stranger has a Disposal of its own, so that it can hold up only its own things.
// - It has at most one thread, and none once it has been empty for some milliseconds.
// - Its owner takes nothing more from that stranger while it is_full().
#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>

#include "serve/porter.h"

namespace atsfs {

class Disposal : public std::enable_shared_from_this<Disposal> {
 public:
  // With no `porter`, the stranger must be trusted not to send files.
  explicit Disposal(Porter* porter = nullptr) : porter_(porter) {}

  // Null if there is none.
  Porter* porter() const;

  void close(int descriptor);
  // Of a socket that has been shut down, before it is closed.
  void empty(int socket);
  // Counts it against the stranger until it ends.
  void wait_for(Errand errand);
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

  Porter* const porter_;
  mutable std::mutex mutex_;
  std::condition_variable is_filling_;
  std::deque<Item> items_;  // the first stays until it has been released
  size_t weight_ = 0;
  bool has_thread_ = false;
};

}  // namespace atsfs
