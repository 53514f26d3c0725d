// One I_T nexus to the LUN, under an identity that stays the same across sessions and restarts.
// A path only carries commands: it never retries one, and never reconnects by itself.
//
// Invariants:
// - A reply other than Outcome::lost means that the command has ended in the array.
// - After Outcome::lost the path is disconnected, and the command may still land. Its buffers are
//   no longer touched.
// - When connect() succeeds, every command that any process sent earlier under this identity is
//   either dead or inside the array. Those inside may land until outlast_old_sessions() has
//   succeeded: see sessions.h.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <string>

#include "base/buffers.h"
#include "base/result.h"
#include "base/runtime.h"
#include "base/task.h"

namespace atsfs {

struct Command {
  std::array<uint8_t, 16> cdb{};
  uint8_t cdb_bytes = 0;
  Buffers data_out;  // at most one of these two has any bytes
  Buffers data_in;
  bool is_control = false;  // a heartbeat waits for it, whatever its kind
  // A path that keeps it waiting ends the session rather than send any of it after this time, which
  // may move meanwhile. Only for a session that no worker uses.
  const Instant* send_by = nullptr;
};

enum class Outcome : uint8_t {
  good,
  check_condition,
  reservation_conflict,
  busy,     // BUSY or TASK SET FULL: it did not run
  aborted,  // TASK ABORTED: it may have run, in part or in full
  lost,
};

struct alignas(4) Sense {
  uint8_t key = 0;
  uint16_t code = 0;  // the additional sense code in the high byte, its qualifier in the low
};

struct Reply {
  Outcome outcome = Outcome::good;
  Sense sense;                 // with check_condition, and with lost if the array was the cause
  uint32_t missing_bytes = 0;  // how much room an answer left unused; a READ leaves none
};

// A login that is given up may keep its place in the array's queue, and make that longer.
inline constexpr Duration login_limit = 5s, limit_of_a_queued_login = 60s;
// Who else may log in under a path's initiator name, and so may share its registration.
enum class Naming : uint8_t {
  own,       // nobody
  machines,  // the kernel's other paths, one of which may even be this I_T nexus under an old name
  hosts,     // this program's other sessions, each with an ISID of its own
  borrowed,  // also a daemon that left no record of its ISID; this one has never been used
};
inline constexpr std::string_view needs_a_name_each =
    "this array does not tell sessions of one initiator name apart, so each needs its own: let it "
    "admit NAME:observer for every host, and NAME:path2, NAME:path3 and so on for its further "
    "paths and sessions";
inline Error lacks_a_name_each(Code code) {
  return {code, std::string(needs_a_name_each), Cause::needs_a_name_each};
}

class SharedSession;

class Path {
 public:
  virtual ~Path() = default;

  virtual std::string name() const = 0;  // for messages; never holds a secret
  virtual uint64_t max_transfer_bytes() const { return UINT64_MAX; }

  // Drops any present session and logs in. It gives up within seconds if the array is silent.
  virtual Task<Status> connect() = 0;
  // The same, when every host may be logging in: it waits so long for a target that has taken the
  // connection.
  virtual Task<Status> connect_within(Duration /*limit*/) { return connect(); }
  // Makes a waiting connect() fail, and every waiting and later command return Outcome::lost,
  // through the run queue. Once they have returned, the path may be destroyed.
  virtual void disconnect() = 0;
  // Disconnects for good, and lets another Path have this identity.
  virtual void retire() { disconnect(); }
  virtual bool is_connected() const = 0;
  // The last connect() found that the kernel has removed it, and holds none of its commands.
  virtual bool is_gone() const { return false; }
  virtual Naming naming() const { return Naming::own; }
  // No write under this identity is on its way, and this program will send no more.
  virtual void note_nothing_is_left() {}

  // Waits for as long as the session lasts. `command` and its buffers outlive the call.
  virtual Task<Reply> execute(const Command& command) = 0;
  // LOGICAL UNIT RESET: good, lost, or check_condition if the array refused. This path's own
  // commands return too, as aborted or lost, even if the array drops them in silence.
  virtual Task<Reply> reset_unit() = 0;

  // Asks the target for a sign of life, which even a stalled LUN gives. True if anything at all has
  // arrived since the last call. The kernel pings its sessions itself.
  virtual bool ping() { return true; }

  // The outstanding command that was sent first, in words. Empty if there is none, or it cannot
  // tell.
  virtual std::string oldest_command() const { return ""; }

  // The present session, for that worker too. Null if there is none, or it cannot be shared.
  virtual std::shared_ptr<SharedSession> share_with(Runtime& /*worker*/) { return nullptr; }

  // False if the session is the kernel's, so that disconnect() and connect() end no command.
  virtual bool can_end_commands() const { return true; }
  // For a path whose session others use too: since the last call or connect(), somebody else may
  // have been told that the array lost its cache.
  virtual bool may_have_missed_a_notice() { return false; }
};

}  // namespace atsfs
