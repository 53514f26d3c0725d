// The simulated array: one thin LUN behind any number of sessions. The same object runs in a
// seeded simulation and behind the iSCSI target.
//
// - Time and chance come only from the Runtime, so a run replays from its seed. Give the array a
//   Runtime that no host's pause or death affects, and run none of its timers after ~Array.
// - Each completion is called exactly once (~Array drops those still owed), possibly before the
//   call that took it returns.
// - No callback may call the Array, except peek(): post a coroutine or schedule a timer instead.
// - Any thread may call, if the Runtime and the Store allow that.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/runtime.h"
#include "san/model/audit.h"
#include "san/model/fault.h"
#include "san/model/options.h"

namespace atsfs::san {

class Engine;
class Store;
struct Session;
using SessionHandle = std::shared_ptr<Session>;
using Completion = std::move_only_function<void(Reply)>;

struct Registration {
  Nexus nexus;
  uint64_t key = 0;
};

struct ReservationState {
  uint32_t generation = 0;
  std::vector<Registration> registrations;
  uint8_t type = 0;  // 0 if there is no reservation
  Nexus holder;      // unless the type is one of All Registrants
  bool persistent = false;
};

struct HeldCommand {
  CommandId id;
  Nexus nexus;
  Operation operation;
  SectorRange range;
  Effect place;
};

class Array {
 public:
  Array(Runtime& runtime, Options options);  // on sparse memory
  Array(Runtime& runtime, Options options, std::unique_ptr<Store> store);
  ~Array();

  // --- What an initiator can do.

  // Ends an earlier session of the same Nexus, and all its commands wherever they are, before it
  // calls `done` (but see LoginWait); with null if the login is refused. `dropped` is called if the
  // array's side ends the connection, after the completions of its commands.
  void login(Nexus nexus, std::function<void(SessionHandle)> done, std::function<void()> dropped);
  bool is_out_of_sessions(const Nexus& newcomer) const;  // which would explain a refusal
  CommandId submit(const SessionHandle& session, Request request, Completion done);
  // Completes once the commands concerned have ended. `tag` is for Management::abort_task.
  void manage(const SessionHandle& session, Management function, uint32_t tag, Completion done);
  bool answers_pings(const SessionHandle& session) const;
  // The sender has died or hung up. Its commands complete undelivered, but still execute.
  void disconnect(const SessionHandle& session);

  // --- Faults.

  FaultId inject(Fault fault);
  void clear(FaultId fault);  // what it held goes on, in random order
  void clear_faults();        // and releases every held command
  // Sees each command as it enters the fabric.
  void intercept(std::function<Treatment(const CommandView&)> interceptor);
  std::vector<HeldCommand> held() const;
  bool release(CommandId command);  // false if it is not held, or no longer exists
  void drop_connections(const Scope& scope);
  // The faults foreign_reset and foreign_clear: an initiator that is none of the sessions resets
  // the LUN, or clears its task set.
  void meddle(Management function);
  // Ends every session and command, and forgets registrations that were made without APTPL.
  void power_cut(PowerCut cut = {});
  // Loses all that is only in the cache. Sessions go on, and nobody is told.
  void drop_cache();
  // Each 4 KiB under `range` is lost, and cannot be read or compared until one write covers it.
  Status spoil(SectorRange range);
  bool is_spoilt(SectorRange range) const;  // any of it
  SessionId newest_session() const;
  void reconfigure(Configuration next);
  Status grow(uint64_t bytes);

  // --- For checkers.

  // Events of one sector come in the order in which the medium saw them.
  void audit(std::function<void(const AuditEvent&)> observer);
  Counters counters() const;
  ReservationState reservations() const;
  std::vector<std::pair<FaultId, Fault>> faults() const;
  Options options() const;
  // The medium as a READ would see it, without time, faults or reservations.
  void peek(Sector first, std::span<uint8_t> into) const;
  void poke(Sector first, std::span<const uint8_t> bytes);            // whole sectors, durably
  std::vector<SectorRange> written_ranges(SectorRange within) const;  // all else is zeros

 private:
  std::unique_ptr<Engine> engine_;
};

Status check_lun_size(uint64_t bytes, uint64_t present_bytes);

}  // namespace atsfs::san
