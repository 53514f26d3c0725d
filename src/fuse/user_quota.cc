#include "fuse/user_quota.h"

#include "base/hooks.h"

namespace atsfs::fuse {
namespace {

using Kind = UserQuota::Kind;
using Counts = std::map<std::pair<uint32_t, Kind>, int64_t>;

constexpr uint32_t root = 0;

struct Limit {
  int64_t in_all, of_one_file;
};

// 500 guests may share a base image, each with two openings and eight locks.
constexpr Limit limit_of(uint32_t user, Kind kind) {
  if (user == root) return {INT64_MAX, kind == Kind::opening ? INT64_MAX : 4096};
  switch (kind) {
    case Kind::lock:
      return {1024, 1024};
    case Kind::qemus_lock:
      return {32768, 4096};
    case Kind::opening:
      return {16384, 2048};
  }
}

// A guest's own disk has fewer entries, so its hand-over never waits.
constexpr size_t entries_for_free = 64;
// Some twelve times what an entry adds to a call, or five times on a busy machine.
constexpr Duration turn_per_entry = 3us;
// A guest that starts on a much used base image makes its few dozen calls without a wait.
constexpr Duration longest_burst = 200ms;

int64_t count_in(const Counts& counts, uint32_t user, Kind kind) {
  const auto found = counts.find({user, kind});
  return found == counts.end() ? 0 : found->second;
}

}  // namespace

UserQuota::Charges::~Charges() {
  for (const auto& [key, count] : Counts(counts_)) change(key, -count);
}

void UserQuota::Charges::change(std::pair<uint32_t, Kind> key, int64_t by) {
  for (Counts* counts : {&counts_, &quota_.totals_}) {
    const int64_t count = (*counts)[key] += by;
    ATSFS_ASSERT(count >= 0);
    if (count == 0) counts->erase(key);
  }
}

void UserQuota::Charges::recount(const ByteLocks& locks) {
  Counts changes;
  for (const ByteLock& held : locks.all()) {
    ++changes[{held.user, held.ends_with_its_life() ? Kind::lock : Kind::qemus_lock}];
  }
  for (const auto& [key, count] : counts_) {
    if (key.second != Kind::opening) changes[key] -= count;
  }
  for (const auto& [key, by] : changes) change(key, by);
}

bool UserQuota::Charges::is_used_up(uint32_t user, Kind kind) const {
  return quota_.is_used_up(user, kind) ||
         count_in(counts_, user, kind) >= limit_of(user, kind).of_one_file;
}

bool UserQuota::is_used_up(uint32_t user, Kind kind) const {
  return count_in(totals_, user, kind) >= limit_of(user, kind).in_all;
}

Duration UserQuota::take_turn(uint32_t user, size_t entries, Instant now) {
  const bool takes_turns =
      user != root && entries > entries_for_free && guard("lock_calls_take_turns");
  if (!takes_turns) return {};
  std::erase_if(booked_until_, [&](const auto& booking) { return booking.second <= now; });
  Instant& end = booked_until_.try_emplace(user, now).first->second;
  end += int64_t(entries) * turn_per_entry;
  return std::max(Duration{}, end - now - longest_burst);
}

}  // namespace atsfs::fuse
