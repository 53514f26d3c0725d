// Weighs the queues of all of a host's exports, and moves them as balance() says. The core's.
//
// Invariant: it sleeps while every queue is on the core and idle.
#pragma once

#include <functional>
#include <map>

#include "device/channel.h"
#include "serve/vhost/balance.h"
#include "serve/workers.h"

namespace atsfs::vhost {

class Queue;

class Balancer {
 public:
  using Enlist = std::function<ChannelState(ThreadId)>;  // see Volume::enlist()

  Balancer(Workers& workers, Enlist enlist) : workers_(workers), enlist_(std::move(enlist)) {}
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
  const Enlist enlist_;
  EventLoop& core_ = workers_.loop(the_core);
  std::map<Queue*, QueueLoad> queues_;
  std::vector<Instant> shunned_until_{workers_.count()};  // by worker
  Instant last_weighing_, next_weighing_ = Instant::max();
  TimerId timer_;
};

}  // namespace atsfs::vhost
