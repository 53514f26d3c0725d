// One worker's flushes on one session, for a LUN that has no FUA. See journal/workers-flushes.md.
//
// Invariants:
// - A flush covers only the writes that had come back before it was sent.
// - Writes that come back in one turn of the loop share one, as do those that find enough in
// flight.
#pragma once

#include "base/semaphore.h"
#include "base/signal.h"
#include "device/paths/session_loan.h"

namespace atsfs {

class SharedFlushes {
 public:
  SharedFlushes(Runtime& worker, SessionLoan& loan) : worker_(worker), loan_(loan) {}

  // As SessionLoan::send(). True only if the write is durable.
  Task<bool> write(Command command);

 private:
  static constexpr uint32_t most_in_flight = 8;

  struct Flush {
    explicit Flush(Runtime& worker) : ended(worker) {}

    Signal ended;
    bool is_done = false;
  };

  Task<bool> flush();

  Runtime& worker_;
  SessionLoan& loan_;
  Semaphore places_{worker_, most_in_flight};
  std::shared_ptr<Flush> unsent_;
};

}  // namespace atsfs
