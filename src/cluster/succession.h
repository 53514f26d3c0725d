// What one incarnation of a host leaves to the next, in memory that outlives its process: who it
// was, and how far its slot had come.
//
// The rule: an incarnation continues its predecessor's Lineage only if that left in order, or if
// nobody but this host's own lives has recovered it. Either way every write that the predecessor
// was told of is on the LUN, unless the LUN has gone back in time, which begins another history.
//
// Invariant: the record names another life, or none, before the replay begins.
#pragma once

#include "base/spare.h"
#include "cluster/heartbeat.h"
#include "cluster/lineage.h"
#include "device/lasting_memory.h"

namespace atsfs {

class Succession {
 public:
  // With no `memory` nothing is inherited or left, and every incarnation has a history of its own.
  Succession(HostSession& session, Registry& registry, LastingMemory* memory);

  // The life that the record names, if any. It may be one of another volume.
  Incarnation predecessor() const {
    return memory_ ? memory_->record.load().value_or(RestartRecord{}).life() : Incarnation{};
  }
  // Before joining, which may reuse the predecessor's slot. If that is damaged, after its mending.
  Task<Status> read_record(const HostIdentity& identity);
  // As the recoverer of a drained `victim`, which only this host's own lives have been recovering.
  void inherit(Incarnation victim);
  // In a host slot, before its first write. What has not been inherited by now is given up.
  void begin();
  void note_own_slot();   // after each change to it
  void note_gone_back();  // the LUN has lost changes of this life, which its slot may not show
  // Every write has ended, and the slot is about to be left.
  Task<> note_clean_exit();

  bool may_yet_inherit() const { return may_yet_inherit_; }
  Lineage lineage() const { return record_.lineage; }
  // A life since then could not tell whether the LUN had gone back.
  bool may_have_lost_writes(Lineage since) const { return since.breaks < record_.doubted_before; }

 private:
  struct RestartRecord {
    uint64_t place = 0;  // a hash of the machine, the host's name, the LUN and the volume
    Lineage lineage;
    uint64_t doubted_before = 0;  // in breaks
    // With no key it names no life, and there is nothing to inherit.
    uint64_t key = 0, slot = 0, number = 0;
    uint64_t version = 0, beats = 0;  // of that slot
    int64_t farewell = 0;  // the time in its farewell, once it has written for the last time
    Spare<8> spare{};

    Incarnation life() const { return {{uint16_t(slot)}, uint32_t(number)}; }
  };
  struct Memory {
    LastingMemory& whole;
    Lasting<RestartRecord> record;
  };

  bool is_another_history(const Claim<SlotRecord>& slot) const;
  void begin_history();
  void break_lineage(bool is_in_doubt);
  bool names_self() const;
  void name_self();
  void store(const RestartRecord& next);

  HostSession& session_;
  Registry& registry_;
  std::optional<Memory> memory_;
  HostIdentity identity_;
  RestartRecord record_;
  bool may_yet_inherit_ = false;  // the record names an earlier life, which did not leave in order
};

}  // namespace atsfs
