#include "serve/fuse/backlog.h"

#include "base/assert.h"

namespace atsfs::fuse {
namespace {

// After a stall, the heartbeat can be the first command to end.
constexpr Duration time_to_get_going = 1s;

}  // namespace

bool Backlog::refuses(Party party) const {
  const Account& account = accounts_.at(party);
  if (account.is_stuck && account.bytes >= limits_.bytes_of_one) return true;
  const uint64_t many =
      party.kind == Party::Kind::user ? limits_.requests_of_a_user : limits_.requests_of_a_file;
  return account.requests > many && bytes_ >= limits_.bytes / 2;
}

void Backlog::add(Party party, uint64_t bytes) {
  Account& account = accounts_[party];
  blocking_parties_ -= blocks(account);
  ++account.requests, account.bytes += bytes;
  ++requests_, bytes_ += bytes;
  blocking_parties_ += blocks(account);
  still_since_.reset();
}

void Backlog::remove(Party party, uint64_t bytes) {
  Account& account = accounts_.at(party);
  ATSFS_ASSERT(account.bytes >= bytes);
  blocking_parties_ -= blocks(account);
  --account.requests, account.bytes -= bytes;
  --requests_, bytes_ -= bytes;
  if (account.bytes < limits_.bytes_of_one / 2) account.is_stuck = false;
  blocking_parties_ += blocks(account);
  if (account.requests == 0) accounts_.erase(party);
  if (has_room()) still_since_.reset();
}

void Backlog::note_standstill(Instant now, Instant last_heartbeat, bool has_data_at_array) {
  if (!still_since_ || has_data_at_array) {
    still_since_ = now;
    array_answered_.reset();
  }
  if (!array_answered_ && last_heartbeat > *still_since_) array_answered_ = now;
  if (!array_answered_ || now - *array_answered_ < time_to_get_going) return;
  for (auto& [party, account] : accounts_) account.is_stuck |= blocks(account);
  blocking_parties_ = 0;
}

}  // namespace atsfs::fuse
