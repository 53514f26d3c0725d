// What each user has of this host's open files and locks, and how often it may change those, so
// that none but root can take more than a bounded share of the daemon (P12).
//
// Many requests walk a file's openings or its locks. The limits bound what one walk costs, and
// turns bound how often a user's locks cause a long one. See journal/lock-storm.md.
#pragma once

#include <map>

#include "base/runtime.h"
#include "locks/byte_locks.h"

namespace atsfs::fuse {

class UserQuota {
 public:
  // QEMU's locks count apart, since one user may run every guest. A call that may wait is a lock.
  enum class Kind { lock, qemus_lock, opening };

  // What one file or one request is counted as, for as long as this lasts.
  class Charges {
   public:
    explicit Charges(UserQuota& quota) : quota_(quota) {}
    Charges(const Charges&) = delete;
    ~Charges();

    void add(uint32_t user, Kind kind) { change({user, kind}, 1); }
    void remove(uint32_t user, Kind kind) { change({user, kind}, -1); }
    void recount(const ByteLocks& locks);
    // By this file's, or by the user's in all.
    bool is_used_up(uint32_t user, Kind kind) const;

   private:
    void change(std::pair<uint32_t, Kind> key, int64_t by);

    UserQuota& quota_;
    std::map<std::pair<uint32_t, Kind>, int64_t> counts_;
  };

  bool is_used_up(uint32_t user, Kind kind) const;
  // Books a call on a file that has so many locks and openings. Returns how long it must wait.
  Duration take_turn(uint32_t user, size_t entries, Instant now);

 private:
  std::map<std::pair<uint32_t, Kind>, int64_t> totals_;
  std::map<uint32_t, Instant> booked_until_;
};

}  // namespace atsfs::fuse
