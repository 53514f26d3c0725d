// The core lets workers share one of its Links, for one session. Every thread uses it.
//
// Invariants:
// - A command counts only if the loan under which it was sent still stands when its reply comes.
// - Any reply but a good one goes to the core, and the caller waits until that has settled it.
#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <optional>

#include "base/brief_mutex.h"
#include "base/threads.h"
#include "device/paths/window.h"
#include "device/scsi/shared_session.h"

namespace atsfs {

using LoginNumber = Number<struct SessionTag, uint64_t>;  // counts a path's logins, from 1

// How a worker makes its writes durable.
enum class Durability { by_fua, by_flush };

class SessionLoan {
 public:
  struct Terms {
    LoginNumber session;
    std::shared_ptr<SharedSession> shared;
    uint64_t max_bytes = 0;
    std::optional<Durability> writes;  // if they are included

    bool operator==(const Terms&) const = default;
  };
  // Runs on the core, and returns once no copy of the command can land.
  using Settle = std::function<Task<>(const Command&, Reply, LoginNumber)>;
  // For the StallWatch, which cannot see the workers' commands.
  struct Report {
    bool has_answered = false;  // since the last report
    std::optional<uint64_t> oldest_tick;
    uint64_t outstanding_bytes = 0;
  };

  // While this stays the same, nothing suggests that the array has lost a write that it answered.
  struct Calm {
    uint64_t loan, disturbances, mishaps;

    bool operator==(const Calm&) const = default;
  };

  SessionLoan(Runtime& core, Window& window, Settle settle)
      : core_(core), window_(window), settle_(std::move(settle)) {}

  // From the core. Lending on the present terms changes nothing.
  void lend(const Terms& terms);
  void recall();
  void note_disturbance() { ++disturbances_; }  // on any path
  Report report();
  bool is_in_use() const { return outstanding_.load(std::memory_order_relaxed) > 0; }
  bool is_idle() const;  // the core has heard how each of the workers' commands ended
  void set_tick(uint64_t tick);

  // From a worker, as for a Channel.
  bool takes(uint64_t bytes, bool is_write) const;
  struct Sender {
    Runtime& here;  // or the core, on a visit
    bool& is_done;
    std::coroutine_handle<> waiter;
    Lane lane = Lane::data;
  };
  // With `writes`, the command is sent only while the terms name those.
  void start(const Sender& sender, const Command& command, std::optional<Durability> writes = {});
  Task<bool> send(Runtime& worker, Command command, std::optional<Durability> writes = {});
  bool needs_flushes() const { return needs_flushes_; }  // a hint
  Calm calm() const;
  // A hint: the commands that are sent or wait to be, or the most of all if nothing is lent.
  uint32_t load() const { return is_lent_ ? senders_.load() : UINT32_MAX; }

 private:
  class Borrower;
  struct Sending {
    uint64_t loan, tick, bytes;
    LoginNumber session;
    std::shared_ptr<SharedSession> shared;
  };

  std::optional<Sending> begin(const Command& command, std::optional<Durability> writes);
  bool end(const Sending& sending, const Reply& reply);
  Task<> settle(const Command& command, Reply reply, LoginNumber session);

  Runtime& core_;
  Window& window_;
  const Settle settle_;

  mutable BriefMutex mutex_;
  std::optional<Terms> terms_;
  uint64_t loan_ = 0;  // rises whenever the terms change
  uint64_t tick_ = 1;
  std::map<uint64_t, uint32_t> outstanding_by_tick_;
  std::atomic<uint32_t> outstanding_ = 0, senders_ = 0;
  std::atomic<bool> is_lent_ = false, takes_writes_ = false, needs_flushes_ = false;
  std::atomic<uint64_t> max_bytes_ = 0;
  std::atomic<uint64_t> disturbances_ = 0;
  uint64_t outstanding_bytes_ = 0;
  uint32_t unsettled_ = 0;
  bool has_answered_ = false;
};

}  // namespace atsfs
