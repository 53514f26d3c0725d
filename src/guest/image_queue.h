// One image's queue in a front end. It says whether another request may start, and when to ask
// again. The caps (`atsfs limit`) are those of the image on the whole host.
//
// An export leaves requests in its guest's ring until their Lane has room. The mount cannot leave
// one file's requests in the kernel, so it has delay(), and its Backlog bounds their number.
// See journal/limits.md and journal/floods.md.
#pragma once

#include <array>
#include <memory>

#include "base/budget.h"
#include "base/semaphore.h"
#include "guest/activity.h"
#include "guest/worker_pool.h"

namespace atsfs {

class Handle;

class ImageQueue {
 public:
  // What the last request of one ring has left to pay, before that ring may start another.
  using Debt = Limiter::Debt;

  // What one guest may have of one thread, over all of its rings (P12): so much running, and so
  // much started in one turn of the loop. A read of a hole ends at once, so only the second stops
  // it. It belongs to that thread.
  //
  // The lanes of a thread share its memory: each may hold as much as is left, and a little in any
  // case. So a lane that holds nothing never waits, whatever the others wait for.
  //
  //   while (!lane.may_start(debt)) co_await lane.wait(debt);
  //   auto turn = co_await lane.take_turn();
  //   while (!lane.is_turn_over() && lane.may_start(debt)) lane.note_start(start_a_request());
  //   if (lane.is_turn_over()) co_await lane.renew_turn();
  class Lane {
   public:
    Lane(Runtime& runtime, Limiter& limiter, uint64_t& memory_of_all_lanes)
        : runtime_(runtime), limiter_(limiter), memory_of_all_lanes_(memory_of_all_lanes) {}
    ~Lane() { ATSFS_ASSERT(running_.commands == 0 && running_.bytes == 0); }

    bool may_start(Debt debt) const { return has_room() && time_to_pay(debt) == 0s; }
    // Until it is worth asking again, or until wake().
    Task<> wait(Debt debt);
    // For a ring that is to stop or to move.
    void wake() { room_.notify_all(), woken_.notify_all(); }
    Signal& woken() { return woken_; }

    auto take_turn() { return turn_.acquire(); }  // the rings get theirs in order
    bool is_turn_over() const;
    // The caller keeps its turn meanwhile, so the guest's other rings wait too.
    Task<> renew_turn();

    struct Running {
      uint64_t weight;        // in bytes, or as if
      uint64_t buffer_bytes;  // that it may have for a copy: if too few, it goes in pieces
    };
    Running note_start(uint64_t weight, uint64_t bytes_to_copy = 0);
    // For one that came with its memory, as a write to a file export does.
    Running note_taken(uint64_t weight, uint64_t buffer_bytes);
    void note_end(Running request);
    // For a request that counts against the caps.
    void charge(Debt& debt, uint64_t bytes);

   private:
    bool has_room() const;
    bool has_memory() const;
    uint64_t spare_memory() const;
    Duration time_to_pay(Debt debt) const;

    Runtime& runtime_;
    Limiter& limiter_;
    uint64_t& memory_of_all_lanes_;
    Semaphore turn_{runtime_};
    Signal room_{runtime_}, woken_{runtime_};
    Load running_;
    uint64_t spent_in_turn_ = 0;
    uint64_t memory_ = 0, last_wanted_buffer_ = 0;
  };

  // It is made and destroyed on the core.
  ImageQueue(WorkerPool& workers, std::shared_ptr<Activity::Meter> meter)
      : workers_(workers), meter_(std::move(meter)), delayed_(workers.loop(the_core)) {}

  // From any thread.
  WorkerPool& workers() const { return workers_; }
  Activity::Meter& meter() const { return *meter_; }
  bool is_capped() const { return meter_->limiter.is_capped(); }
  // For a ring that starts, or a guest could pass its caps by resetting its device.
  Debt whole_debt() const { return meter_->limiter.whole_debt(); }

  Lane& lane(ThreadId thread);  // from that thread

  // On the core. Waits in line until the caps allow one more request, and charges that. The wait
  // ends early if the handle is suspended, or the front end `is_stopping`.
  Task<> delay(Operation operation, uint64_t bytes, const Handle& handle, const bool& is_stopping);
  bool is_delaying() const { return !delayed_.is_free(); }

 private:
  WorkerPool& workers_;
  const std::shared_ptr<Activity::Meter> meter_;
  Semaphore delayed_;
  std::array<std::unique_ptr<Lane>, max_threads> lanes_;
};

}  // namespace atsfs
