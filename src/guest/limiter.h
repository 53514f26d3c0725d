// One image's token buckets on this host, for all of its queues, handles and threads. It keeps the
// accounts, and an ImageQueue does the waiting. See journal/limits.md.
//
// A request is never too large to go: it leaves a debt, and its line takes no other until that is
// paid. Debts are paid in the order of their making, so lines take turns.
//
// The scheduler's Brake is kept here too, so that a front end has one thing to wait for.
//
// Invariants:
// - In any span of time, lines that wait out their debts get what the caps allow for that span and
//   for `burst`, and one request more each.
// - A change of the caps forgives every debt.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "base/runtime.h"
#include "layout/caps.h"
#include "share/guest_rule.h"

namespace atsfs {

class Limiter {
 public:
  static constexpr Duration burst = 100ms;
  // Whoever waits looks again this often, in case the caps have changed.
  static constexpr Duration longest_wait = 250ms;

  struct Debt {
    Instant paid_at;
    uint64_t changes = 0;
    LinePlace place = 0;
  };

  // Or held. It is the only call that any other image needs.
  bool is_capped() const { return is_capped_.load(std::memory_order_relaxed) || brake.is_on(); }
  Caps caps() const;
  void set(Caps caps);
  void adjust(Caps caps);  // as set(), but the debts stay, and some cap must too
  // Each request is then also charged to `total`, which other images share. Null ends that.
  void set_total(std::shared_ptr<Limiter> total);
  bool has_limits() const { return is_capped_; }  // of either kind
  uint64_t changes() const { return changes_; }

  Debt charge(Instant now, uint64_t bytes);  // for one request
  Debt whole_debt() const;
  // For how long, in all, it has been in debt and so has admitted nothing at once.
  Duration time_in_debt(Instant now);
  // Zero once it is paid.
  Duration next_wait(Debt debt, Instant now) const;

  struct Charges {
    uint64_t requests = 0, bytes = 0;
    bool owes_for_requests = false, owes_for_bytes = false;  // now
  };
  Charges take_charges(Instant now);  // since the last call

  // The rest is the core's, but for the Brake.
  GuestsTraffic traffic;
  Brake brake;
  Tenant tenant;
  Duration time_held{};     // in all
  Duration time_delayed{};  // by all reads and writes that have waited on the core

 private:
  Instant paid_at() const { return std::max({requests_paid_at_, bytes_paid_at_, total_paid_at_}); }
  void count_time_in_debt(Instant now);

  std::atomic<bool> is_capped_ = false;
  std::atomic<uint64_t> changes_ = 0;
  mutable std::mutex mutex_;
  Caps caps_;
  std::shared_ptr<Limiter> total_;
  Charges charges_;
  Instant total_paid_at_ = Instant::min();
  Instant requests_paid_at_ = Instant::min(), bytes_paid_at_ = Instant::min();
  Instant counted_until_;
  Duration time_in_debt_{};
};

}  // namespace atsfs
