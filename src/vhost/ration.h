// What one guest may have of one thread, over all of its queues (P12): so much running, and so much
// started in one turn of the loop. A read of a hole ends at once, so only the second stops it.
//
//   auto turn = co_await ration.take_turn();
//   while (ration.is_left()) ration.spend(start_a_request());
//   if (!ration.is_left()) co_await ration.renew();
#pragma once

#include <algorithm>

#include "base/budget.h"
#include "base/hooks.h"
#include "base/semaphore.h"
#include "base/task.h"

namespace atsfs::vhost {

class Ration {
 public:
  explicit Ration(Runtime& runtime) : runtime_(runtime), turn_(runtime), room_(runtime) {}

  bool has_room() const {
    return (running_.commands < max_running.commands && running_.bytes < max_running.bytes) ||
           !guard("guest_requests_are_bounded");
  }
  Signal& room() { return room_; }
  // For a queue that waits for its image's cap. Only a stop or a move wakes it early.
  Signal& summons() { return summons_; }
  void summon_queues() { room_.notify_all(), summons_.notify_all(); }
  void note_start(uint64_t bytes) { ++running_.commands, running_.bytes += bytes; }
  void note_end(uint64_t bytes) {
    --running_.commands, running_.bytes -= bytes;
    if (has_room()) room_.notify_all();
  }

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
  static constexpr Load max_running{256, 32 * MiB};

  Runtime& runtime_;
  Semaphore turn_;
  Signal room_, summons_{runtime_};
  Load running_;
  uint64_t spent_ = 0;
};

}  // namespace atsfs::vhost
