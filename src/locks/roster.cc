#include "locks/roster.h"

namespace atsfs {

Roster::Roster(const LockRecord& record) {
  for (size_t position = 0; position < record.hosts.size(); ++position) {
    std::vector<LockedRange> held, awaited;
    for (const LockEntry& entry : record.entries) {
      if (entry.has(position)) (entry.waiting ? awaited : held).push_back(entry.lock);
    }
    std::ranges::sort(awaited);
    members_.push_back({record.hosts[position], Holdings(held), std::move(awaited)});
  }
  drop_idle();
}

std::optional<LockRecord> Roster::to_record(uint32_t generation) const {
  if (members_.size() > max_locking_hosts) return std::nullopt;
  LockRecord record{.generation = generation};
  auto enter = [&](std::span<const LockedRange> locks, bool waiting) {
    for (LockedRange lock : locks) {
      auto entry = std::ranges::find_if(record.entries, [&](const LockEntry& other) {
        return other.lock == lock && other.waiting == waiting;
      });
      if (entry == record.entries.end()) entry = record.entries.insert(entry, {lock, waiting});
      entry->hosts |= uint64_t(1) << (record.hosts.size() - 1);
      if (record.entries.size() * sizeof(ByteRange) > sector_bytes) return false;
    }
    return true;
  };
  for (const Member& member : members_) {
    record.hosts.push_back(member.host);
    if (!enter(member.held.ranges(), false) || !enter(member.awaited, true)) return std::nullopt;
  }
  if (!fits_in_sector(record)) return std::nullopt;
  return record;
}

Holdings Roster::held_by(Incarnation host) const {
  auto member = std::ranges::find(members_, host, &Member::host);
  return member == members_.end() ? Holdings() : member->held;
}

std::vector<Roster::Obstacle> Roster::holders(Incarnation self, LockedRange wanted) const {
  std::vector<Obstacle> found;
  for (const Member& member : members_) {
    for (LockedRange held : member.held.ranges()) {
      if (member.host != self && held.conflicts_with(wanted)) found.push_back({member.host, held});
    }
  }
  return found;
}

std::optional<Roster::Obstacle> Roster::find_holder(Incarnation self, LockedRange wanted) const {
  const std::vector<Obstacle> found = holders(self, wanted);
  return found.empty() ? std::nullopt : std::optional(found.front());
}

std::vector<Roster::Obstacle> Roster::waiters_ahead(Incarnation self, LockedRange wanted) const {
  std::vector<Obstacle> waiters;
  for (const Member& member : members_) {
    if (member.host == self) break;
    for (LockedRange awaited : member.awaited) {
      if (awaited.conflicts_with(wanted)) waiters.push_back({member.host, awaited});
    }
  }
  return waiters;
}

bool Roster::is_free(LockedRange lock) const { return !find_holder({}, lock); }

void Roster::put(Member member) {
  ATSFS_ASSERT(member.host && std::ranges::is_sorted(member.awaited));
  auto place = std::ranges::find(members_, member.host, &Member::host);
  if (place == members_.end()) place = members_.emplace(place);
  *place = std::move(member);
  drop_idle();
}

void Roster::remove_if(const std::function<bool(Incarnation)>& has_ended) {
  std::erase_if(members_, [&](const Member& member) { return has_ended(member.host); });
}

void Roster::note_served(Incarnation self, LockedRange granted) {
  auto wants_it = [&](const Member& member) {
    return member.host != self && Holdings(member.awaited).conflicts_with(granted);
  };
  if (std::ranges::none_of(members_, wants_it)) return;
  auto served = std::ranges::find(members_, self, &Member::host);
  ATSFS_ASSERT(served != members_.end());
  std::rotate(served, served + 1, members_.end());
}

void Roster::drop_waiters() {
  for (Member& member : members_) member.awaited.clear();
  drop_idle();
}

void Roster::drop_idle() {
  std::erase_if(members_, [](const Member& member) {
    return member.held.is_empty() && member.awaited.empty();
  });
}

}  // namespace atsfs
