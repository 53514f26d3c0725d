#include "guest/placement.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <optional>

#include "base/assert.h"

namespace atsfs {
namespace {

// These were measured: see journal/workers.md.
constexpr double busy_queue = 0.06, quiet_queue = 0.02, idle_queue = 1e-4;
constexpr double queue_in_use = 1e-3;  // more than one request of a file export in an interval
constexpr double busy_core = 0.2, quiet_core = 0.1;
// A worker with less takes another queue before a further one is woken for that.
constexpr double roomy_worker = 0.1;
constexpr Duration queues_time_to_fade = 500ms;

// And these: see journal/fuse-readers.md. A short pause does not send the workers away.
constexpr Duration mounts_time_to_fade = 95ms;
// A single burst is not worth waking them for.
constexpr int busy_intervals_before_workers = 5;
// One worker would only take the core's place, and be a step further from it.
constexpr size_t workers_that_relieve_the_core = 2;
// With fewer, requests wait in the kernel, where no meter sees them. More only fight for its locks.
constexpr size_t readers_for_each_that_waits = 2;

using CpuByThread = std::array<double, max_threads>;

double peak(double now, double earlier, Duration elapsed, Duration time_to_fade) {
  return std::max(now, earlier * std::exp(-in_seconds(elapsed) / in_seconds(time_to_fade)));
}

bool is_too_deep_for_the_core(double depth) { return depth > MountLoad::depth_for_one_thread; }

size_t workers_for(double depth, size_t workers) {
  if (!is_too_deep_for_the_core(depth)) return 0;
  return std::min(size_t(std::ceil(depth / MountLoad::depth_for_one_thread)), workers);
}

double cpu_of(const QueueLoad& queue) {
  return queue.thread == the_core ? queue.now : queue.lately;
}

// Workers that queues keep busy are the last to be added.
MountReaders place_mount(const MountLoad& mount, const CpuByThread& cpu, size_t workers,
                         Threads usable) {
  std::vector<size_t> candidates;
  for (size_t worker = 1; worker <= workers; ++worker) {
    if (usable[worker]) candidates.push_back(worker);
  }
  std::ranges::sort(candidates, {}, [&](size_t worker) {
    const bool is_as_good_as_any = mount.readers.threads[worker] || cpu[worker] < roomy_worker;
    return std::pair(is_as_good_as_any ? 0 : cpu[worker], worker);
  });
  candidates.resize(std::min(candidates.size(), workers_for(mount.lately.depth, workers)));

  Threads threads;
  for (size_t worker : candidates) threads.set(worker);
  threads.set(the_core.value, candidates.size() < workers_that_relieve_the_core);
  // The copying of large requests must be shared.
  const size_t at_once = std::max(divide_up(threads.count(), readers_for_each_that_waits),
                                  workers_for(mount.lately.large_depth, workers));
  return {threads, std::min(at_once, threads.count())};
}

std::optional<ThreadId> best_worker(const CpuByThread& cpu, Threads usable) {
  std::optional<ThreadId> best;
  for (ThreadId worker{1}; worker.value < max_threads; ++worker) {
    if (!usable[worker.value]) continue;
    if (cpu[worker.value] < roomy_worker) return worker;
    if (!best || cpu[worker.value] < cpu[best->value]) best = worker;
  }
  return best;
}

ThreadId place_queue(const QueueLoad& queue, const CpuByThread& cpu, Threads usable) {
  const std::optional<ThreadId> best = best_worker(cpu, usable);
  if (!best || (queue.is_a_ring && queue.is_idle())) return queue.fallback();
  const double core = cpu[the_core.value];
  const bool is_best_roomy = cpu[best->value] < roomy_worker;
  if (queue.thread == the_core) {
    const bool must_leave = queue.now >= busy_queue || (core > busy_core && queue.now > 0);
    return must_leave || (queue.now >= queue_in_use && is_best_roomy) ? *best : the_core;
  }
  const double others = cpu[queue.thread.value] - queue.lately;
  const bool fits_the_core =
      !queue.is_a_ring && queue.lately < quiet_queue && core + queue.lately < quiet_core;
  if (fits_the_core && (queue.is_idle() || (others >= roomy_worker && !is_best_roomy)))
    return the_core;
  if (!usable[queue.thread.value]) return *best;
  // By a margin, or noise would have two queues change places for ever.
  const bool is_better = others >= roomy_worker && cpu[best->value] + queue.lately / 2 < others;
  return is_better ? *best : queue.thread;
}

}  // namespace

void QueueLoad::update(ThreadLoad measured, Duration elapsed) {
  now = measured.cpu;
  lately = peak(now, lately, elapsed, queues_time_to_fade);
}

bool QueueLoad::is_idle() const { return lately < idle_queue; }

bool QueueLoad::is_a_quiet_ring() const { return is_a_ring && lately < quiet_queue; }

void MountLoad::update(ThreadLoad measured, Duration elapsed) {
  const bool is_rising =
      is_too_deep_for_the_core(measured.depth) && !is_too_deep_for_the_core(lately.depth);
  busy_intervals = is_rising ? (busy_intervals + 1) % busy_intervals_before_workers : 0;
  if (busy_intervals > 0) measured.depth = measured.large_depth = 0;
  for (auto part : {&ThreadLoad::cpu, &ThreadLoad::depth, &ThreadLoad::large_depth}) {
    lately.*part = peak(measured.*part, lately.*part, elapsed, mounts_time_to_fade);
  }
}

bool MountLoad::is_quiet() const {
  return busy_intervals == 0 && !is_too_deep_for_the_core(lately.depth);
}

ChosenThreads place(std::span<const QueueLoad> queues, const MountLoad& mount, size_t workers,
                    Threads usable) {
  ATSFS_ASSERT(workers < max_threads);
  ATSFS_ASSERT(!usable[the_core.value] && (usable >> (workers + 1)).none());
  CpuByThread cpu{};
  for (const QueueLoad& queue : queues) cpu.at(queue.thread.value) += cpu_of(queue);

  ChosenThreads chosen{std::vector<ThreadId>(queues.size()),
                       place_mount(mount, cpu, workers, usable)};
  const Threads readers = chosen.mount.threads;
  for (size_t thread = 0; thread <= workers; ++thread) {
    if (readers[thread]) cpu[thread] += mount.lately.cpu / double(readers.count());
  }

  std::vector<size_t> busiest_first(queues.size());
  std::iota(busiest_first.begin(), busiest_first.end(), 0);
  std::ranges::sort(busiest_first, {},
                    [&](size_t index) { return std::pair(-cpu_of(queues[index]), index); });
  for (size_t index : busiest_first) {
    const QueueLoad& queue = queues[index];
    const ThreadId thread = chosen.queues[index] = place_queue(queue, cpu, usable);
    cpu[queue.thread.value] -= cpu_of(queue);
    cpu[thread.value] += cpu_of(queue);
  }
  return chosen;
}

}  // namespace atsfs
