// Users on every host who take turns on a few files, by locks, and keep them open in between.
#pragma once

#include "tests/simulation/dice.h"
#include "tests/simulation/users/checked_locks.h"
#include "tests/simulation/users/client.h"

namespace atsfs::sim {

class LockUsers {
 public:
  // In half of the runs there are none.
  LockUsers(Referee& referee, Duration longest_rest);

  void begin_on(Life& life);
  void wind_down();
  bool is_idle() const { return users_.running() == 0; }

  // Once all are idle and every dead host is recovered: nothing is left locked.
  void require_all_free();

 private:
  struct HostUsers {
    HostUsers(Referee& referee, Life& life) : client(referee, life) {}
    Client client;
    std::map<FileId, std::shared_ptr<ByteLocks>> tables;
  };

  bool is_at_work(Life& life) const { return !is_winding_down_ && !life.fate.ended.has_come(); }
  Place place(uint64_t number) const { return in_root(fmt::format("lock{}", number)); }
  LockedRange some_lock();

  Task<> work(HostUsers& host);
  Task<> use_file(HostUsers& host, Place place);
  Task<Status> take_a_turn(Life& life, CheckedLocks& locks, const Releases& removals_at_open);
  Task<Status> use_cell(CheckedLocks& locks, const Releases& removals_at_open);

  Referee& referee_;
  Dice dice_;
  const Duration longest_rest_;
  const uint64_t users_per_host_, files_;
  Releases removals_;
  std::list<HostUsers> host_users_;
  bool is_winding_down_ = false;
  Signal wound_down_;
  TaskGroup users_;
};

}  // namespace atsfs::sim
