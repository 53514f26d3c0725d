// Notices paths that have stopped answering, and commands that the array has forgotten, and ends
// their sessions. Time decides only when to try again, and never that a command is dead.
// Its probes also tell each session's Conduct how it compares with the others, and each path's
// Window whether what is in flight there delays a heartbeat.
#pragma once

#include "base/task_group.h"
#include "device/paths/links.h"

namespace atsfs {

class StallWatch {
 public:
  // Its probes run in `tasks`.
  StallWatch(Runtime& runtime, Links& links, TaskGroup& tasks, Duration failover_after)
      : runtime_(runtime),
        links_(links),
        tasks_(tasks),
        failover_ticks_(uint32_t(std::max<int64_t>(failover_after / 1s, 1))) {}

  Task<> run();  // until the links have ended
  void drop_holders_of_older_than(Duration age);
  void set_grace(Duration grace);
  void forget(const Link& link) { watched_[link.index()] = {}; }  // it has a new path
  void note_heartbeat(Link& link, Instant sent);  // or any other answer in the control lane

 private:
  struct Pings {
    uint32_t unanswered = 0;    // ticks in a row
    uint32_t replacements = 0;  // lately, each of which doubles the patience
    uint64_t replaced_at_tick = 0;
  };

  // What only this class needs to know of a link.
  struct Watched {
    Pings pings;
    std::optional<uint64_t> workers_oldest_tick;  // of the commands sent under the loan
    uint64_t workers_bytes = 0;
    std::optional<Probe> probe;            // of the last tick
    std::optional<LoginNumber> usable_in;  // at the last tick
    uint64_t usable_since_tick = 0;
    std::optional<uint64_t> lost_at_tick;  // until that has been judged
    Trouble reported = Trouble::none;
    uint32_t ticks_of_a_lagging_login = 0;  // in which another session answered
    LoginNumber session;                    // which has been coming up
    uint64_t coming_up_since_tick = 0;
    bool has_cut_a_login_short = false;  // since it was last up
  };

  void watch_login(Link& link);
  void watch_coming_up(Link& link);
  bool is_stuck(Link& link, bool is_silent);
  uint64_t age_of_oldest_command(Link& link) const;  // in ticks
  bool may_have_missed_an_abort(const Link& link, uint64_t oldest) const;
  void hear_from_worker(Link& link);
  void compare_sessions();
  void watch_for_loss(Link& link);
  void report_trouble(Link& link);
  uint64_t bytes_on_path_of(const Link& link);
  bool does_any_answer();
  void report_a_hang(const Link& link, uint64_t age) const;
  void inspect(Link& link);
  Task<> probe(Link& link);

  Runtime& runtime_;
  Links& links_;
  TaskGroup& tasks_;
  const uint32_t failover_ticks_;
  uint64_t rounds_of_probes_ = 0;
  uint64_t patience_ticks_ = 120;
  uint64_t keyless_patience_ticks_ = 15;  // while conflicts may be hiding the news of an abort
  uint32_t ping_patience_ticks_ = 5;
  bool is_grace_short_ = false;     // so it may end before a link that is coming up is given up
  uint64_t extra_login_ticks_ = 0;  // one for each attempt cut short since all links were up
  std::vector<Watched> watched_{max_paths};  // by link
  // Of the last heartbeat, on any path.
  Instant heartbeat_answered_{};
  Duration heartbeat_lag_{};
};

}  // namespace atsfs
