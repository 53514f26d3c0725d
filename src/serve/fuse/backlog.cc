#include "serve/fuse/backlog.h"

#include <algorithm>

#include "base/assert.h"

namespace atsfs::fuse {
namespace {

// A party may have four times what is still free. So the largest are refused first, and equals
// come to rest at equal shares. The last eighth is for those that have nothing set aside yet.
bool is_over_its_share(uint64_t held, uint64_t held_by_all, uint64_t limit) {
  const uint64_t shared = limit - limit / 8;
  return held > 4 * (shared - std::min(shared, held_by_all));
}

}  // namespace

Backlog::Verdict Backlog::judge(const Entry& entry) const {
  const Account& account = accounts_.at(entry.party);
  const bool is_user = entry.party.kind == Party::Kind::user;
  const uint64_t many = is_user ? limits_.requests_of_a_user : limits_.requests_of_a_file;
  if (account.requests > many && all_.bytes >= limits_.bytes / 2) return Verdict::excess;
  if (all_.bytes > limits_.bytes_aside || all_.requests > limits_.requests_aside) {
    return Verdict::crowded;
  }
  if (account.bytes_aside == 0) return Verdict::welcome;
  if (is_over_its_share(account.bytes, all_.bytes, limits_.bytes_aside) ||
      is_over_its_share(account.requests, all_.requests, limits_.requests_aside)) {
    return Verdict::crowded;
  }
  return account.bytes >= limits_.bytes_of_one ? Verdict::flood : Verdict::welcome;
}

Backlog::Entry Backlog::add(Party party, uint64_t inode, uint64_t bytes) {
  Account& account = accounts_[party];
  blocking_ -= blocks(account);
  ++account.requests, account.bytes += bytes;
  ++all_.requests, all_.bytes += bytes;
  blocking_ += blocks(account);
  lines_[{inode, party}].bytes += bytes;
  return {party, inode, bytes, next_number_++};
}

void Backlog::remove(const Entry& entry) {
  const auto found = lines_.find({entry.inode, entry.party});
  ATSFS_ASSERT(found != lines_.end() && found->second.bytes >= entry.bytes);
  Line& line = found->second;
  const uint64_t aside = entry.number < line.aside_before ? entry.bytes : 0;
  line.bytes -= entry.bytes, line.bytes_aside -= aside;
  if (line.bytes == 0) lines_.erase(found);

  Account& account = accounts_.at(entry.party);
  blocking_ -= blocks(account);
  --account.requests, account.bytes -= entry.bytes, account.bytes_aside -= aside;
  --all_.requests, all_.bytes -= entry.bytes, bytes_aside_ -= aside;
  blocking_ += blocks(account);
  if (account.requests == 0) accounts_.erase(entry.party);
}

void Backlog::set_aside(const std::function<bool(uint64_t inode)>& is_held_up) {
  for (auto& [key, line] : lines_) {
    const auto& [inode, party] = key;
    const uint64_t more = line.bytes - line.bytes_aside;
    if (more == 0 || bytes_aside_ + more > limits_.bytes_aside || !is_held_up(inode)) continue;
    Account& account = accounts_.at(party);
    blocking_ -= blocks(account);
    line.bytes_aside += more, account.bytes_aside += more, bytes_aside_ += more;
    line.aside_before = next_number_;
    blocking_ += blocks(account);
  }
}

}  // namespace atsfs::fuse
