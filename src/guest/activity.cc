#include "guest/activity.h"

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

void Activity::Meter::record(Operation operation, uint64_t bytes, Duration took, bool succeeded,
                             ThreadId thread) {
  const auto index = size_t(operation);
  {
    std::scoped_lock lock(mutex_);
    tallies_[index].add(bytes, took, succeeded);
  }
  Share& share = activity_.by_thread_.at(thread.value);
  std::scoped_lock lock(share.mutex);
  share.totals.tallies[index].add(bytes, took, succeeded);
  share.totals.latencies[index].add(took);
  share.totals.requests_on_workers += thread != the_core;
}

ByOperation<Tally> Activity::Meter::tallies() const {
  std::scoped_lock lock(mutex_);
  return tallies_;
}

Activity::Totals Activity::totals() const {
  Totals sum;
  for (const Share& share : by_thread_) {
    std::scoped_lock lock(share.mutex);
    sum.requests_on_workers += share.totals.requests_on_workers;
    for (size_t index = 0; index < operation_names.size(); ++index) {
      const Tally& part = share.totals.tallies[index];
      Tally& tally = sum.tallies[index];
      tally = {tally.requests + part.requests, tally.failures + part.failures,
               tally.bytes + part.bytes, tally.time + part.time};
      auto& counts = sum.latencies[index].counts;
      std::ranges::transform(counts, share.totals.latencies[index].counts, counts.begin(),
                             std::plus());
    }
  }
  return sum;
}

std::shared_ptr<Activity::Meter> Activity::meter(FileId file) {
  std::shared_ptr<Meter> meter = meters_[file].lock();
  if (!meter) meters_[file] = meter = std::make_shared<Meter>(*this, file);
  return meter;
}

}  // namespace atsfs
