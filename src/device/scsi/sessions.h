// What a new session has to find out before it is trusted. Hosts and `qualify` both use these, so
// what is tested is what is relied on. Each suits a path that has no other command outstanding.
#pragma once

#include <vector>

#include "base/runtime.h"
#include "device/scsi/scsi.h"

namespace atsfs {

// An array may take a moment to hand a path's key from its old session to its new one. Until then
// the key is listed, the path is refused as if it had none, and a REGISTER changes nothing.
class HandoverWait {
 public:
  explicit HandoverWait(Runtime& runtime) : runtime_(runtime) {}
  Task<bool> again();  // pauses, or is false once no handover explains the wait

 private:
  Runtime& runtime_;
  int pauses_ = 0;
};

Task<Result<std::vector<uint64_t>>> read_keys_on(Runtime& runtime, Path& path);

// Whether the path can use `key`. Unlike a registration, this cannot bring a preempted key back.
Task<Result<bool>> has_key(Runtime& runtime, Path& path, uint64_t key,
                           scsi::Persistence persistence = scsi::Persistence::through_power_loss);

// Succeeds once no command of the path's earlier sessions can land. An array may answer a login,
// and commands that need no medium, before then. But if it let a read overtake an old write, it
// would corrupt the data of any initiator that resends after a login.
// Code::denied if the reservation refuses the read, which proves nothing.
Task<Status> outlast_old_sessions(Runtime& runtime, Path& path);

}  // namespace atsfs
