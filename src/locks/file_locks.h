// One incarnation's locks on one file. Its table says which process holds what, and the lock record
// says the sum of that to the other hosts. journal/locks.md says why.
//
// Invariants:
// - The record shows at least what the table does. So a lock enters the record and then the table,
//   and leaves them in the other order. Only one step ever adds and only one takes away, so a step
//   whose outcome is unknown is safe either way.
// - Data follows the lock. Nothing leaves the record until the file's turn has ended here (see
//   Image::end_turn), and no grant returns until a new turn has begun.
// - Whatever the record may show beyond the table is taken out, at once or at a later heartbeat.
#pragma once

#include <list>

#include "base/hooks.h"
#include "image/image.h"
#include "lease/lasting_holds.h"
#include "locks/byte_locks.h"
#include "locks/remote_guests.h"
#include "locks/roster.h"

namespace atsfs {

// What all files of a host share, so that locks take a bounded part of the array (P12).
class LockTraffic {
 public:
  explicit LockTraffic(Runtime& runtime) : runtime_(runtime), updates_(runtime, max_updates) {}

  auto admit() { return updates_.acquire(); }
  // When a waiter may look again, `rest` from now or later.
  Instant book_poll(Duration rest) {
    if (guard("lock_polls_are_paced"))
      booked_ = std::max(booked_, runtime_.now()) + gap_between_polls;
    return std::max(booked_, runtime_.now() + rest);
  }

 private:
  static constexpr uint32_t max_updates = 8;
  static constexpr Duration gap_between_polls = 2ms;

  Runtime& runtime_;
  Semaphore updates_;
  Instant booked_;
};

class FileLocks {
 public:
  // One blocking request, from its first attempt to its last. It keeps the host's place in line.
  class Waiter {
   public:
    explicit Waiter(FileLocks& locks);
    Waiter(const Waiter&) = delete;
    // Its place is given up by the next settle().
    ~Waiter();
    // An attempt before this costs the array nothing, and fails.
    Instant next_attempt() const { return next_attempt_; }

   private:
    friend FileLocks;
    void note_refusal(bool for_a_holder);
    bool has_yielded_enough() const;

    FileLocks& locks_;
    std::optional<LockedRange> awaited_;   // once another host has stood in the way
    std::optional<Instant> yields_since_;  // no holder has, since then
    Duration rest_{};
    Instant next_attempt_;
  };

  FileLocks(std::shared_ptr<Image> image, std::shared_ptr<ByteLocks> table, LockTraffic& traffic);
  ~FileLocks() { ATSFS_ASSERT(waiters_.empty()); }

  // For a table that comes from an earlier life, before anything else. Unless the record shows all
  // of its locks as this life's, they are dropped.
  Task<bool> adopt();
  // False if a process here or another host stands in the way. Code::too_large if the record is
  // full.
  Task<Result<bool>> try_lock(Handle& handle, ByteLock wanted, Waiter* waiter = nullptr);
  // At a resume, for those of its locks that have outlasted the fence. Code::busy if another host
  // stands in the way.
  Task<Status> enter_again(OpeningId opening);
  // A lock in the record, of another host, that conflicts with `wanted`.
  Task<Result<std::optional<LockedRange>>> find_remote_holder(LockedRange wanted);
  // A lock of QEMU's on another host that does. See remote_guests.h.
  Task<Result<std::optional<LockedRange>>> find_guest(LockedRange wanted,
                                                      Asks asks = Asks::to_look);
  // For a guest that has just taken its lease. Code::busy if another host has locked one
  // of QEMU's bytes exclusively.
  Task<Status> check_guest_is_welcome();
  // After locks have left the table: lets other hosts have them. If it fails, it is tried again.
  Task<Status> settle();

  // The record is known to show just what the table and the waiters need.
  bool is_settled() const;
  bool is_idle() const { return is_settled() && claimed_.is_empty() && waiters_.empty(); }

 private:
  using FindRival = std::function<std::optional<Roster::Obstacle>(const Roster&)>;

  bool has_lost_its_locks(Incarnation host) const;
  void drop_lost_locks(Roster& roster) const;
  bool needs_one_of(std::span<const Roster::Obstacle> rivals) const;
  Result<Roster> roster_of(const LockRecord& record) const;
  Task<Result<Roster>> confirm_rival(const FindRival& find_rival);
  std::vector<LockedRange> awaited(const Waiter* except = nullptr) const;
  std::optional<Roster::Obstacle> find_earlier_waiter(const Roster& roster, const ByteLock& wanted,
                                                      const Waiter* waiter) const;
  Task<Result<bool>> try_once(Handle& handle, ByteLock wanted, Waiter* waiter);
  Task<Result<bool>> claim_unless_a_guest_has_it(const ByteLock& wanted, Waiter* waiter);
  Task<Result<bool>> claim(const ByteLock& wanted, Waiter* waiter);
  Result<Decision> grant(LockRecord& next, Roster roster, LockedRange wanted, const Waiter* waiter);
  Decision enqueue(LockRecord& next, Roster roster, LockedRange wanted, Waiter& waiter);
  Task<Status> settle_locked();
  Task<Status> withdraw();

  const std::shared_ptr<Image> image_;
  const std::shared_ptr<ByteLocks> table_;
  LockTraffic& traffic_;
  HostSession& session_;
  Registry& registry_;
  EndedLives ended_lives_{registry_};
  Claim<LockRecord> record_;
  Holdings claimed_;     // the table's sum, and what has left it but has yet to be handed over
  bool untidy_ = false;  // the record may show more than `claimed_` and the waiters
  std::list<Waiter*> waiters_;
  Semaphore changing_;
};

}  // namespace atsfs
