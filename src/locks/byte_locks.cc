#include "locks/byte_locks.h"

#include <algorithm>

#include "base/hooks.h"
#include "locks/local_writers.h"

namespace atsfs {

std::optional<ByteLock> ByteLocks::conflict_with(const ByteLock& wanted) const {
  for (const ByteLock& held : locks_) {
    if (held.owner != wanted.owner && held.lock().conflicts_with(wanted.lock())) return held;
  }
  return std::nullopt;
}

void ByteLocks::lock(const ByteLock& wanted) {
  cut_out(wanted.owner, wanted.range);
  locks_.push_back(wanted);
  tell_watcher();
}

void ByteLocks::unlock(LockOwner owner, ByteRange range) {
  cut_out(owner, range);
  tell_watcher();
}

void ByteLocks::tell_watcher() const {
  if (on_change_) on_change_();
}

void ByteLocks::cut_out(LockOwner owner, ByteRange range) {
  std::vector<ByteLock> kept;
  for (const ByteLock& held : locks_) {
    auto keep = [&](ByteRange part) { kept.emplace_back(held).range = part; };
    if (held.owner != owner || !held.range.overlaps(range)) {
      keep(held.range);
      continue;
    }
    if (held.range.first < range.first) keep({held.range.first, range.first - 1});
    if (held.range.last > range.last) keep({range.last + 1, held.range.last});
  }
  locks_ = std::move(kept);
}

bool ByteLocks::drop_opening(OpeningId opening) {
  const bool had_any =
      std::erase_if(locks_, [&](const ByteLock& held) { return held.opening == opening; }) > 0;
  if (had_any) tell_watcher();
  return had_any;
}

void ByteLocks::drop_life(Incarnation ended) {
  std::erase_if(locks_, [&](const ByteLock& held) {
    return held.life == ended && held.ends_with_its_life();
  });
  for (ByteLock& held : locks_) {
    if (held.life == ended) held.life = {};
  }
  tell_watcher();
}

void ByteLocks::revive(const ByteLock& lock, Incarnation life) {
  for (ByteLock& held : locks_) {
    if (held.owner == lock.owner && held.range == lock.range && held.showing == lock.showing)
      held.life = life;
  }
  tell_watcher();
}

void ByteLocks::pass_to(Incarnation heir) {
  std::erase_if(locks_, [&](const ByteLock& lock) { return lock.ends_with_its_life() && !heir; });
  for (ByteLock& lock : locks_) {
    if (lock.life) lock.life = heir;
  }
}

Holdings ByteLocks::holdings_of(Incarnation life) const {
  std::vector<LockedRange> locks;
  for (const ByteLock& held : locks_) {
    if (held.life == life) locks.push_back(held.lock());
  }
  return Holdings(locks);
}

bool ByteLocks::stands_in_the_way(LockOwner owner, LockedRange lock) const {
  return std::ranges::any_of(locks_, [&](const ByteLock& held) {
    return held.owner == owner && held.lock().conflicts_with(lock);
  });
}

bool ByteLocks::would_split(const ByteLock& unlocked) const {
  return std::ranges::any_of(locks_, [&](const ByteLock& held) {
    return held.owner == unlocked.owner && held.range.first < unlocked.range.first &&
           held.range.last > unlocked.range.last;
  });
}

bool ByteLocks::holds_any(LockOwner owner) const {
  return std::ranges::any_of(locks_, [&](const ByteLock& held) { return held.owner == owner; });
}

Status ByteLocks::check_open_to_writers() const {
  const bool is_closed =
      std::ranges::find(locks_, replacement_byte, &ByteLock::range) != locks_.end() &&
      guard("image_that_is_being_replaced_admits_no_writer");
  return is_closed ? fail(Code::busy, "'atsfs cp' is replacing it; wait for that to end") : ok();
}

bool ByteLocks::holds_exactly(OpeningId opening, ByteRange range) const {
  return std::ranges::any_of(
      locks_, [&](const ByteLock& held) { return held.opening == opening && held.range == range; });
}

void ByteLocks::Needs::add(const ByteLock& held) {
  if (!held.is_qemus()) has_recorded_lock = true;
  if (held.range == qemu_writes) access = Access::exclusive;
  if (held.range == qemu_forbids_writers) access = std::max(access, Access::shared);
}

ByteLocks::Needs ByteLocks::needs_of(OpeningId opening) const {
  Needs needs;
  for (const ByteLock& held : locks_) {
    if (held.opening == opening) needs.add(held);
  }
  return needs;
}

std::map<OpeningId, ByteLocks::Needs> ByteLocks::needs() const {
  std::map<OpeningId, Needs> all;
  for (const ByteLock& held : locks_) all[held.opening].add(held);
  return all;
}

}  // namespace atsfs
