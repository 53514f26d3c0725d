// The pages that a host's clones have lately read from the origins that they share, so that a boot
// storm reads a template once. Any thread may call. See journal/origin-cache.md.
//
// Invariants:
// - It holds at most `most_bytes`, with what is still being read. A read that does not fit goes by.
// - A page that is being read is not read again: later readers wait for the first.
// - Pages come from the array into memory that no guest can reach, and never change.
// - It sends no command for a page that it has. So the caller must vouch for every answer, as for
//   a hole: see HostSession::vouch_for.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <mutex>

#include "base/result.h"
#include "base/runtime.h"
#include "base/task.h"
#include "map/location.h"

namespace atsfs {

class OriginCache {
 public:
  // An answer from memory costs a small command too, so a shorter read would gain nothing.
  static constexpr uint32_t least_pages = 4;
  // From when a page was read, so that a misread does not last.
  static constexpr Duration kept_for = 2min;

  explicit OriginCache(uint64_t most_bytes = 256 * MiB) : most_bytes_(most_bytes) {}

  CachedOrigin add_origin();  // never the same twice
  void forget(CachedOrigin origin);
  void expire(Instant now);

  // `from_the_array` reads any of the pages that the request touches, from the origin alone.
  using Read = std::function<Task<Status>(uint64_t offset, Buffers into)>;
  Task<Status> read(Runtime& here, CachedOrigin origin, uint64_t offset, Buffers into,
                    Read from_the_array);

  struct Counts {
    uint64_t held_bytes = 0;
    uint64_t spared_bytes = 0;  // that were not read from the array, in all
  };
  Counts counts() const;

 private:
  struct Run;
  using RunPointer = std::shared_ptr<Run>;
  using Runs = std::map<std::pair<CachedOrigin, uint64_t>, RunPointer>;  // by their ends
  struct Plan {
    std::vector<RunPointer> all, to_read;
  };

  // With no runs if they do not fit.
  Plan plan(Instant now, CachedOrigin origin, uint64_t begin, uint64_t end);
  bool make_room(uint64_t bytes);
  void drop(const Run& run);
  Task<Status> fill(RunPointer run, const Read& from_the_array);
  Task<bool> is_filled(Runtime& here, Run& run);

  const uint64_t most_bytes_;
  mutable std::mutex mutex_;
  Runs runs_;               // none overlap
  std::list<Run*> by_use_;  // those that are filled, the least recently used first
  Counts counts_;
  CachedOrigin last_origin_;
  bool has_memory_to_return_ = false;  // to the system, once it is empty
};

}  // namespace atsfs
