#include "device/path_counts.h"

#include <algorithm>
#include <numeric>

namespace atsfs {
namespace {

void for_each_count(PathCounts& ours, const PathCounts& theirs, auto action) {
  for (size_t bucket = 0; bucket < ours.small_by_time.size(); ++bucket)
    action(ours.small_by_time[bucket], theirs.small_by_time[bucket]);
  for (const auto count :
       {&PathCounts::small_nanoseconds, &PathCounts::busy, &PathCounts::failed, &PathCounts::lost})
    action(ours.*count, theirs.*count);
}

}  // namespace

uint64_t PathCounts::small_commands(size_t from_bucket) const {
  return std::accumulate(small_by_time.begin() + from_bucket, small_by_time.end(), uint64_t(0));
}

Duration PathCounts::small_mean() const {
  return Duration(small_nanoseconds / std::max<uint64_t>(small_commands(), 1));
}

PathCounts& PathCounts::operator+=(const PathCounts& other) {
  for_each_count(*this, other, [](uint64_t& sum, uint64_t more) { sum += more; });
  return *this;
}

PathCounts PathCounts::since(const PathCounts& earlier) const {
  PathCounts rise = *this;
  bool has_begun_again = false;
  for_each_count(rise, earlier, [&](uint64_t& count, uint64_t before) {
    has_begun_again |= count < before;
    count -= before;
  });
  return has_begun_again ? *this : rise;
}

}  // namespace atsfs
