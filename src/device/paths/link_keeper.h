// Brings up every path that is down, for as long as the links last: a login, the notices that wait
// there, the LUN's identity, this host's key, the LUN's traits, and the end of its old sessions.
//
// Invariants:
// - Once there is a key, a path is put to use only when it is established.
// - A session whose port is not active is kept, and no login is tried there until it is.
// - A session outlives a reset only if every command that it had has been answered.
// - An extra session that is refused before it ever had a key is not asked for again, so a host
//   never takes a place that another has lost for a moment.
#pragma once

#include "device/paths/registration.h"

namespace atsfs {

class LinkKeeper {
 public:
  LinkKeeper(Runtime& runtime, Links& links, KnownLun& lun, Registration& registration)
      : runtime_(runtime), links_(links), lun_(lun), registration_(registration) {}

  Task<> keep_usable(Link& link);
  // Succeeds if a path comes up, and none leads to a LUN that is the wrong one or of no use.
  Task<Status> wait_until_open();

 private:
  // What was so when an attempt began.
  struct Outset {
    bool was_another_usable;
    uint64_t outages, resets;
  };

  Task<> give_way(Link& link, Duration took);
  bool is_to_blame(const Outset& outset);
  Task<Status> bring_up(Link& link);
  void do_without(Link& link);
  Task<Status> check_rollback_mark(Link& link);
  Task<Status> look_for_a_cache(Link& link);
  Task<bool> outlive_reset(Link& link);  // whether the session is kept
  Duration patience_within_the_window(Duration patience) const;
  Task<Status> log_in(Link& link);
  Task<Status> greet(Link& link);
  Task<Status> end_old_sessions(Link& link);
  Task<Reply> hear_notices(Link& link);

  Runtime& runtime_;
  Links& links_;
  KnownLun& lun_;
  Registration& registration_;
  bool opened_ = false;
};

}  // namespace atsfs
