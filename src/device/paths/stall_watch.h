// Notices paths that have stopped answering, and commands that the array has forgotten, and ends
// their sessions. Time decides only when to try again, and never that a command is dead.
#pragma once

#include "base/task_group.h"
#include "device/paths/links.h"

namespace atsfs {

class StallWatch {
 public:
  // Its probes run in `tasks`.
  StallWatch(Links& links, TaskGroup& tasks, Duration failover_after)
      : links_(links),
        tasks_(tasks),
        failover_ticks_(uint32_t(std::max<int64_t>(failover_after / 1s, 1))) {}

  Task<> run();  // until the links have ended
  void drop_holders_of_older_than(Duration age);

 private:
  uint64_t age_of_oldest_command(Link& link) const;  // in ticks
  void hear_from_worker(Link& link);
  void inspect(Link& link);
  Task<> probe(Link& link);

  Links& links_;
  TaskGroup& tasks_;
  const uint32_t failover_ticks_;
  uint64_t patience_ticks_ = 120;
  uint64_t keyless_patience_ticks_ = 15;  // while conflicts may be hiding the news of an abort
};

}  // namespace atsfs
