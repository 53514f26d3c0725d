// The faults in force, and which of them applies to a command.
#pragma once

#include <atomic>
#include <map>

#include "san/model/decode.h"
#include "san/model/fault.h"

namespace atsfs::san {

bool covers(const Scope& scope, const Nexus& nexus, SessionId session);

class FaultTable {
 public:
  struct Entry {
    FaultId id;
    Fault fault;
    std::atomic<uint64_t> to_skip, remaining;
  };

  FaultId add(Fault fault);
  void remove(FaultId id) { entries_.erase(id); }
  void clear() { entries_.clear(); }
  std::vector<std::pair<FaultId, Fault>> list() const;  // each with the count that it has left
  // On that path, for whichever commands. It uses up nothing.
  bool is_in_force(Effect effect, const Nexus& nexus, SessionId session) const;

  // The oldest fault that applies, which uses up one of its count. Without a command, only the
  // path is matched. Unlike the calls above, this may run on several threads at once.
  const Entry* take(Effect effect, const Nexus& nexus, SessionId session,
                    const Decoded* command = nullptr);

 private:
  std::map<FaultId, Entry> entries_;
  FaultId last_id_;
};

}  // namespace atsfs::san
