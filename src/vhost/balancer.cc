#include "vhost/balancer.h"

#include <cmath>

#include "vhost/queue.h"

namespace atsfs::vhost {
namespace {

constexpr Duration weighing_interval = 20ms, time_to_fade = 500ms;
constexpr Duration flood = 2ms, urgent_interval = 1ms;
constexpr double idle = 1e-4;

}  // namespace

void Balancer::note_activity(Queue& queue, Duration work) {
  if (workers_.count() == 0) return;
  if (queues_.empty()) last_weighing_ = core_.now();
  if (queues_.try_emplace(&queue).second) weigh_in(weighing_interval);
  // A flood is not left among the quiet guests until then.
  if (work >= flood) weigh_in(urgent_interval);
}

void Balancer::weigh_in(Duration delay) {
  const Instant time = last_weighing_ + delay;
  if (time >= next_weighing_) return;
  next_weighing_ = time;
  core_.cancel(timer_);
  timer_ = core_.schedule(time - core_.now(), [this] { weigh_and_move(); });
}

void Balancer::weigh_and_move() {
  const Instant now = core_.now();
  const Duration elapsed = now - std::exchange(last_weighing_, now);
  const double fading = std::exp(-in_seconds(elapsed) / in_seconds(time_to_fade));
  const double seconds =
      in_seconds(std::max(elapsed, weighing_interval));  // one request is no flood
  std::vector<QueueLoad> loads;
  for (auto& [queue, load] : queues_) {
    load.thread = queue->destination();
    load.now = in_seconds(queue->take_work()) / seconds;
    load.lately = std::max(load.now, load.lately * fading);
    loads.push_back(load);
  }
  std::vector<bool> usable;
  for (ThreadId worker{1}; worker.value <= workers_.count(); ++worker) {
    usable.push_back(can_use_(worker));
  }
  const std::vector<ThreadId> threads =
      workers_.is_eager() ? spread_at_random() : balance(loads, usable);

  auto thread = threads.begin();
  for (auto& [queue, load] : queues_) {
    const ThreadId wanted = *thread++;
    queue->move_to(wanted == the_core || usable[wanted.value - 1] ? wanted : the_core);
  }
  std::erase_if(queues_, [](const auto& entry) {
    return entry.first->destination() == the_core && entry.second.lately < idle;
  });
  next_weighing_ = Instant::max();
  if (!queues_.empty()) weigh_in(weighing_interval);
}

// So that tests meet moves too.
std::vector<ThreadId> Balancer::spread_at_random() {
  constexpr uint64_t weighings_between_moves = 8;
  std::vector<ThreadId> threads;
  for (const auto& [queue, load] : queues_) {
    const bool stays = load.thread != the_core && core_.random() % weighings_between_moves != 0;
    const ThreadId other{uint8_t(core_.random() % (workers_.count() + 1))};
    threads.push_back(stays ? load.thread : other);
  }
  return threads;
}

}  // namespace atsfs::vhost
