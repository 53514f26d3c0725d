// The files that this host believes to have blocks to give back. While any of them promises space,
// its heartbeat says so, and no peer reports a full volume.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "base/hooks.h"
#include "cluster/heartbeat.h"
#include "layout/pages.h"

namespace atsfs {

struct CollectorsNotes;

class TidyQueue {
 public:
  struct Job {
    Duration not_before{};             // in the heartbeat's healthy time
    std::optional<Duration> asked_at;  // the first add() since its last turn began
    uint64_t additions = 0;            // so that a pass can tell whether more came while it ran
    bool running = false, retried = false;
    bool met_a_damaged_region = false;  // in this turn, and it may yet be mended
    uint32_t turns_cut_short = 0;       // in a row, by a release of the lease
    LogicalBlock cursor;
    uint64_t pending_blocks = 0;
    std::set<RegionIndex> wanted, wanted_in_pass;
    bool ran_out_of_time = false;  // a turn of this pass has left blocks for the next pass
    bool runs_as_large = false;    // it was large when its turn began

    std::shared_ptr<CollectorsNotes> collectors_notes;  // see image/collector.h
    uint64_t garbage_blocks = 0;                        // they are among the pending ones
    // Set only while a collection is all that is left.
    std::optional<Duration> promises_space_until;
    uint32_t beats_of_rest = 0;
    std::map<Epoch, FileIndex> next_heirs;  // of each closing snapshot: see image/heirs.h
    LogicalBlock flattened_to;              // see image/flattener.h

    // Large jobs take minutes, and wait in a line of their own.
    bool is_large() const { return pending_blocks > 256; }
  };

  TidyQueue(HostSession& session, Heartbeat& heartbeat)
      : session_(session), heartbeat_(heartbeat), changed_(session.runtime()) {}

  // Each call starts the delay afresh, so that a burst of trims shares one turn. But all of them
  // together put the turn off by a heartbeat at most.
  void add(FileId file, Duration delay = {}) {
    Job& job = jobs_[file];
    const Duration now = heartbeat_.healthy_time();
    const bool is_already_put_off = job.asked_at && guard("frees_are_put_off_only_so_long");
    if (!is_already_put_off) job.asked_at = now;
    job.not_before = std::min(now, *job.asked_at + session_.beat_interval()) + delay;
    job.retried = false;
    ++job.additions;
    raise_flag();
  }
  // A sweep is under way, and may add files.
  void begin_sweep() {
    ++sweeps_;
    raise_flag();
  }
  void end_sweep() {
    ATSFS_ASSERT(sweeps_ > 0);
    --sweeps_;
  }
  // Returns once peers can see the flag.
  Task<Status> announced() {
    if (heartbeat_.announced().tidying && heartbeat_.in_flight().tidying) co_return ok();
    co_return co_await heartbeat_.announce();
  }

  bool is_idle() const { return jobs_.empty() && sweeps_ == 0; }
  bool has_a_promising_job() const {
    return std::ranges::any_of(jobs_, [&](const auto& each) {
      const Job& job = each.second;
      return job.asked_at || !job.promises_space_until ||
             heartbeat_.healthy_time() < *job.promises_space_until ||
             !guard("stuck_collection_promises_nothing");
    });
  }
  bool promises_space() const { return sweeps_ > 0 || has_a_promising_job(); }
  std::map<FileId, Job>& jobs() { return jobs_; }
  Signal& changed() { return changed_; }

 private:
  void raise_flag() {
    if (!std::exchange(heartbeat_.bulletin().tidying, true)) heartbeat_.announce_soon();
    changed_.notify_all();
  }

  HostSession& session_;
  Heartbeat& heartbeat_;
  std::map<FileId, Job> jobs_;
  uint32_t sweeps_ = 0;
  Signal changed_;
};

}  // namespace atsfs
