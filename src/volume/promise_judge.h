// What became of the writes that a dead host had promised: see layout/promises.h. The host has been
// drained and the array flushed, so the answer is the same for every replay.
#pragma once

#include "claim/host_session.h"
#include "layout/promises.h"

namespace atsfs {

class PromiseJudge {
 public:
  explicit PromiseJudge(HostSession& session);

  // Makes an `own` of each open promise whose data has landed. The records are those of one file in
  // one tenure. It fails if a promised page cannot be read, since its write may have been answered.
  Task<Status> settle(std::span<SequencedRecord> records);

 private:
  Task<Status> settle_one(JournalRecord& promise);
  Task<Status> compare(Sector sector, std::span<const uint8_t> read, bool& is_proved,
                       Semaphore::Permit turn);

  HostSession& session_;
  Semaphore reading_, comparing_;
};

}  // namespace atsfs
