#include "guest/activity.h"

#include <algorithm>
#include <bit>

namespace atsfs {
namespace {

constexpr Duration shortest_long_wait = 5s;

}  // namespace

void Tally::add(uint64_t request_bytes, Duration took, bool succeeded) {
  ++requests;
  time += took;
  if (succeeded) {
    bytes += request_bytes;
  } else {
    ++failures;
  }
}

IoTotals reads_and_writes(const ByOperation<Tally>& tallies) {
  const Tally& reads = tallies[size_t(Operation::read)];
  const Tally& writes = tallies[size_t(Operation::write)];
  return {reads.requests + writes.requests, reads.bytes + writes.bytes, reads.time + writes.time};
}

std::string describe_wait(Duration wait) {
  return wait == 0s ? "" : "a request has waited for " + std::to_string(wait / 1s) + " s";
}

void LatencyHistogram::add(Duration took) {
  uint64_t steps = std::max(took - 1ns, 0ns) / upper_bound(0);
  ++counts[std::min<size_t>(std::bit_width(steps), bounded_buckets)];
}

void Activity::Meter::record(Operation operation, uint64_t bytes, Duration took, bool succeeded,
                             ThreadId thread) {
  const auto index = size_t(operation);
  if (operation <= Operation::write && limiter.brake.is_on())
    limiter.brake.note_answer(took, bytes);
  {
    std::scoped_lock lock(mutex_);
    tallies_[index].add(bytes, took, succeeded);
    if (thread != the_core && operation <= Operation::write) time_on_workers_ += took;
  }
  Share& share = activity_.by_thread_.at(thread.value);
  std::scoped_lock lock(share.mutex);
  share.totals.tallies[index].add(bytes, took, succeeded);
  share.totals.latencies[index].add(took);
  share.totals.requests_on_workers += thread != the_core;
}

void Activity::Meter::add_delay(Operation operation, Duration delay) {
  if (operation <= Operation::write) {
    limiter.traffic.leave_out({.time = delay});
    limiter.time_delayed += delay;
  }
  std::scoped_lock lock(mutex_);
  tallies_[size_t(operation)].time += delay;
}

bool Activity::Meter::note_failure(const GuestDisk& disk, FailedRequests failed) {
  std::scoped_lock lock(mutex_);
  const auto [found, is_first] = failures_.try_emplace(&disk, failed);
  found->second = {found->second.first, failed.last, failed.offset};
  return is_first;
}

// What was under way as QEMU paused shows nothing. The repetition does, and any much later request.
bool Activity::Meter::note_success(const GuestDisk& disk, Instant began, uint64_t offset,
                                   uint64_t bytes) {
  std::scoped_lock lock(mutex_);
  const auto found = failures_.find(&disk);
  if (found == failures_.end()) return false;
  const FailedRequests& failure = found->second;
  const bool is_the_repetition = began >= failure.last && failure.offset - offset < bytes;
  const bool has_gone_on = is_the_repetition || began >= failure.last + shortest_long_wait;
  if (has_gone_on) failures_.erase(found);
  return has_gone_on;
}

std::optional<FailedRequests> Activity::Meter::failures_of(const GuestDisk& disk) const {
  std::scoped_lock lock(mutex_);
  const auto found = failures_.find(&disk);
  return found == failures_.end() ? std::nullopt : std::optional(found->second);
}

void Activity::Meter::forget_failure(const GuestDisk& disk) {
  std::scoped_lock lock(mutex_);
  failures_.erase(&disk);
}

ByOperation<Tally> Activity::Meter::tallies() const {
  std::scoped_lock lock(mutex_);
  return tallies_;
}

Duration Activity::Meter::time_on_workers() const {
  std::scoped_lock lock(mutex_);
  return time_on_workers_;
}

Duration Activity::Meter::oldest_wait(Instant now) const {
  return running_.empty() ? 0s : now - running_.front();
}

Duration Activity::Meter::long_wait(Instant now) const {
  Instant oldest = now - oldest_wait(now);
  std::scoped_lock lock(mutex_);
  for (const auto& [disk, failure] : failures_) oldest = std::min(oldest, failure.first);
  return now - oldest >= shortest_long_wait ? now - oldest : 0s;
}

std::vector<std::pair<Duration, FileId>> Activity::long_waits(Instant now) const {
  std::vector<std::pair<Duration, FileId>> waits;
  for (const auto& [file, meter] : meters_) {
    if (const Duration wait = meter.lock()->long_wait(now); wait > 0s)
      waits.emplace_back(wait, file);
  }
  std::ranges::sort(waits, std::greater());
  return waits;
}

void Activity::note_damage(FileId file, Instant now) {
  constexpr size_t most_kept = 8;
  ++damage_met_;
  damaged_.remove_if([&](const auto& earlier) { return earlier.first == file; });
  damaged_.emplace_front(file, now);
  if (damaged_.size() > most_kept) damaged_.pop_back();
}

std::vector<FileId> Activity::damaged_files(Instant now) const {
  std::vector<FileId> files;
  for (const auto& [file, met] : damaged_) {
    if (now - met < 24h) files.push_back(file);
  }
  return files;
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
