#include "fuse/backlog.h"

#include <algorithm>

#include "base/assert.h"

namespace atsfs::fuse {
namespace {

// Users are few, and their opens and syncs should not fail for the sake of others' writes.
constexpr uint64_t requests_of_any_user = 256, bytes_of_any_user = 4 * MiB;

uint64_t with_reserve(uint64_t bound) { return bound + bound / 8; }

// Beyond the bound, a party may have as much as is left of the reserve. So the largest are refused
// first, and equals come to rest at equal shares.
bool is_too_much(uint64_t held, uint64_t held_by_all, uint64_t bound) {
  return held_by_all > bound && held + held_by_all > with_reserve(bound);
}

}  // namespace

void Backlog::set_bound(uint64_t bytes) {
  ATSFS_ASSERT(bytes >= least_bound);
  bound_ = bytes;
}

bool Backlog::is_over_its_share(Party party) const {
  const auto [requests, bytes] = accounts_.at(party);
  const bool has_little = requests <= requests_of_any_user && bytes <= bytes_of_any_user;
  const bool is_a_user = party.kind == Party::Kind::user || party.kind == Party::Kind::users_calls;
  if (is_a_user && has_little) return false;
  return is_too_much(bytes, all_.bytes, bound_) ||
         is_too_much(requests, all_.requests, bound_on_requests);
}

Backlog::Entry Backlog::add(Party party, uint64_t inode, uint64_t bytes) {
  ATSFS_ASSERT(bytes > 0);
  Account& account = accounts_[party];
  ++account.requests, account.bytes += bytes;
  ++all_.requests, all_.bytes += bytes;
  lines_[inode].bytes += bytes;
  return {party, inode, bytes, next_number_++};
}

void Backlog::remove(const Entry& entry) {
  const auto found = lines_.find(entry.inode);
  ATSFS_ASSERT(found != lines_.end() && found->second.bytes >= entry.bytes);
  Line& line = found->second;
  const uint64_t aside = entry.number < line.aside_before ? entry.bytes : 0;
  line.bytes -= entry.bytes, line.bytes_aside -= aside;
  ATSFS_ASSERT(line.bytes_aside <= line.bytes);
  if (line.bytes == 0) lines_.erase(found);

  Account& account = accounts_.at(entry.party);
  --account.requests, account.bytes -= entry.bytes;
  --all_.requests, all_.bytes -= entry.bytes, bytes_aside_ -= aside;
  ATSFS_ASSERT((account.requests == 0) == (account.bytes == 0));
  ATSFS_ASSERT(bytes_aside_ <= all_.bytes);
  if (account.requests == 0) accounts_.erase(entry.party);
}

void Backlog::set_aside(const std::function<bool(uint64_t inode)>& is_held_up) {
  for (auto& [inode, line] : lines_) {
    const uint64_t more = line.bytes - line.bytes_aside;
    if (more == 0 || bytes_aside_ + more > with_reserve(bound_)) continue;
    if (inode != no_file && !is_held_up(inode)) continue;
    line.bytes_aside += more, bytes_aside_ += more;
    line.aside_before = next_number_;
  }
  ATSFS_ASSERT(bytes_aside_ <= all_.bytes);
}

}  // namespace atsfs::fuse
