// Each answered write vouches for one fsync that soon follows it, which then needs no command. The
// write is durable, and the array took it under this host's key, so what that fsync says is true
// even if the host has been taken over since. Every thread uses it. See journal/vouched-fsync.md.
#pragma once

#include <atomic>

#include "base/units.h"

namespace atsfs {

class SyncVouchers {
 public:
  static constexpr Duration lifetime = 50ms;  // from the latest write
  static constexpr uint32_t most = 32;

  void earn(Instant now) {
    if (good_until_.exchange(now + lifetime) < now) count_ = 0;
    uint32_t count = count_;
    while (count < most && !count_.compare_exchange_weak(count, count + 1)) continue;
  }

  bool spend(Instant now) {
    uint32_t count = now <= good_until_.load() ? count_.load() : 0;
    while (count > 0 && !count_.compare_exchange_weak(count, count - 1)) continue;
    return count > 0;
  }

 private:
  std::atomic<Instant> good_until_ = Instant::min();
  std::atomic<uint32_t> count_ = 0;
};

}  // namespace atsfs
