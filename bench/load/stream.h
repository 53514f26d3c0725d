// One kind of traffic to some images, and how long its requests took.
//
// With a rate, requests arrive at random times whatever becomes of earlier ones, and each is timed
// from when it was due, so a stall is charged to every request that it held up. With a depth, that
// many requests are kept in flight, which measures capacity.
#pragma once

#include <map>
#include <random>
#include <vector>

#include "base/task_group.h"
#include "bench/load/checked_image.h"

namespace atsfs::bench {

struct StreamPlan {
  std::vector<size_t> images;   // the nth gets 1/n of the first one's traffic
  double rate = 0;              // requests a second, outside bursts
  double burst = 1;             // the rate is this many times higher for a part of each second
  size_t max_in_flight = 4096;  // at a rate; what is due beyond that is never sent
  uint32_t depth = 0;
  uint64_t limit = 0;  // ends the stream early; 0 is none
  double reads = 0, overwrites = 0, first_writes = 0, blind_reads = 0, discards = 0;  // weights
  double flushed = 0;  // the share of writes whose time includes a flush after them
  uint64_t first_write_bytes = page_bytes;
  uint64_t blind_offset = 0, blind_bytes = page_bytes;
};

struct Second {
  std::map<uint64_t, uint64_t> count_by_nanoseconds;  // rounded up, by less than 1%
  uint64_t missed = 0;                                // refused, failed or never sent
};

struct StreamOutcome {
  std::vector<Second> seconds;  // by the time at which a request was due
  Duration elapsed{};
  uint64_t wrong = 0;
  std::string first_error;
};

class Stream {
 public:
  Stream(Runtime& runtime, std::vector<CheckedImage*> images, StreamPlan plan, uint64_t seed);

  Task<> run(Instant start, Duration length);
  const StreamOutcome& outcome() const { return outcome_; }

 private:
  Task<> send_at_rate(Instant end);
  Task<> send_back_to_back(Instant end);
  Task<> timed_request(Instant due);
  Task<Status> request();
  Instant next_arrival(Instant previous);
  bool may_send() { return plan_.limit == 0 || sent_ < plan_.limit; }
  double fraction() { return std::uniform_real_distribution<>()(random_); }
  Second& second_of(Instant due);

  Runtime& runtime_;
  std::vector<CheckedImage*> images_;
  StreamPlan plan_;
  std::mt19937_64 random_;
  std::discrete_distribution<size_t> pick_image_, pick_kind_;
  TaskGroup requests_;
  Instant start_;
  uint64_t sent_ = 0;
  StreamOutcome outcome_;
};

}  // namespace atsfs::bench
