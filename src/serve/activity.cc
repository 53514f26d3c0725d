#include "serve/activity.h"

#include <algorithm>
#include <bit>

namespace atsfs {

void Tally::add(uint64_t request_bytes, Duration took, bool succeeded) {
  ++requests;
  time += took;
  if (succeeded) {
    bytes += request_bytes;
  } else {
    ++failures;
  }
}

void LatencyHistogram::add(Duration took) {
  uint64_t steps = std::max(took - 1ns, 0ns) / upper_bound(0);
  ++counts[std::min<size_t>(std::bit_width(steps), bounded_buckets)];
}

void Activity::Meter::record(Operation operation, uint64_t bytes, Duration took, bool succeeded) {
  auto index = size_t(operation);
  tallies_[index].add(bytes, took, succeeded);
  activity_.totals_[index].add(bytes, took, succeeded);
  activity_.latencies_[index].add(took);
}

std::shared_ptr<Activity::Meter> Activity::meter(FileId file) {
  std::shared_ptr<Meter> meter = meters_[file].lock();
  if (!meter) meters_[file] = meter = std::make_shared<Meter>(*this, file);
  return meter;
}

}  // namespace atsfs
