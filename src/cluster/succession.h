// What one incarnation of a host leaves to the next, in memory that outlives its process: who it
// was, how far its slot had come, and the writes that no flush had covered.
//
// The rule: an incarnation continues its predecessor's Lineage only if every write that the
// predecessor was told of is on the LUN. Either it left in order, or its successor has sent those
// writes again and flushed. No notice from the array is needed, and none is asked for. After a
// peer's takeover they are only compared with the LUN, and the Losses say where a resume is safe.
// That will not do once the array has failed a flush of them: see ResendPolicy.
//
// Invariants:
// - The writes are sent only to the LUN that the record describes, and only by the recoverer that
//   the slot names, after the drain, and before anyone has begun the replay. Until then all that
//   the dead incarnation held is still its own, so this is what it could have done itself.
// - The saved writes are those of the life that the record names. They are cleared before it names
//   another, and it names another or none before the replay begins.
#pragma once

#include "base/semaphore.h"
#include "cluster/heartbeat.h"
#include "cluster/lineage.h"
#include "device/saved_writes.h"

namespace atsfs {

// Which files lost any of the saved writes of `victim`, a life that a peer took over.
using FindLosses = std::function<Task<Result<std::vector<FileIndex>>>(
    Incarnation victim, std::span<const Piece> saved)>;

class Succession {
 public:
  // With no `memory` nothing is inherited or left, and every incarnation has a history of its own.
  Succession(HostSession& session, Registry& registry, LastingMemory* memory);

  // Before joining, which may reuse the predecessor's slot.
  Task<Status> read_record(const HostIdentity& identity);
  // As the recoverer of a drained `victim`, which only this host's own lives have been recovering.
  // It fails only if this host is fenced.
  Task<Status> inherit(Incarnation victim);
  // In a host slot, before its first write. What has not been inherited by now is given up.
  Task<> begin(const FindLosses& find_losses);
  void note_own_slot();  // after each change to it
  // Every write is flushed, and the slot is about to be left.
  Task<> note_clean_exit();

  bool owes_writes() const { return owes_writes_; }
  Lineage lineage() const { return record_.lineage; }
  const Losses& losses() const { return record_.losses; }

 private:
  struct RestartRecord {
    uint64_t place = 0;  // a hash of the machine, the host's name, the LUN and the volume
    Lineage lineage;
    Losses losses;
    // With no key it names no life, and there is nothing to inherit.
    uint64_t key = 0, slot = 0, number = 0;
    uint64_t version = 0, beats = 0;  // of that slot
    int64_t farewell = 0;             // the time in its farewell, once it has flushed for good

    Incarnation life() const { return {{uint16_t(slot)}, uint32_t(number)}; }
  };
  struct Memory {
    LastingMemory& whole;
    Lasting<RestartRecord> record;
    SavedWrites writes;
  };

  bool is_another_history(const Claim<SlotRecord>& slot) const;
  Task<Status> send_saved_writes();
  Task<Status> send(Piece piece);
  void begin_history();
  Task<> give_up_writes(const FindLosses& find_losses);
  // With no list, any file may have lost writes.
  void break_lineage(std::string_view why, const std::vector<FileIndex>* lost = nullptr);
  bool names_self() const;
  void name_self();
  void store(const RestartRecord& next);

  HostSession& session_;
  Registry& registry_;
  std::optional<Memory> memory_;
  HostIdentity identity_;
  RestartRecord record_;
  bool owes_writes_ = false;  // the record names an earlier life, whose writes have yet to be sent
  Semaphore settling_{session_.runtime()};
};

}  // namespace atsfs
