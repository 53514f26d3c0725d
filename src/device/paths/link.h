// A Path, with what its host knows about it.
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
  // The array had no room for its session, or for its key.
  bool lacks_a_place() const {
    return failed_with(last_attempt, Code::busy) || failed_with(last_attempt, Code::no_space);
  }

  std::unique_ptr<Path> path;
  size_t index;

  // A worker's path carries only guests' data, and is brought up only once it is wanted.
  RemotePath* remote = nullptr;
  std::unique_ptr<SessionLoan> loan;
  bool is_wanted = true;
  bool is_leaving = false;    // it takes no new command, because its session is being given back
  bool is_coming_up = false;  // the LinkKeeper is making an attempt

  Session session;
  Session dead_through;  // no command of this session or an earlier one can land
  Session changed_in;    // the last session that was given a change to carry
  Session keyed_in;      // the last session that has looked after its key
  Session burying;       // the last session that a task is making sure of
  bool usable = false;

  uint64_t attempts = 0;  // to make it usable, that have ended
  Status last_attempt;

  Standing standing = Standing::keyless;
  uint64_t replaced_key = 0;  // an earlier Device's, whose commands may not all be dead yet
  // Preemptions of its key by this host that may explain the key's absence.
  uint32_t preemptions_in_doubt = 0;

  // Resets of ours that it is carrying, and whether it has passed over a notice for their sake.
  uint32_t resets = 0;
  bool notice_deferred = false;
  uint32_t holds = 0;  // it takes no new command, because a reset is about to be sent

  // For spreading load and noticing stalls.
  uint32_t outstanding = 0;
  std::map<uint64_t, uint32_t> outstanding_by_tick;
  std::optional<uint64_t> workers_oldest_tick;  // of the commands sent under the loan
  uint64_t answered_at_tick = 0, noticed_at_tick = 0;
  uint32_t silent_ticks = 0;  // in a row, in which it held commands and answered none
};

}  // namespace atsfs
