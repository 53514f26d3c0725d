#include "vhost/balance.h"

#include <algorithm>
#include <numeric>
#include <optional>

namespace atsfs::vhost {
namespace {

constexpr double busy_queue = 0.06, quiet_queue = 0.02;
constexpr double busy_core = 0.2, quiet_core = 0.1;
// A worker with less takes another queue before a further one is woken for that.
constexpr double roomy_worker = 0.1;

class Scales {
 public:
  explicit Scales(const std::vector<bool>& usable) : usable_(usable), loads_(usable.size() + 1) {}

  double& operator[](ThreadId thread) { return loads_.at(thread.value); }
  bool is_usable(ThreadId worker) const { return usable_.at(worker.value - 1); }

  std::optional<ThreadId> best_worker() {
    std::optional<ThreadId> best;
    for (ThreadId worker{1}; worker.value < loads_.size(); ++worker) {
      if (!is_usable(worker)) continue;
      if ((*this)[worker] < roomy_worker) return worker;
      if (!best || (*this)[worker] < (*this)[*best]) best = worker;
    }
    return best;
  }

 private:
  const std::vector<bool>& usable_;
  std::vector<double> loads_;
};

ThreadId place(const QueueLoad& queue, Scales& scales) {
  const std::optional<ThreadId> best = scales.best_worker();
  if (!best) return the_core;
  if (queue.thread == the_core) {
    const bool must_leave =
        queue.now >= busy_queue || (scales[the_core] > busy_core && queue.now > 0);
    return must_leave ? *best : the_core;
  }
  if (queue.lately < quiet_queue && scales[the_core] + queue.lately < quiet_core) return the_core;
  if (!scales.is_usable(queue.thread)) return *best;
  // By a margin, or noise would have two queues change places for ever.
  const double others = scales[queue.thread] - queue.lately;
  const bool is_better = others >= roomy_worker && scales[*best] + queue.lately / 2 < others;
  return is_better ? *best : queue.thread;
}

}  // namespace

std::vector<ThreadId> balance(std::span<const QueueLoad> queues, const std::vector<bool>& usable) {
  Scales scales(usable);
  auto weight = [](const QueueLoad& queue) {
    return queue.thread == the_core ? queue.now : queue.lately;
  };
  for (const QueueLoad& queue : queues) scales[queue.thread] += weight(queue);

  std::vector<size_t> busiest_first(queues.size());
  std::iota(busiest_first.begin(), busiest_first.end(), 0);
  std::ranges::sort(busiest_first, {},
                    [&](size_t index) { return std::pair(-weight(queues[index]), index); });
  std::vector<ThreadId> threads(queues.size());
  for (size_t index : busiest_first) {
    const QueueLoad& queue = queues[index];
    threads[index] = place(queue, scales);
    scales[queue.thread] -= weight(queue);
    scales[threads[index]] += weight(queue);
  }
  return threads;
}

}  // namespace atsfs::vhost
