// The memory that the daemon shares with one ring proxy. No tenant has it.
//
// The proxy takes requests from the guest's rings by itself, and *offers* each to one of the
// daemon's threads. That thread starts it when its limits allow, and *orders* the proxy to answer.
// Neither makes a system call for that, unless the other is asleep. See journal/ring-channels.md.
//
// Invariants:
// - The daemon is the first to touch each page. So it has the page locked, and pays for it.
// - A request that waits, as for space, holds no place in a channel. So it keeps no other out.
#pragma once

#include <atomic>
#include <cstring>
#include <optional>

#include "base/threads.h"
#include "vhost/block_request.h"
#include "vhost/ring_call.h"

namespace atsfs::vhost {

inline constexpr uint64_t hatch_page_bytes = 4 * KiB;

// A queue with one producer, which sees to it that there is room, and one consumer.
template <typename T, uint32_t Capacity>
class SharedQueue {
 public:
  static constexpr uint32_t capacity = Capacity;
  static_assert(std::has_single_bit(capacity));

  // These two count for ever, and wrap.
  uint32_t pushed() const { return pushed_.load(std::memory_order_acquire); }
  uint32_t popped() const { return popped_.load(std::memory_order_acquire); }

  void push(const T& entry) {
    const uint32_t index = pushed_.load(std::memory_order_relaxed);
    entries_[index % capacity] = entry;
    pushed_.store(index + 1, std::memory_order_release);
  }
  T at(uint32_t index) const { return entries_[index % capacity]; }
  void pop_before(uint32_t index) { popped_.store(index, std::memory_order_release); }

 private:
  alignas(64) std::atomic<uint32_t> pushed_;
  alignas(64) std::atomic<uint32_t> popped_;
  alignas(64) std::array<T, capacity> entries_;
};

// Says whether its owner must be woken for new work.
class alignas(64) SleepFlag {
 public:
  // The owner looks for work once more after this.
  void raise() {
    is_raised_.store(true, std::memory_order_relaxed);
    std::atomic_thread_fence(std::memory_order_seq_cst);
  }
  void lower() {
    if (is_raised_.load(std::memory_order_relaxed))
      is_raised_.store(false, std::memory_order_relaxed);
  }
  // After the work has been published, and perhaps before that too. `bell` is the eventfd on which
  // the owner sleeps.
  // Returns whether it had to ring that.
  bool wake(const Descriptor& bell) {
    std::atomic_thread_fence(std::memory_order_seq_cst);
    const bool rings = is_raised_.load(std::memory_order_relaxed) && is_raised_.exchange(false);
    if (rings) bell.signal();
    return rings;
  }

 private:
  std::atomic<bool> is_raised_;
};

struct Offer {
  static constexpr uint8_t not_staged = UINT8_MAX;

  bool is_staged() const { return staged_at != not_staged; }

  uint64_t offset = 0, bytes = 0;
  BlockRequest::Kind kind{};
  ZeroMode zero_mode{};
  uint32_t number = 0;  // within its channel
  uint8_t ring = 0;
  uint8_t staged_at = not_staged;  // the page where a write's data is, or a read's is to go
  bool is_a_repeat = false;        // see Ring::has_repeats()
  bool is_first_here = false;      // since its ring was sent to this channel
};

// It has been carried out once it is popped.
struct Order {
  enum class Kind : uint8_t { copy, answer, put_back };

  Kind kind{};
  uint8_t status = 0;
  uint32_t number = 0;
  // A piece of the request's data, and its page in the arena. An answer may bring a read's last.
  uint32_t start = 0, bytes = 0, page = 0;
};

// Between the proxy and one thread of the daemon.
struct alignas(hatch_page_bytes) RingChannel {
  // The offers that may wait to be started. Repeats may take the rest of the queue too.
  static constexpr uint32_t look_ahead = 64;

  SleepFlag thread_sleeps;
  alignas(64) std::atomic<bool> has_late_orders;  // which wait for room in their queue
  SharedQueue<Offer, 2 * look_ahead> offers;
  SharedQueue<Order, 512> orders;
};

struct Hatch {
  // The proxy gives out the pages of the stage, so a small request needs no order for its copy.
  static constexpr uint32_t most_stage_pages = 128;
  static constexpr uint64_t most_staged_bytes = 128 * KiB;
  // The daemon gives out those of the arena, which follows the hatch in its file.
  static constexpr uint64_t arena_bytes = 4 * GiB;

  struct Text {
    void set(std::string_view text) { letters[text.copy(letters.data(), letters.size() - 1)] = 0; }
    std::string get() const { return {letters.data(), strnlen(letters.data(), letters.size())}; }

    std::array<char, 256> letters;
  };
  struct Head {
    SleepFlag proxy_sleeps;
    // A hint, which the proxy clears: one more than the processor on which an order is being made.
    std::atomic<int> order_is_near_on;
    // The daemon writes these.
    std::atomic<uint64_t> disk_size;
    std::atomic<uint32_t> stage_pages;  // it only grows
    std::atomic<bool> is_read_only;
    // And the proxy these.
    alignas(64) std::atomic<bool> is_memory_lost;  // as of the last copy
    std::atomic<bool> has_complaint;               // the daemon lowers it
    Text complaint;

    RingCall call;
    RingReply reply;
    std::optional<Code> failure;
    Text failure_message;
  };

  std::span<uint8_t> staged(const Offer& offer) {
    const uint64_t start = offer.staged_at * hatch_page_bytes;
    ATSFS_ASSERT(offer.bytes <= most_staged_bytes && start + offer.bytes <= stage.size());
    return {stage.data() + start, offer.bytes};
  }
  std::span<uint8_t> in_arena(uint32_t page, uint32_t bytes) {
    ATSFS_ASSERT(page * hatch_page_bytes + bytes <= arena_bytes);
    return {reinterpret_cast<uint8_t*>(this + 1) + page * hatch_page_bytes, bytes};
  }

  Head head;
  std::array<RingChannel, max_threads> channels;  // by ThreadId
  std::array<uint8_t, most_stage_pages * hatch_page_bytes> stage;
};

inline constexpr uint64_t hatch_file_bytes = sizeof(Hatch) + Hatch::arena_bytes;

}  // namespace atsfs::vhost
