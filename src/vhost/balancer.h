// Weighs the queues of all of a host's exports, and moves them as balance() says. The core's.
//
// Invariant: it sleeps while every queue is on the core and idle.
#pragma once

#include <functional>
#include <map>

#include "guest/workers.h"
#include "vhost/balance.h"

namespace atsfs::vhost {

class Queue;

class Balancer {
 public:
  using CanUse = std::function<bool(ThreadId)>;  // see Volume::can_use()

  Balancer(Workers& workers, CanUse can_use) : workers_(workers), can_use_(std::move(can_use)) {}
  ~Balancer() { core_.cancel(timer_); }

  Workers& workers() const { return workers_; }
  // A queue has taken a request on the core, and so much work since it was last weighed. It is
  // weighed from now until it has long been idle.
  void note_activity(Queue& queue, Duration work);
  void forget(Queue& queue) { queues_.erase(&queue); }

 private:
  void weigh_in(Duration delay);
  void weigh_and_move();
  std::vector<ThreadId> spread_at_random();

  Workers& workers_;
  const CanUse can_use_;
  EventLoop& core_ = workers_.loop(the_core);
  std::map<Queue*, QueueLoad> queues_;
  Instant last_weighing_, next_weighing_ = Instant::max();
  TimerId timer_;
};

}  // namespace atsfs::vhost
