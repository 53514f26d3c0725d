// One of a host's sessions: a Path, and what the host knows about it. No I/O.
//
//   From        By                 To          When
//   unwanted    want()             down        the host has its key, so extra sessions may open
//   down        begin_attempt()    coming_up   the LinkKeeper logs in, and looks after the key
//   coming_up   put_to_use()       usable      all of that has succeeded
//   coming_up   fail_attempt()     down        it has not
//   coming_up   cancel_attempt()   down        the host got its key meanwhile, or the links ended
//   usable      take_out_of_use()  down        the session is in doubt, or lacks the host's new key
//   usable      give_up()          leaving     it may still remove its own key
//   leaving     take_out_of_use()  unwanted
//   down, coming_up: give_up()     unwanted    the array refuses it, or the host is leaving
//   unwanted, down, usable: make_spare()  spare   it is idle, and beyond the host's share of keys
//   spare       wake()             down        the share has grown, or another path has failed
//   down        vacate()           vacant      its path is gone, with its key and its commands
//   down        turn_away()        vacant      its path is new, and seems to lead to a copy
//   vacant      take_in()          down        a new path has turned up
//
// Invariants:
// - Only a usable or leaving link is given a command of the Device's callers, and only while its
//   port is active. It keeps its session and its key while that is not.
// - Only a session that has logged in is ever called dead, and it stays dead.
// - A login alone proves nothing about the commands of earlier sessions.
#pragma once

#include <map>
#include <memory>

#include "device/paths/ranking.h"
#include "device/paths/session_loan.h"

namespace atsfs {

// How far a path has come with its key.
enum class Standing : uint8_t {
  keyless,
  established,  // its key was shown to be rightly registered, and has not been found missing since
  proposed,     // and a write of this host's slot is about to name the path
  announced,    // and that write has won
};

// The Registration establishes it, and the Announcement takes it on from there, one step at a time.
class PathKey {
 public:
  Standing standing() const { return standing_; }
  bool is_established() const { return standing_ != Standing::keyless; }
  // A path that has no key, where there is none to have, is as good as any.
  bool suffices_for(Standing needed) const { return !is_established() || standing_ >= needed; }
  uint64_t registrations() const { return registrations_; }  // how often it became established

  void establish();
  void propose();
  void announce();
  void forget_slot();
  void lose() { standing_ = Standing::keyless; }

  size_t number = 0;              // see path_keys.h; links with one registration have one number
  bool is_number_proven = false;  // the link's present path has had that key
  LoginNumber lost_in;            // the last session that may have left a REGISTER on its way
  LoginNumber checked_in;         // the last session that has looked after it
  uint64_t replaced = 0;          // an earlier Device's key, whose commands may not all be dead yet
  uint32_t preemptions_in_doubt = 0;  // by this host; each may explain the key's absence
  // The LUN had no room for it while it listed so many keys. That is believed until `full_until`.
  size_t full_at = 0;
  Instant full_until = Instant::min();
  size_t last_listed = 0;  // at its last attempt

 private:
  Standing standing_ = Standing::keyless;
  uint64_t registrations_ = 0;
};

// Links counts it. It spreads the load, and shows the StallWatch a stall.
struct Traffic {
  void note_answer(uint64_t tick) { answered_at_tick = tick, silent_ticks = 0; }

  uint32_t outstanding = 0;
  uint64_t outstanding_bytes = 0;
  uint32_t waiting = 0;            // for the path's window
  uint32_t waiting_for_quiet = 0;  // preemptions, while which the link takes no other command
  std::map<uint64_t, uint32_t> outstanding_by_tick;
  uint64_t logged_in_at_tick = 0, answered_at_tick = 0, noticed_at_tick = 0;
  uint32_t silent_ticks = 0;  // in a row, in which it held commands and answered none
};

// The array's end of the path. See port_watch.h.
struct Port {
  std::optional<PortGroup> group;
  PortState state = PortState::optimised;
  bool has_news = false;  // `state` may be out of date
  Instant asked;
  uint32_t questions = 0;  // since it was last at rest
};

// The Resetter's. It has one reset under way at a time.
struct OwnReset {
  // The link takes no command just before the reset and during it, unless that is slow.
  enum class Stage : uint8_t { none, quiet, slow };

