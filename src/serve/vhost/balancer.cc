#include "serve/vhost/balancer.h"

#include <cmath>

#include "serve/vhost/queue.h"

namespace atsfs::vhost {
namespace {

constexpr Duration weighing_interval = 20ms, time_to_fade = 500ms;
constexpr Duration pause_after_refusal = 1s;
constexpr double idle = 1e-4;

}  // namespace

void Balancer::note_activity(Queue& queue) {
  if (workers_.count() == 0) return;
  queues_.try_emplace(&queue);
  if (timer_ == TimerId{}) schedule();
}

void Balancer::schedule() {
  last_weighing_ = core_.now();
  timer_ = core_.schedule(weighing_interval, [this] { weigh_and_move(); });
}

void Balancer::weigh_and_move() {
  const Instant now = core_.now();
  const double seconds = in_seconds(now - last_weighing_);
  const double fading = std::exp(-seconds / in_seconds(time_to_fade));
  std::vector<QueueLoad> loads;
  for (auto& [queue, load] : queues_) {
    load.thread = queue->destination();
    load.now = in_seconds(queue->take_work()) / seconds;
    load.lately = std::max(load.now, load.lately * fading);
    loads.push_back(load);
  }
  std::vector<bool> usable;
  for (Instant time : shunned_until_) usable.push_back(now >= time);
  const std::vector<ThreadId> threads =
      workers_.is_eager() ? spread_at_random() : balance(loads, usable);

  auto thread = threads.begin();
  for (auto& [queue, load] : queues_) {
    const ThreadId wanted = *thread++;
    const ChannelState state = wanted == the_core ? ChannelState::open : enlist_(wanted);
    if (state == ChannelState::unavailable)
      shunned_until_[wanted.value - 1] = now + pause_after_refusal;
    if (state == ChannelState::open) {
      queue->move_to(wanted);
    } else if (wanted == load.thread) {
      queue->move_to(the_core);  // which has to do its requests anyway
    }
  }
  std::erase_if(queues_, [](const auto& entry) {
    return entry.first->destination() == the_core && entry.second.lately < idle;
  });
  timer_ = {};
  if (!queues_.empty()) schedule();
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
