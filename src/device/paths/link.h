// One of a host's sessions: a Path, with what the host knows about it.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "device/paths/session_loan.h"

namespace atsfs {

// How far a path has come with its key.
enum class Standing : uint8_t {
  keyless,
  established,  // its key was shown to be rightly registered, and has not been found missing since
  proposed,     // and a write of this host's slot is about to name the path
  announced,    // and that write has won
};

struct Link {
  Link(std::unique_ptr<Path> its_path, size_t its_index)
      : path(std::move(its_path)), index(its_index) {}

  bool is_established() const { return standing != Standing::keyless; }
  // The array has answered its last attempt, and said no.
  bool was_refused() const {
    return !last_attempt && !failed_with(last_attempt, Code::not_ready) &&
           !failed_with(last_attempt, Code::io);
  }

  std::unique_ptr<Path> path;
  size_t index;

  // An extra session is wanted from when the host has a key until the array refuses it.
  bool is_wanted = true;

  std::unique_ptr<SessionLoan> loan;      // if a worker uses it too
  std::shared_ptr<SharedSession> shared;  // the last session that was fit for that
  uint64_t notices_heeded = 0;            // of those that `shared` has counted

  LoginNumber session;
  LoginNumber dead_through;  // no command of this session or an earlier one can land
  LoginNumber changed_in;    // the last session that was given a change to carry
  LoginNumber keyed_in;      // the last session that has looked after its key
  LoginNumber burying;       // the last session that a task is making sure of
  LoginNumber reset_in;      // the last session that a reset of the LUN has ended
  bool usable = false;
  // Since it was last usable, it has been silent or has failed to come up, while another worked.
  bool has_failed = false;

  uint64_t attempts = 0;  // to make it usable, that have ended
  Status last_attempt;

  Standing standing = Standing::keyless;
  uint64_t registrations = 0;  // how often it has become established
  uint64_t replaced_key = 0;   // an earlier Device's, whose commands may not all be dead yet
  // Preemptions of its key by this host that may explain the key's absence.
  uint32_t preemptions_in_doubt = 0;

  // Resets of ours that it is carrying, and whether it has passed over a notice for their sake.
  uint32_t resets = 0;
  bool notice_deferred = false;
  uint32_t holds = 0;  // it takes no new command, because a reset is about to be sent

  // For spreading load and noticing stalls.
  uint32_t outstanding = 0, waiting = 0;  // the second for the path's window
  std::map<uint64_t, uint32_t> outstanding_by_tick;
  std::optional<uint64_t> workers_oldest_tick;  // of the commands sent under the loan
  uint64_t logged_in_at_tick = 0, answered_at_tick = 0, noticed_at_tick = 0;
  uint32_t silent_ticks = 0;  // in a row, in which it held commands and answered none
};

}  // namespace atsfs
