// Bounds the leaves of all of a host's maps together. Only the core uses it.
//
// A leaf is either *held*, because it is changed or being written, or in the *line* of those that
// can be evicted. A held leaf counts as a whole page, which its checkpoint will need.
#pragma once

#include <list>

#include "layout/pages.h"

namespace atsfs {

inline constexpr uint32_t run_leaves = 8;  // are read together

class LeafOwner {
 public:
  // False if the leaf is to stay for now. With `may_reprieve`, recent use is reason enough.
  virtual bool try_evict(LeafIndex leaf, bool may_reprieve) = 0;

 protected:
  ~LeafOwner() = default;
};

class MapCache {
  struct InLine {
    LeafOwner* owner;
    LeafIndex leaf;
    uint32_t bytes;
  };

 public:
  using Place = std::list<InLine>::iterator;

  explicit MapCache(uint64_t limit_bytes, uint64_t limit_with_versions = 0);

  // Some map has wide planes, so the second limit holds from now on, if it is higher.
  void note_versions() { limit_pages_ = std::max(limit_pages_, limit_pages_with_versions_); }
  uint64_t bytes() const { return held_ * page_bytes + bytes_in_line_; }
  bool has_room_to_spare() const { return bytes() < limit_pages_ * 3 / 4 * page_bytes; }
  bool has_room_for_changes() const { return held_ < limit_pages_ / 2; }

  // The caller must not hold any map's lock.
  void make_room(uint64_t wanted_bytes);
  Place join_line(LeafOwner& owner, LeafIndex leaf, uint32_t leaf_bytes);
  void leave_line(Place place);
  void send_to_back(Place place) { line_.splice(line_.end(), line_, place); }
  void hold() { ++held_; }
  void end_hold() { --held_; }

 private:
  uint64_t limit_pages_;
  const uint64_t limit_pages_with_versions_;
  uint64_t held_ = 0, bytes_in_line_ = 0;
  std::list<InLine> line_;  // least recently used first
};

}  // namespace atsfs
