#include "map/map_cache.h"

namespace atsfs {
namespace {

constexpr uint64_t min_pages = uint64_t(4) * run_leaves;

}  // namespace

MapCache::MapCache(uint64_t limit_bytes, uint64_t limit_with_versions)
    : limit_pages_(std::max(limit_bytes / page_bytes, min_pages)),
      limit_pages_with_versions_(limit_with_versions / page_bytes) {}

void MapCache::make_room(uint64_t wanted_bytes) {
  size_t reprieves = line_.size();
  for (size_t turns = 2 * line_.size();
       turns > 0 && !line_.empty() && bytes() + wanted_bytes > limit_pages_ * page_bytes; --turns) {
    if (line_.front().owner->try_evict(line_.front().leaf, reprieves > 0)) {
      leave_line(line_.begin());
    } else {
      reprieves -= reprieves > 0;
      send_to_back(line_.begin());
    }
  }
}

MapCache::Place MapCache::join_line(LeafOwner& owner, LeafIndex leaf, uint32_t leaf_bytes) {
  bytes_in_line_ += leaf_bytes;
  return line_.insert(line_.end(), {&owner, leaf, leaf_bytes});
}

void MapCache::leave_line(Place place) {
  bytes_in_line_ -= place->bytes;
  line_.erase(place);
}

}  // namespace atsfs
