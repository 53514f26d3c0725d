// Keeps a host's held images within their windows, by saying when the next request may start. Any
// thread may call.
//
// They all stand in one line, which moves by the host's window in the time that an answer takes. So
// requests are evenly spaced, and a window may be smaller than one of them. Slower answers slow the
// line at once, also for those already in it, without any word between the hosts.
#pragma once

#include <atomic>
#include <mutex>

#include "base/runtime.h"

namespace atsfs {

// In a HostLine, as the cost of all that goes before.
using LinePlace = double;

class HostLine {
 public:
  // It moves at `least_rate` however slow the answers are. `target` is the delay that is aimed for.
  void set(Instant now, double window, double least_rate, Duration target);

 private:
  friend class Brake;
  double speed() const;
  void advance(Instant now);

  std::mutex mutex_;  // also for its Brakes
  double window_ = 0, least_rate_ = 0, target_ = 0, latency_ = 0;
  LinePlace front_ = 0, end_ = 0;
  Instant advanced_at_, answered_at_;
};

class Brake {
 public:
  bool is_on() const { return is_on_.load(std::memory_order_acquire); }
  // These two and take_use() are for one thread. The line is always the same, and outlives this.
  void set(HostLine& line, double part_of_the_line, uint64_t piece_bytes);
  void release() { is_on_ = false, piece_bytes_ = 0; }

  // Other hosts' guests wait behind a whole command. So a longer request should go as one command
  // of this size after another. 0 is no bound.
  uint64_t piece_bytes() const { return piece_bytes_.load(std::memory_order_relaxed); }
  bool cuts(uint64_t bytes) const { return piece_bytes() > 0 && bytes > piece_bytes(); }

  // Returns the place of the request after this one.
  LinePlace charge(Instant now, uint64_t bytes);
  LinePlace last_place() const;
  // Until it is worth asking again. Zero once that place has come, or the image is released.
  Duration next_wait(LinePlace place, Instant now) const;
  void note_answer(Duration took, uint64_t bytes);
  // Cost times seconds in flight, since the last call.
  double take_use();
  // For how long, in all, its next request has had to wait.
  Duration time_in_line() const { return time_in_line_; }

 private:
  double load() const;

  HostLine* line_ = nullptr;
  std::atomic<bool> is_on_ = false;
  std::atomic<uint64_t> piece_bytes_ = 0;
  std::atomic<Duration> time_in_line_{};
  double part_ = 1, latency_ = 0, use_ = 0;
  LinePlace earliest_ = -1e18, last_place_ = 0;
};

}  // namespace atsfs
