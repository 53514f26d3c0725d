// Who held one file's leases, as far as clients can tell (P4).
//
// A hold is counted from the return of the request that proved it to the start of the first
// request that might end it, so the true lease always covers it.
#pragma once

#include <deque>

#include "tests/simulation/checkers/verdict.h"

namespace atsfs::sim {

struct Hold {
  const Fate* life = nullptr;
  bool writable = false;
  Interval when;
};

class LeaseHistory {
 public:
  explicit LeaseHistory(std::string name) : name_(std::move(name)) {}

  Hold& begin(Hold hold) { return holds_.emplace_back(hold); }
  const std::deque<Hold>& holds() const { return holds_; }
  // A request for a reader lease, which may have won even if it failed.
  Hold& ask_to_read(Hold request) { return readers_requests_.emplace_back(request); }
  const std::deque<Hold>& readers_requests() const { return readers_requests_; }
  // `life` had the lease at some time during `request`.
  void check_granted(const Fate& life, bool writable, Interval request) const;
  // `heir` says that it adopted whatever lease `dead` had when it crashed. So nobody else has had
  // that lease before the heir was asked to hand it off, if it ever was.
  void check_carried(const Fate& dead, const Fate& heir, bool writable, Moment handoff = {}) const;
  // An heir has adopted the lease of `dead`, whose slot may not say "recovered" yet.
  void note_adopted(const Fate& dead, Moment now);

  // Some live host has the writer lease, and has had it since then.
  bool is_written_since(Moment moment) const;

 private:
  std::string name_;
  std::deque<Hold> holds_, readers_requests_;
};

}  // namespace atsfs::sim
