#include "fuse/crew.h"

#include <cmath>

#include "fuse/request.h"

namespace atsfs::fuse {
namespace {

// For each interval. A pause of a few does not send the workers away.
constexpr double decay = 0.9;
// A single burst is not worth waking them for.
constexpr int busy_intervals_before_workers = 5;
// One worker would only take the core's place, and be a step further from it.
constexpr size_t workers_that_relieve_the_core = 2;
// More of them answer a little more, and at a much higher cost for each.
constexpr size_t threads_for_each_watch = 4;

}  // namespace

Crew::Crew(Host& host, Intake& intake, std::function<void(int)> on_end)
    : host_(host),
      demand_(intake.filesystem.demand),
      on_end_(std::move(on_end)),
      following_(host.loop()),
      watching_(host.loop()) {
  for (size_t thread = 0; thread <= host.workers().count(); ++thread) {
    readers_.emplace_back(intake, ThreadId{uint8_t(thread)});
  }
}

Task<> Crew::start() {
  co_await employ(Threads().set(the_core.value), 1);
  following_.spawn(follow_demand());
}

Task<> Crew::stop() {
  stopping_ = true;
  demand_.stirred().notify_all();
  (void)co_await following_.join();
  co_await employ({}, 0);
  (void)co_await watching_.join();
  for (size_t thread = 0; Reader & reader : readers_) {
    co_await run_on(loop_of(thread++), host_.loop(), [&] { return reader.finish_delivering(); });
  }
}

Task<> Crew::join() {
  for (size_t thread = 0; Reader & reader : readers_) {
    co_await run_on(loop_of(thread++), host_.loop(), [&] { return reader.finish_serving(); });
  }
}

Task<> Crew::follow_demand() {
  const bool is_eager = host_.workers().is_eager();
  Demand::Level level;
  for (int busy_intervals = 0; !stopping_;) {
    const size_t workers = is_eager ? host_.workers().count() : workers_for(level.all);
    const Threads threads = enlist(workers);
    co_await employ(threads, watches_for(level, threads.count()));
    if (workers > 0 || busy_intervals > 0) {
      co_await host_.loop().sleep(Demand::interval);
    } else if (!stopping_) {
      co_await demand_.stirred().wait();
    }
    const Demand::Level now = demand_.take();
    busy_intervals = workers == 0 && workers_for(now.all) > 0 ? busy_intervals + 1 : 0;
    if (workers == 0 && busy_intervals < busy_intervals_before_workers) continue;
    level = {std::max(now.all, level.all * decay), std::max(now.large, level.large * decay)};
  }
}

size_t Crew::workers_for(double demand) const {
  const auto threads = size_t(std::ceil(demand / double(Demand::for_one_thread)));
  return threads < 2 ? 0 : std::min(threads, host_.workers().count());
}

size_t Crew::watches_for(Demand::Level level, size_t threads) const {
  if (host_.workers().is_eager()) return 1 + host_.loop().random() % threads;
  return std::min(threads,
                  std::max(divide_up(threads, threads_for_each_watch), workers_for(level.large)));
}

// Returns those that have a session, and the core unless they are enough.
Crew::Threads Crew::enlist(size_t workers) {
  Threads threads;
  for (uint8_t thread = 1; thread < readers_.size() && workers > 0; ++thread) {
    threads[thread] = host_.volume()->can_use({thread});
    workers -= threads[thread];
  }
  const size_t enough = host_.workers().is_eager() ? 1 : workers_that_relieve_the_core;
  return threads.set(the_core.value, threads.count() < enough);
}

// A thread is on duty in its own eyes for as long as a watch may choose it.
Task<> Crew::employ(Threads threads, size_t watches) {
  ATSFS_ASSERT(watches <= threads.count());
  const Threads before = on_duty_;
  co_await set_on_duty(threads & ~before, true);
  size_t missing = 0;
  {
    std::scoped_lock lock(mutex_);
    on_duty_ = threads;
    wanted_watches_ = watches;
    missing = watches - std::min(watches, watches_);
    watches_ += missing;
  }
  while (missing-- > 0) watching_.spawn(keep_watch());
  co_await set_on_duty(before & ~threads, false);
}

Task<> Crew::set_on_duty(Threads threads, bool is_on_duty) {
  for (size_t thread = 0; thread < readers_.size(); ++thread) {
    if (!threads[thread]) continue;
    co_await run_on(loop_of(thread), host_.loop(),
                    [&] { return readers_[thread].set_on_duty(is_on_duty); });
  }
}

Task<> Crew::keep_watch() {
  std::optional<ThreadId> post = next_post(std::nullopt);
  if (post && post != the_core) co_await loop_of(post->value).enter();
  int error = 0;
  while (post && error == 0) {
    Reader& reader = readers_[post->value];
    error = co_await reader.take_turn();
    const std::optional<ThreadId> last =
        std::exchange(post, error ? std::nullopt : next_post(post));
    if (post == last) {
      co_await loop_of(post->value).yield();
      continue;
    }
    // Another watch may be on its way here by now, but cannot arrive before we have gone.
    reader.leave();
    co_await loop_of(post.value_or(the_core).value).enter();
  }
  if (error != 0) on_end_(error);
}

std::optional<ThreadId> Crew::next_post(std::optional<ThreadId> last) {
  std::scoped_lock lock(mutex_);
  if (last) with_a_watch_.reset(last->value);
  if (watches_ > wanted_watches_) {
    --watches_;
    return std::nullopt;
  }
  const Threads free = on_duty_ & ~with_a_watch_;
  std::optional<ThreadId> best;
  for (uint8_t thread = 0; thread < readers_.size(); ++thread) {
    if (free[thread] && (!best || readers_[thread].load() < readers_[best->value].load()))
      best = {thread};
  }
  ATSFS_ASSERT(best);
  with_a_watch_.set(best->value);
  return best;
}

}  // namespace atsfs::fuse
