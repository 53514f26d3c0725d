// The threads that carry busy guests' requests, each with a loop of its own. The pool measures its
// clients' load, and tells them where place() wants them. It outlives every incarnation, and is the
// core's unless a function says otherwise. See journal/worker-pool.md.
//
// Invariants:
// - It has one timer, which is not set while the mount is quiet and every queue idle on the core,
//   or quiet if it is a ring.
// - No client is sent to a worker that cannot have a session, but by next_in_turn().
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <thread>
#include <vector>

#include "base/event_loop.h"
#include "guest/placement.h"

namespace atsfs {

class WorkerPool {
 public:
  // A client that is on one thread at a time, and begins on the core unless it is a ring.
  class Queue {
   public:
    virtual void move_to(ThreadId thread) = 0;  // without waiting, and it may decline
    virtual ThreadId destination() const = 0;   // where it is, or is going

   protected:
    ~Queue() = default;

   private:
    friend WorkerPool;
    LoadMeter meter_;
    std::atomic<Instant> burst_began_;  // of a ring, which is on two threads during a move
  };

  // The client whose requests come to whichever thread reads them. The core does, to begin with.
  class Mount {
   public:
    virtual void read_on(MountReaders readers) = 0;  // without waiting

   protected:
    ~Mount() = default;
  };

  enum class Use {
    when_busy,
    always,  // for tests, whose guests are seldom busy
  };
  using CanUse = std::function<bool(ThreadId)>;  // see Volume::can_use()

  static size_t default_count();  // for this machine

  WorkerPool(EventLoop& core, size_t count, Use use, CanUse can_use);
  // It may have no client left, and nothing may be running on its threads.
  ~WorkerPool();

  // What a thread has given to an io_uring is completed by that thread.
  void tie_loops_to_their_threads() { are_loops_tied_ = true; }
  std::vector<EventLoop*> loops_that_may_change_threads() {
    return are_loops_tied_ ? std::vector<EventLoop*>() : loops();
  }

  size_t count() const { return count_; }
  EventLoop& loop(ThreadId thread);  // the core's too, and from any thread
  uint64_t& memory_of_lanes(ThreadId thread) { return of_lanes_[thread.value].bytes; }  // its own
  std::vector<EventLoop*> loops();  // of the workers, in order
  // For work that may block, and so must keep off the core: each of the first workers in turn. A
  // host that has none gets a thread for this, which has no session.
  ThreadId next_in_turn();

  // On the thread `here`, as the queue takes a request: a flood must be seen before its answers.
  // A request on the core makes it a client, until it has long been idle there or is removed.
  void note_request(Queue& queue, ThreadId here, uint64_t bytes);
  // A ring is never on the core, and is a client until it is removed.
  void add_ring(Queue& ring);
  void note_rings_request(Queue& ring, ThreadId here, uint64_t bytes);  // on that thread
  void remove(Queue& queue) { queues_.erase(&queue); }

  void add(Mount& mount);
  // On the thread `here`, when one has succeeded.
  void note_mount_request(ThreadId here, uint64_t bytes, Duration took);
  void remove(Mount& mount);

 private:
  struct Worker {
    Task<> stay();

    EventLoop loop;
    Signal dismissed{loop};
    std::jthread thread;
  };

  void start_thread();
  void watch_queues();
  void rebalance_by(Instant time);
  void measure_queues_after(Duration delay);
  void rebalance();
  void measure_queues(Instant now);
  void measure_mount(Instant now);
  ChosenThreads choose_threads();
  ChosenThreads place_at_random(std::span<const QueueLoad> queues, Threads usable);
  void move_queues(std::span<const ThreadId> threads);

  EventLoop& core_;
  const size_t count_;
  const Use use_;
  const CanUse can_use_;
  size_t turns_ = 0;
  bool are_loops_tied_ = false;

  std::map<Queue*, QueueLoad> queues_;
  std::atomic<bool> are_queues_watched_ = false;
  Instant queues_measured_, queues_due_ = Instant::max();

  Mount* mount_ = nullptr;
  MountLoad mount_load_;
  Instant mount_measured_;
  std::array<LoadMeter, max_threads> mount_meters_;  // by thread

  struct alignas(64) Memory {
    uint64_t bytes = 0;
  };
  std::array<Memory, max_threads> of_lanes_;

  const std::shared_ptr<WorkerPool> self_{this,
                                          [](WorkerPool*) {}};  // for calls that may come late
  TimerId timer_;
  Instant timer_due_ = Instant::max();
  std::deque<Worker> workers_;
};

}  // namespace atsfs
