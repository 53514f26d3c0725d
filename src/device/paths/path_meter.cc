#include "device/paths/path_meter.h"

#include <algorithm>
#include <atomic>
#include <bit>
#include <mutex>

namespace atsfs {
namespace {

size_t number_of_this_thread() {
  static std::atomic<size_t> threads = 0;
  thread_local const size_t number = threads++;
  return number;
}

// A miscompare is an answer, a unit attention is news, and an illegal request is how the array says
// what it lacks.
bool is_a_failure(const Reply& reply) {
  constexpr uint8_t illegal_request = 0x5, unit_attention = 0x6, miscompare = 0xE;
  const uint8_t key = reply.sense.key;
  return reply.outcome == Outcome::aborted ||
         (reply.outcome == Outcome::check_condition && key != illegal_request &&
          key != unit_attention && key != miscompare);
}

}  // namespace

bool PathMeter::is_timed(const Command& command) {
  constexpr uint8_t read_16 = 0x88, compare_and_write = 0x89, write_16 = 0x8A;
  const uint8_t opcode = command.cdb[0];
  return opcode == read_16 || opcode == compare_and_write || opcode == write_16;
}

void PathMeter::note(const Reply& reply, uint64_t timed_bytes, Duration took) {
  Share& share = by_thread_[number_of_this_thread() % by_thread_.size()];
  std::scoped_lock lock(share.mutex);
  PathCounts& counts = share.counts;
  if (reply.outcome != Outcome::good) {
    counts.busy += reply.outcome == Outcome::busy;
    counts.lost += reply.outcome == Outcome::lost;
    counts.failed += is_a_failure(reply);
  } else if (timed_bytes > 0 && timed_bytes <= PathCounts::most_small_bytes) {
    const uint64_t steps = std::max(took - 1ns, 0ns) / PathCounts::upper_bound(0);
    ++counts.small_by_time[std::min<size_t>(std::bit_width(steps), PathCounts::bounded_buckets)];
    counts.small_nanoseconds += took.count();
  }
}

PathCounts PathMeter::counts() const {
  PathCounts sum;
  for (const Share& share : by_thread_) {
    std::scoped_lock lock(share.mutex);
    sum += share.counts;
  }
  return sum;
}

}  // namespace atsfs
