// How many locks each user holds or is asking for on this host, so that none but root can take
// more than a bounded share of the daemon (P12).
//
// QEMU's bytes are free: one user may run every guest, and an open file has only ten of them.
#pragma once

#include <map>

#include "locks/byte_locks.h"

namespace atsfs::fuse {

class LockQuota {
 public:
  // What one file or one request is counted as, for as long as this lasts.
  class Charges {
   public:
    explicit Charges(LockQuota& quota) : quota_(quota) {}
    Charges(const Charges&) = delete;
    ~Charges() { clear(); }

    void add(uint32_t user) {
      ++counts_[user];
      ++quota_.totals_[user];
    }
    void recount(const ByteLocks& locks) {
      clear();
      for (const ByteLock& held : locks.all()) {
        if (held.life) add(held.user);
      }
    }

   private:
    void clear() {
      for (auto [user, count] : std::exchange(counts_, {})) {
        quota_.totals_.at(user) -= count;
        if (quota_.totals_.at(user) == 0) quota_.totals_.erase(user);
      }
    }

    LockQuota& quota_;
    std::map<uint32_t, size_t> counts_;
  };

  bool is_used_up(uint32_t user) const {
    auto total = totals_.find(user);
    return user != 0 && total != totals_.end() && total->second >= max_per_user;
  }

 private:
  static constexpr size_t max_per_user = 1024;

  std::map<uint32_t, size_t> totals_;
};

}  // namespace atsfs::fuse
