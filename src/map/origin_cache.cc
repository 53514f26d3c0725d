#include "map/origin_cache.h"

#include <malloc.h>

#include "base/hooks.h"
#include "base/task_group.h"

namespace atsfs {

// Whole pages of one origin, which one command reads.
struct OriginCache::Run {
  enum class State { being_read, filled, failed };

  uint64_t bytes() const { return end - begin; }

  const CachedOrigin origin;
  const uint64_t begin, end;
  const Instant made_at;
  std::unique_ptr<uint8_t[]> data{};  // its reader's alone, until it is filled
  State state = State::being_read;
  std::list<Run*>::iterator use{};
  std::vector<std::pair<Runtime*, std::coroutine_handle<>>> waiters{};
};

CachedOrigin OriginCache::add_origin() {
  std::scoped_lock lock(mutex_);
  return ++last_origin_;
}

OriginCache::Counts OriginCache::counts() const {
  std::scoped_lock lock(mutex_);
  return counts_;
}

void OriginCache::drop(const Run& run) {
  ATSFS_ASSERT(run.state != Run::State::being_read && counts_.held_bytes >= run.bytes());
  counts_.held_bytes -= run.bytes();
  if (run.state == Run::State::filled) by_use_.erase(run.use);
  runs_.erase({run.origin, run.end});
}

// What is still being read is left to expire.
void OriginCache::forget(CachedOrigin origin) {
  std::scoped_lock lock(mutex_);
  for (auto next = runs_.lower_bound({origin, 0});
       next != runs_.end() && next->first.first == origin;) {
    if (const Run& run = *next++->second; run.state == Run::State::filled) drop(run);
  }
}

void OriginCache::expire(Instant now) {
  {
    std::scoped_lock lock(mutex_);
    for (auto next = by_use_.begin(); next != by_use_.end();) {
      if (const Run& run = **next++; now >= run.made_at + kept_for) drop(run);
    }
    if (!by_use_.empty() || !std::exchange(has_memory_to_return_, false)) return;
  }
  malloc_trim(0);
}

bool OriginCache::make_room(uint64_t bytes) {
  while (counts_.held_bytes + bytes > most_bytes_ && !by_use_.empty()) drop(*by_use_.front());
  return counts_.held_bytes + bytes <= most_bytes_;
}

auto OriginCache::plan(Instant now, CachedOrigin origin, uint64_t begin, uint64_t end) -> Plan {
  std::scoped_lock lock(mutex_);
  Plan plan;
  uint64_t lacking_bytes = 0;
  for (uint64_t at = begin; at < end; at = plan.all.back()->end) {
    const auto next = runs_.upper_bound({origin, at});
    Run* const found =
        next != runs_.end() && next->first.first == origin ? next->second.get() : nullptr;
    if (found && found->begin <= at) {
      if (found->state == Run::State::filled) by_use_.splice(by_use_.end(), by_use_, found->use);
      plan.all.push_back(next->second);
    } else {
      const RunPointer gap(new Run{origin, at, found ? std::min(found->begin, end) : end, now});
      lacking_bytes += gap->bytes();
      plan.all.push_back(gap);
      plan.to_read.push_back(gap);
    }
  }
  if (!make_room(lacking_bytes)) return {};
  for (const RunPointer& run : plan.to_read) runs_.emplace(std::pair(origin, run->end), run);
  counts_.held_bytes += lacking_bytes;
  has_memory_to_return_ = true;
  counts_.spared_bytes += end - begin - lacking_bytes;
  return plan;
}

Task<Status> OriginCache::fill(RunPointer run, const Read& from_the_array) {
  run->data = std::make_unique_for_overwrite<uint8_t[]>(run->bytes());
  const iovec memory{run->data.get(), run->bytes()};
  const Status status = co_await from_the_array(run->begin, {&memory, 1});
  {
    std::scoped_lock lock(mutex_);
    run->state = status ? Run::State::filled : Run::State::failed;
    if (status) {
      run->use = by_use_.insert(by_use_.end(), run.get());
    } else {
      drop(*run);
    }
  }
  for (const auto& [runtime, waiter] : std::exchange(run->waiters, {})) runtime->send(waiter);
  co_return status;
}

Task<bool> OriginCache::is_filled(Runtime& here, Run& run) {
  struct Ended : std::suspend_always {
    std::mutex& mutex;
    Runtime& here;
    Run& run;
    bool await_suspend(std::coroutine_handle<> self) {
      std::scoped_lock lock(mutex);
      if (run.state != Run::State::being_read) return false;
      run.waiters.emplace_back(&here, self);
      return true;
    }
  };
  co_await Ended{{}, mutex_, here, run};
  co_return run.state == Run::State::filled;
}

Task<Status> OriginCache::read(Runtime& here, CachedOrigin origin, uint64_t offset, Buffers into,
                               Read from_the_array) {
  const uint64_t end = offset + total_bytes(into);
  const Plan runs =
      plan(here.now(), origin, round_down(offset, page_bytes), round_up(end, page_bytes));
  TaskGroup reads(here);
  for (const RunPointer& run : runs.to_read) reads.spawn(fill(run, from_the_array));
  (void)co_await reads.join();
  bool is_whole = !runs.all.empty();
  for (const RunPointer& run : runs.all) is_whole &= co_await is_filled(here, *run);
  // Another's failure may have been in a sector that this request does not need.
  if (!is_whole) co_return co_await from_the_array(offset, into);

  if (runs.to_read.empty()) reached("origin_was_read_from_memory");
  for (const RunPointer& run : runs.all) {
    const uint64_t from = std::max(offset, run->begin), length = std::min(end, run->end) - from;
    scatter({run->data.get() + (from - run->begin), length}, slice(into, from - offset, length));
  }
  co_return ok();
}

}  // namespace atsfs
