// The files that this host believes to have blocks to give back. While there are any, its
// heartbeat says so, and no peer reports a full volume.
#pragma once

#include <map>
#include <set>

#include "cluster/heartbeat.h"
#include "layout/pages.h"

namespace atsfs {

class TidyQueue {
 public:
  struct Job {
    Duration not_before{};   // in the heartbeat's healthy time
    uint64_t additions = 0;  // so that a pass can tell whether more came while it ran
    bool running = false, retried = false;
    LogicalBlock cursor;
    uint64_t pending_blocks = 0;
    std::set<RegionIndex> wanted, wanted_in_pass;
  };

  TidyQueue(Session& session, Heartbeat& heartbeat)
      : heartbeat_(heartbeat), changed_(session.runtime()) {}

  void add(FileId file, Duration delay = {}) {
    Job& job = jobs_[file];
    job.not_before = heartbeat_.healthy_time() + delay;
    job.retried = false;
    ++job.additions;
    raise_flag();
  }
  // A sweep is under way, and may add files.
  void begin_sweep() {
    ++sweeps_;
    raise_flag();
  }
  void end_sweep() { --sweeps_; }
  // Returns once peers can see the flag.
  Task<Status> announced() {
    if (heartbeat_.announced().tidying && heartbeat_.in_flight().tidying) co_return ok();
    co_return co_await heartbeat_.announce();
  }

  bool is_idle() const { return jobs_.empty() && sweeps_ == 0; }
  std::map<FileId, Job>& jobs() { return jobs_; }
  Signal& changed() { return changed_; }

 private:
  void raise_flag() {
    if (!std::exchange(heartbeat_.bulletin().tidying, true)) heartbeat_.announce_soon();
    changed_.notify_all();
  }

  Heartbeat& heartbeat_;
  std::map<FileId, Job> jobs_;
  uint32_t sweeps_ = 0;
  Signal changed_;
};

}  // namespace atsfs
