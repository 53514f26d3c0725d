// A lock record, host by host: what each holds, what it waits for, and whose turn it is. No I/O.
//
// Only holdings keep anybody safe. Waiting is a courtesy, which may be ignored or dropped.
#pragma once

#include <functional>
#include <optional>

#include "locks/holdings.h"

namespace atsfs {

class Roster {
 public:
  struct Member {
    Incarnation host;
    Holdings held;
    std::vector<LockedRange> awaited;  // sorted

    bool operator==(const Member&) const = default;
  };
  struct Obstacle {
    Incarnation host;
    LockedRange lock;
  };

  explicit Roster(const LockRecord& record);
  bool operator==(const Roster&) const = default;
  // Nothing if it does not fit in a sector.
  std::optional<LockRecord> to_record(uint32_t generation) const;

  Holdings held_by(Incarnation host) const;
  // Another host's lock that conflicts with `wanted`.
  std::vector<Obstacle> holders(Incarnation self, LockedRange wanted) const;
  std::optional<Obstacle> find_holder(Incarnation self, LockedRange wanted) const;  // the first
  // What the hosts ahead of `self` wait for, as far as it conflicts with `wanted`.
  std::vector<Obstacle> waiters_ahead(Incarnation self, LockedRange wanted) const;
  // Whether no host at all holds anything that conflicts with it.
  bool is_free(LockedRange lock) const;

  // A newcomer goes to the back, and one with nothing leaves.
  void put(Member member);
  void remove_if(const std::function<bool(Incarnation)>& has_ended);
  const std::vector<Member>& members() const { return members_; }
  // `self` has been given `granted`. If another host waits for that, `self` has had its turn.
  void note_served(Incarnation self, LockedRange granted);
  void drop_waiters();

 private:
  void drop_idle();

  std::vector<Member> members_;
};

}  // namespace atsfs
