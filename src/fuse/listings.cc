#include "fuse/listings.h"

#include <xxhash.h>

#include <algorithm>
#include <limits>

#include "base/assert.h"

namespace atsfs::fuse {
namespace {

constexpr uint64_t max_part_bytes = Listings::max_bytes / 2;
// What the containers and the allocator add.
constexpr uint64_t bytes_per_part = 256, bytes_per_entry = 128;

}  // namespace

off_t Listings::position_of(std::string_view name) {
  return off_t(XXH3_64bits(name.data(), name.size()) >> 2) + 1;
}

void Listings::keep(uint64_t handle, uint32_t user, off_t position, Listing listing) {
  Part part{user, position, std::numeric_limits<off_t>::max(), bytes_per_part, {}};
  for (auto next = listing.upper_bound(position); next != listing.end(); ++next) {
    part.bytes += bytes_per_entry + next->second.name.size();
    // A copy, so that what is kept does not lie scattered over the memory of all the rest.
    part.entries.insert(part.entries.end(), *next);
    if (part.bytes < max_part_bytes) continue;
    part.end = next->first - 1;
    break;
  }
  drop(handle);
  while (bytes_ + part.bytes > max_bytes) {
    auto most = std::ranges::max_element(users_, {}, [](auto& one) { return one.second.bytes; });
    drop(*most->second.handles.begin());
  }
  bytes_ += part.bytes;
  users_[user].bytes += part.bytes;
  users_[user].handles.insert(handle);
  parts_.emplace(handle, std::move(part));
  ATSFS_ASSERT(bytes_ <= max_bytes);
}

const Listings::Listing* Listings::find(uint64_t handle, off_t position) const {
  const auto found = parts_.find(handle);
  if (found == parts_.end()) return nullptr;
  const Part& part = found->second;
  return part.begin <= position && position <= part.end ? &part.entries : nullptr;
}

void Listings::drop(uint64_t handle) {
  const auto dropped = parts_.extract(handle);
  if (!dropped) return;
  const Part& part = dropped.mapped();
  User& user = users_.at(part.user);
  bytes_ -= part.bytes;
  user.bytes -= part.bytes;
  user.handles.erase(handle);
  ATSFS_ASSERT(user.handles.empty() == (user.bytes == 0));
  if (user.handles.empty()) users_.erase(part.user);
}

}  // namespace atsfs::fuse
