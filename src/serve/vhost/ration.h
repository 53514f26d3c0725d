// What one guest may start in one turn of a thread's loop, over all of its queues. A read of a hole
// ends without waiting, so the bound on running requests would never stop it (P12).
//
//   auto turn = co_await ration.take_turn();
//   while (ration.is_left()) ration.spend(start_a_request());
//   if (!ration.is_left()) co_await ration.renew();
#pragma once

#include <algorithm>

#include "base/hooks.h"
#include "base/semaphore.h"
#include "base/task.h"

namespace atsfs::vhost {

class Ration {
 public:
  explicit Ration(Runtime& runtime) : runtime_(runtime), turn_(runtime) {}

  auto take_turn() { return turn_.acquire(); }  // the queues get theirs in order

  bool is_left() const { return spent_ < bytes_per_turn || !guard("guest_is_rationed"); }
  void spend(uint64_t bytes) { spent_ += std::max(bytes, least_request_bytes); }

  // The caller keeps its turn meanwhile, so the guest's other queues wait too.
  Task<> renew() {
    co_await runtime_.yield();
    spent_ = 0;
  }

 private:
  static constexpr uint64_t bytes_per_turn = MiB, least_request_bytes = 16 * KiB;

  Runtime& runtime_;
  Semaphore turn_;
  uint64_t spent_ = 0;
};

}  // namespace atsfs::vhost
