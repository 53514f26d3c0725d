// The ways in which the array can misbehave. A command passes three places, and can wait in each:
//
//   sender -> [fabric] -> reservation check -> [inside] -> medium -> [reply] -> sender
//
// Only an abort stops a command that is inside. No abort by another session reaches the fabric.
// A stall holds commands in one of these places, and lets them go on in any order.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "san/model/command.h"

namespace atsfs::san {

enum class Effect : uint8_t {
  hold_in_fabric,
  hold_inside,
  hold_reply,
  hold_connection,  // the same, and pings get no answer either, as when TCP has backed off
  lose_reply,       // the command executes, and then its connection drops
  tear,             // a WRITE lands on a random subset of its sectors, and fails (ABORTED COMMAND)
  tear_aborted,     // a WRITE that is aborted inside the array lands on a random subset
  medium_error,     // a command that reads or changes the medium fails, and changes nothing
  flip_bit,         // one bit of a READ's data, or of what a WRITE stores, is wrong; status is GOOD
  no_space,         // whatever needs space fails, as on a thin array that is full

  reject_halfway,   // a WRITE SAME does half of its sectors, and fails with ILLEGAL REQUEST
  recovered_error,  // it succeeds, with CHECK CONDITION and a sense that is only a remark
  deferred_error,   // it does not run, and gets the sense of some earlier command's failure
  cut_sense,   // its sense is cut short; if it succeeded, it gets CHECK CONDITION with no sense
  abort_late,  // it takes effect, and fails with ABORTED COMMAND
  fail_late,   // a change takes effect, and fails with HARDWARE ERROR
  not_ready,   // the medium is NOT READY, for one reason or another
  allocating,  // a change meets SPACE ALLOCATION IN PROGRESS
  write_protected,  // a change fails with WRITE PROTECTED

  busy,        // status BUSY
  aca_active,  // status ACA ACTIVE, as when another initiator has frozen the task set
  notice,      // a unit attention out of the blue, with any code
  short_keys,  // PERSISTENT RESERVE IN announces more than it sends

  // The states of a port. Each takes logins, INQUIRY and REPORT TARGET PORT GROUPS.
  non_optimised,  // and everything else
  standby,        // and MODE SENSE and the reservation commands
  unavailable,
  transitioning,

  // The transport reports a Target Failure, beside status GOOD. The command may run all the same.
  target_failure,
  // Status GOOD, with a residual. A READ or WRITE moves only its first sectors, perhaps none. Other
  // commands that bring data do nothing.
  short_transfer,

  port_failure,  // whatever needs the medium meets LOGICAL UNIT COMMUNICATION FAILURE
  no_lun,        // the port takes logins, and shows no LUN
  new_firmware,  // another revision, which lists one more name for the LUN

  slow,        // each command takes `delay` longer to reach the array
  slow_abort,  // aborting these hosts' commands takes `delay`, and they land at the end of it
  cut_off,     // connections drop and logins are refused; commands already sent live on

  // These break what atsfs assumes of an array. Each answers GOOD.
  forget_write,    // a WRITE stores nothing
  ignore_fua,      // a WRITE stays in the cache
  ignore_keys,     // a WRITE passes the reservation with no key
  ignore_compare,  // a COMPARE AND WRITE wins whatever the sector holds
};

constexpr bool is_hold(Effect effect) { return effect <= Effect::hold_connection; }
constexpr bool is_port_state(Effect effect) {
  return effect >= Effect::non_optimised && effect <= Effect::transitioning;
}

// Empty fields match everything.
struct Scope {
  std::string host;
  std::optional<uint16_t> portal;
  std::vector<Operation> operations;
  std::optional<SectorRange> sectors;
  std::optional<SessionId> newest_session;  // spares later logins; see Array::newest_session()
};

using FaultId = Number<struct FaultIdTag, uint64_t>;

struct Fault {
  Effect effect = Effect::hold_in_fabric;
  Scope scope;
  std::optional<Duration> duration;  // until clear() if empty
  std::optional<uint64_t> count;     // only the next so many commands
  uint64_t skip = 0;                 // let so many commands pass first
  bool garbage = false;              // tear, tear_aborted: see choose_ruins()
  Duration delay{};                  // slow, slow_abort
};

// What an interceptor wants done to one command. A hold lasts until Array::release().
struct Treatment {
  std::optional<Effect> effect;  // any but slow_abort and cut_off
  bool garbage = false;
  // For a tear: bit i % 64 says whether sector i lands. Random if empty.
  std::optional<uint64_t> landing_sectors;
  bool lacks_fua = false;  // as if its sender had not set the bit
};

// What an administrator can change while hosts are logged in.
struct Configuration {
  bool volatile_cache;
  uint64_t transfer_limit, write_same_limit;
  bool notice = true;  // a unit attention for each session
};

struct PowerCut {
  enum class Loss { random, everything, nothing };
  Loss loss = Loss::random;  // of what was not flushed; random picks among writes and sectors
  bool garbage = false;      // in physical sectors that plain WRITEs were changing
  Duration outage{};         // logins are refused for this long
};

}  // namespace atsfs::san
