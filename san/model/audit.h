// What the array tells an observer. None of it is visible to an initiator.
#pragma once

#include <map>
#include <span>
#include <string>

#include "san/model/command.h"

namespace atsfs::san {

// Valid only during the call that it is passed to.
struct CommandView {
  CommandId id;
  SessionId session;
  const Nexus& nexus;
  Operation operation;
  const Request& request;
  std::span<const SectorRange> ranges;  // one, or UNMAP's many; none if it names no sectors
  bool force_unit_access = false;
  uint64_t key_when_sent = 0;      // the path's registration as the command entered the fabric
  uint64_t key_when_accepted = 0;  // and as it passed the reservation check; 0 for none
  Instant sent_at;
};

enum class EventKind {
  executed,  // the command ran; `reply` says how it went
  refused,   // it never ran: a unit attention, a conflict, a bad CDB
  aborted,   // it was ended by an abort, a new login or a power cut
  drained,   // a PREEMPT AND ABORT or task management has outlived the last of its victims
  login,
  disconnect,
  power_cut,
};

struct AuditEvent {
  EventKind kind = EventKind::executed;
  const CommandView* command = nullptr;  // executed, refused, aborted, drained
  const Reply* reply = nullptr;          // executed, refused
  bool changed_medium = false;           // in whole or in part, whatever the status
  bool torn = false;
  SessionId session;               // all but power_cut
  const Nexus* nexus = nullptr;    // likewise
  std::span<const Nexus> victims;  // of a PREEMPT AND ABORT, when executed and when drained
};

struct Counter {
  uint64_t commands = 0;  // as they are sent, whatever becomes of them
  uint64_t sectors = 0;
  uint64_t failed = 0;  // answered with anything but GOOD
};
using HostCounters = std::array<Counter, operation_count>;  // indexed by Operation
using Counters = std::map<std::string, HostCounters, std::less<>>;

}  // namespace atsfs::san
