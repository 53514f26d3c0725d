// Counts and times guests' requests, for `atsfs top` and the metrics. Recording is a few additions,
// and any thread may do it. All else is the core's, the end of a Meter too.
#pragma once

#include <array>
#include <list>
#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/files.h"
#include "base/threads.h"
#include "guest/limiter.h"

namespace atsfs {

class GuestDisk;

enum class Operation { read, write, sync, discard };
inline constexpr std::array<std::string_view, 4> operation_names = {"read", "write", "sync",
                                                                    "discard"};

struct Tally {
  uint64_t requests = 0, failures = 0, bytes = 0;
  Duration time{};

  void add(uint64_t request_bytes, Duration took, bool succeeded);
};

std::string describe_wait(Duration wait);  // empty for none

struct LatencyHistogram {
  // From 32 us to 134 s, and one more for the rest.
  static constexpr size_t bounded_buckets = 23;
  static constexpr Duration upper_bound(size_t bucket) { return 32us * (int64_t(1) << bucket); }

  void add(Duration took);

  std::array<uint64_t, bounded_buckets + 1> counts{};
};

template <typename T>
using ByOperation = std::array<T, operation_names.size()>;

IoTotals reads_and_writes(const ByOperation<Tally>& tallies);

// A guest's requests that have failed, and at which its QEMU may have paused.
struct FailedRequests {
  Instant first, last;
  uint64_t offset;  // of the last
};

class Activity {
 public:
  // One image's share. It is listed for as long as anyone holds it.
  class Meter {
   public:
    Meter(Activity& activity, FileId file) : activity_(activity), file_(file) {}
    Meter(const Meter&) = delete;
    ~Meter() { activity_.meters_.erase(file_); }

    void record(Operation operation, uint64_t bytes, Duration took, bool succeeded,
                ThreadId thread = the_core);
    // For a request that has been recorded. On the core.
    void note_chore(IoTotals chore) {
      limiter.traffic.leave_out(chore), activity_.traffic.leave_out(chore);
    }
    // A request's wait for the limit. The host's totals leave it out, since it is no fault.
    void add_delay(Operation operation, Duration delay);
    ByOperation<Tally> tallies() const;

    // Around each request that the core serves. Only there can one wait for space or a peer.
    using Running = std::list<Instant>::iterator;
    Running begin_request(Instant now) { return running_.insert(running_.end(), now); }
    void end_request(Running request) { running_.erase(request); }
    // From any thread. QEMU pauses at a failed request, and keeps it until its guest is resumed.
    // These two return whether that has begun or ended.
    bool note_failure(const GuestDisk& disk, FailedRequests failed);
    bool note_success(const GuestDisk& disk, Instant began, uint64_t offset, uint64_t bytes);
    std::optional<FailedRequests> failures_of(const GuestDisk& disk) const;
    void forget_failure(const GuestDisk& disk);
    // Of its oldest request, here or in such a QEMU. Zero unless an operator would care.
    Duration long_wait(Instant now) const;
    Duration oldest_wait(Instant now) const;  // of those that the core is serving
    Duration time_on_workers() const;         // of the reads and writes that they served alone
    void note_damage(Instant now) { activity_.note_damage(file_, now); }

    Limiter limiter;

   private:
    Activity& activity_;
    FileId file_;
    mutable std::mutex mutex_;
    ByOperation<Tally> tallies_;
    Duration time_on_workers_{};
    std::list<Instant> running_;
    std::map<const GuestDisk*, FailedRequests> failures_;
  };

  std::shared_ptr<Meter> meter(FileId file);

  const std::map<FileId, std::weak_ptr<Meter>>& meters() const { return meters_; }
  struct Totals {
    ByOperation<Tally> tallies;
    ByOperation<LatencyHistogram> latencies;
    uint64_t requests_on_workers = 0;  // that needed nothing of the core
  };
  Totals totals() const;
  GuestsTraffic traffic;  // of those

  std::vector<std::pair<Duration, FileId>> long_waits(Instant now) const;  // the longest first

  // A request has failed for damaged metadata.
  void note_damage(FileId file, Instant now);
  std::vector<FileId> damaged_files(Instant now) const;  // a few of the last day, the latest first
  uint64_t damage_met() const { return damage_met_; }

 private:
  std::map<FileId, std::weak_ptr<Meter>> meters_;
  std::list<std::pair<FileId, Instant>> damaged_;
  uint64_t damage_met_ = 0;
  struct Share {
    mutable std::mutex mutex;
    Totals totals;
  };
  std::array<Share, max_threads> by_thread_;
};

}  // namespace atsfs
