// What any thread may know of an Opening while it has a request for that. The core writes it.
//
// The kernel releases a file only when its every request has been answered. So the pointers here
// are good until the answer, and no longer.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <unordered_map>

#include "fuse/connection_number.h"
#include "guest/guest_disk.h"
#include "locks/byte_locks.h"

namespace atsfs::fuse {

class CachedPages;

// What we know of the kernel's size for a node (nodes.h).
struct SizeBounds {
  std::atomic<uint64_t> least = 0;          // that it may have: no append starts before this
  std::atomic<uint64_t> sure = UINT64_MAX;  // it may fall short of a write that ends beyond this
  std::atomic<uint64_t> last_seen = 0;      // the file's own size
};
using SharedBounds = std::shared_ptr<const SizeBounds>;

struct SharedOpening {
  bool is_guests_disk = false;
  bool is_qemus = false;  // see OpenFiles
  bool is_a_tpms = false;
  bool has_safe_sectors = false;
  GuestDisk* disk = nullptr;
  std::atomic<uint64_t>* changes = nullptr;
  const CachedPages* pages = nullptr;
  SharedBounds bounds;  // null until the core has served a request

  bool operator==(const SharedOpening&) const = default;
};

class SharedOpenings {
 public:
  // An unknown one is blank, and its requests are the core's to judge.
  SharedOpening find(OpeningId id) const {
    Part& part = part_of(id);
    std::scoped_lock lock(part.mutex);
    const auto found = part.openings.find(id.value);
    return found == part.openings.end() ? SharedOpening{} : found->second;
  }
  void put(OpeningId id, const SharedOpening& opening) {
    std::scoped_lock lock(part_of(id).mutex);
    part_of(id).openings[id.value] = opening;
  }
  void erase(OpeningId id) {
    std::scoped_lock lock(part_of(id).mutex);
    part_of(id).openings.erase(id.value);
  }

 private:
  // One for each connection, so that the threads of two exports share no lock.
  struct alignas(64) Part {
    std::mutex mutex;
    std::unordered_map<uint64_t, SharedOpening> openings;
  };

  Part& part_of(OpeningId id) const { return parts_.at(connection_of(id.value).value); }

  mutable std::vector<Part> parts_{max_connections};
};

}  // namespace atsfs::fuse