  bool is_under_way() const { return stage != Stage::none; }

  Stage stage = Stage::none;
  bool is_notice_deferred = false;  // the link is to be dropped once the reset has its reply
};

// Empty unless workers use the link too.
struct WorkersUse {
  void recall_loan() {
    if (loan) loan->recall();
  }

  std::vector<Runtime*> workers;
  std::unique_ptr<SessionLoan> loan;
  std::shared_ptr<SharedSession> session;  // the last that was put to use
  uint64_t notices_heeded = 0;             // of those that `session` has counted
};

class Link {
 public:
  enum class State : uint8_t { unwanted, down, coming_up, usable, leaving, spare, vacant };

  // It begins down or unwanted.
  Link(std::unique_ptr<Path> path, size_t index, State state);

  Path& path() const { return *path_; }
  size_t index() const { return index_; }

  State state() const { return state_; }
  bool is_usable() const { return state_ == State::usable || state_ == State::leaving; }
  bool is_wanted() const {
    return state_ == State::down || state_ == State::coming_up || state_ == State::usable;
  }
  bool is_missing() const { return is_wanted() && !is_usable(); }
  // It has logged in, and waits for its port to become active before it tries again.
  bool is_parked() const;
  Rank rank() const { return is_usable() ? rank_of(port.state, conduct.trouble()) : Rank::closed; }
  bool is_answering() const { return rank() != Rank::closed && traffic.silent_ticks == 0; }
  bool is_idle() const;  // neither the core nor a worker has a command there
  bool is_gone() const { return state_ == State::vacant || path_->is_gone(); }
  // The kernel sends nothing else through that adapter meanwhile, and gives the reset up by itself.
  bool is_reset_in_kernel() const;
  bool is_fit_for(Standing needed) const;  // to take a new command

  void want();
  void begin_attempt();
  void put_to_use();
  void fail_attempt(Error error);
  void cancel_attempt();
  // These two leave a link as it is in a state that the table does not name.
  void take_out_of_use();
  void give_up();
  void make_spare();
  void wake();
  bool can_be_vacated() const;
  void vacate();
  void turn_away();
  void take_in(std::unique_ptr<Path> path);

  uint64_t attempts() const { return attempts_; }  // that have succeeded or failed
  const Status& last_attempt() const { return last_attempt_; }
  bool was_refused() const;  // the array has answered its last attempt, and said no
  bool lacks_room() const { return failed_with(last_attempt_, Code::no_space); }  // for its key

  // Since it was last put to use, it has been silent or has not come up, while another worked.
  bool has_failed() const { return has_failed_; }
  void blame() { has_failed_ = true; }
  void excuse() { has_failed_ = false; }

  LoginNumber session() const { return session_; }
  void note_login(uint64_t tick);
  // No command of a dead session can land.
  bool is_dead(LoginNumber session) const { return dead_through_ >= session; }
  void note_dead_through(LoginNumber session);
  // The present session is given a change to carry.
  void note_change();
  bool has_live_changes() const { return !is_dead(changed_in_); }
  // A change may still be on its way to the array, and only the lack of a key would stop it.
  bool may_have_strays() const;
  LoginNumber reset_in() const { return reset_in_; }  // the last session that a reset has ended
  bool follows_a_reset() const { return !is_dead(reset_in_); }
  void note_reset_in(LoginNumber session);

  PathKey key;
  Port port;
  Conduct conduct;
  Traffic traffic;
  OwnReset own_reset;
  WorkersUse sharing;
  // A reset has taken it out of use, and it keeps its session if its commands are all answered.
  bool may_outlive_a_reset = false;
  // It is given no change, so its place is free as soon as its path has gone. See PathSet.
  bool is_kept_free = false;
  Duration login_patience = login_limit;
  // A path that the operator has added, until its first use. It has carried nothing of the host's.
  enum class Trial : uint8_t { none, pending, failed } trial = Trial::none;

 private:
  std::unique_ptr<Path> path_;
  size_t index_;
  State state_;
  bool has_failed_ = false;
  uint64_t attempts_ = 0;
  Status last_attempt_;
  LoginNumber session_, dead_through_, changed_in_, reset_in_;
};

}  // namespace atsfs
