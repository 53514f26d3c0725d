// Puts what several threads read from the kernel back into the order in which the kernel gave it
// out. The pieces of an append depend on that, and so does an interrupt. No I/O. Any thread.
//
// Invariant: a request is ready only when every read that may have got an earlier one has ended.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <map>
#include <mutex>
#include <optional>
#include <utility>
#include <vector>

#include "base/assert.h"
#include "base/threads.h"

namespace atsfs::fuse {

template <typename Request>
class Arrivals {
 public:
  void begin_read(ThreadId thread) {
    ATSFS_ASSERT(!is_reading(thread));
    readers_.at(thread.value).added_before = added_.load();
  }
  // During a read. The kernel's numbers rise in the order of its queue. One that has passed that
  // queue has none.
  void add(std::optional<uint64_t> number, Request request) {
    std::scoped_lock lock(mutex_);
    held_.emplace(number.value_or(0), Held{added_++, std::move(request)});
    has_held_ = true;
  }
  // If this returns true, the caller must see to it that take_ready() is called.
  bool end_read(ThreadId thread) {
    ATSFS_ASSERT(is_reading(thread));
    readers_.at(thread.value).added_before = not_reading;
    return has_held_ && release();
  }

  std::vector<Request> take_ready() {
    std::scoped_lock lock(mutex_);
    return std::exchange(ready_, {});
  }

 private:
  static constexpr uint64_t not_reading = UINT64_MAX;
  struct alignas(64) Reader {
    std::atomic<uint64_t> added_before = not_reading;  // its present read
  };
  struct Held {
    uint64_t added_before;
    Request request;
  };

  bool is_reading(ThreadId thread) const {
    return readers_.at(thread.value).added_before.load(std::memory_order_relaxed) != not_reading;
  }

  bool release() {
    std::scoped_lock lock(mutex_);
    uint64_t oldest_read = not_reading;
    for (const Reader& reader : readers_) {
      oldest_read = std::min(oldest_read, reader.added_before.load());
    }
    // Whatever came before one that no present read can precede is here too.
    const auto last = std::find_if(held_.rbegin(), held_.rend(), [&](const auto& entry) {
      return entry.second.added_before < oldest_read;
    });
    const auto end = last.base();
    const bool is_first = ready_.empty() && end != held_.begin();
    for (auto next = held_.begin(); next != end; next = held_.erase(next)) {
      ready_.push_back(std::move(next->second.request));
    }
    has_held_ = !held_.empty();
    return is_first;
  }

  std::array<Reader, max_threads> readers_;
  std::atomic<uint64_t> added_ = 0;
  std::atomic<bool> has_held_ = false;
  std::mutex mutex_;
  std::multimap<uint64_t, Held> held_;  // by number
  std::vector<Request> ready_;
};

}  // namespace atsfs::fuse
