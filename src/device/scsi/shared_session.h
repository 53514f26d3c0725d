// One session of a Path, as workers use it beside the core. Once the session has ended, every
// command here is lost: none can slip into a later one. See journal/fixed-sessions.md.
//
// Invariants:
// - Nothing that the core does with the Path waits for the worker, however that is held up.
// - A notice may mean that the array has lost its cache, and only one command is told. So it is
//   counted before any later reply is handed to either thread.
#pragma once

#include <atomic>

#include "base/callback.h"
#include "device/scsi/scsi.h"

namespace atsfs {

// One command of the data path, and room for what its transport must remember of it.
struct Exchange {
  Command command;
  Reply reply;
  std::coroutine_handle<> waiter;
  alignas(8) std::array<std::byte, 80> transports_notes;
};

class SharedSession {
 public:
  virtual ~SharedSession() = default;

  // As Path::execute(), on the worker's thread.
  virtual Task<Reply> execute_on_worker(Runtime& worker, const Command& command) = 0;
  // The same with no coroutine. It resumes the waiter on that thread, perhaps within this call.
  virtual void start(Runtime& worker, Exchange& exchange) { execute_for(worker, exchange); }

  // From any thread. Only notices that leave the session in doubt count.
  uint64_t notices() const { return notices_; }
  Reply last_notice() const { return {Outcome::check_condition, last_notice_}; }
  uint64_t mishaps() const { return mishaps_; }  // any notice, and any failure of the array's

 protected:
  void note_arrival(const Reply& reply) {
    if (reply.outcome == Outcome::good) return;
    const bool may_tell_of_a_loss =
        reply.outcome == Outcome::lost || reply.outcome == Outcome::check_condition;
    if (may_tell_of_a_loss && !scsi::is_miscompare(reply) && !scsi::is_unsupported(reply))
      ++mishaps_;
    if (!scsi::is_unit_attention(reply) || scsi::remedy_for(reply) == scsi::Remedy::retry) return;
    last_notice_ = reply.sense;
    ++notices_;
  }

 private:
  Detached execute_for(Runtime& worker, Exchange& exchange) {
    exchange.reply = co_await execute_on_worker(worker, exchange.command);
    exchange.waiter.resume();
  }

  std::atomic<uint64_t> notices_ = 0, mishaps_ = 0;
  std::atomic<Sense> last_notice_;
};

}  // namespace atsfs
