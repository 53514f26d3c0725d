// The listings of open directories, so that a pass over one reads it from the disk only once.
//
// Any listing can be dropped and made again, because an entry's position comes from its name alone.
//
// Invariant: they take no more than max_bytes together. The user who has most loses one first.
#pragma once

#include <map>
#include <set>

#include "base/fair_room.h"
#include "base/files.h"
#include "base/units.h"

namespace atsfs::fuse {

class Listings {
 public:
  using Listing = std::map<off_t, DirectoryEntry>;  // by the position that follows each entry

  static constexpr uint64_t max_bytes = 2 * MiB;

  static off_t position_of(std::string_view name);  // unless another name has it

  explicit Listings(Runtime& runtime) : makers_(runtime, 2, 1) {}

  // A listing takes memory while it is made, too. So each user makes one at a time.
  Task<FairRoom::Place> wait_for_turn(uint32_t user) { return makers_.enter(user, 1); }
  // Of a large directory, only the next part is kept.
  void keep(uint64_t handle, uint32_t user, off_t position, Listing listing);
  // One that has the next entry after `position`, if there is any. It is valid until the next wait.
  const Listing* find(uint64_t handle, off_t position) const;
  void drop(uint64_t handle);

 private:
  struct Part {
    uint32_t user;
    off_t begin, end;  // the positions that it can go on from
    uint64_t bytes;
    Listing entries;
  };
  struct User {
    uint64_t bytes = 0;
    std::set<uint64_t> handles;  // the oldest is the lowest
  };

  FairRoom makers_;
  std::map<uint64_t, Part> parts_;  // by handle
  std::map<uint32_t, User> users_;
  uint64_t bytes_ = 0;
};

}  // namespace atsfs::fuse
