#include "tests/simulation/checkers/lock_history.h"

#include <algorithm>

namespace atsfs::sim {
namespace {

LockBytes in_the_way(const LockHistory::Owner& other, LockRequest request) {
  return request.bytes & (request.exclusive ? other.held : other.held_exclusively);
}

bool has_lost_its_locks(const Fate& life) { return life.recovered.has_come() || life.is_leaving; }

}  // namespace

LockHistory::Interest& LockHistory::begin_lock(Owner& owner, LockRequest request, Moment now) {
  if (!request.exclusive) owner.held_exclusively &= ~request.bytes;
  return interests_.emplace_back(&owner, request, Interval{now});
}

void LockHistory::check_granted(Owner& owner, LockRequest request, Moment now) {
  // The answer may reach a host after its takeover. What it can do then is P3's concern.
  if (!has_lost_its_locks(*owner.life)) {
    for (const Owner& other : owners_) {
      require(
          &other == &owner || in_the_way(other, request).none() || has_lost_its_locks(*other.life),
          "exclusion", "{} got bytes {} of {} while {} held {}", owner.life->name,
          request.bytes.to_string(), name_, other.life->name, other.held.to_string());
    }
  }
  owner.held |= request.bytes;
  if (request.exclusive) owner.held_exclusively |= request.bytes;
  for (size_t byte = 0; byte < request.bytes.size(); ++byte) {
    if (request.bytes[byte]) owner.since[byte] = now;
  }
}

void LockHistory::check_refused(const Owner& owner, LockRequest request, Interval when) const {
  auto explains = [&](const Interest& other) {
    return other.owner != &owner && (other.request.bytes & request.bytes).any() &&
           (other.request.exclusive || request.exclusive) && other.when.ended > when.began &&
           other.owner->life->recovered > when.began;
  };
  require(std::ranges::any_of(interests_, explains), "lock release",
          "{} was refused bytes {} of {}, which nobody held or wanted", owner.life->name,
          request.bytes.to_string(), name_);
}

void LockHistory::check_free(const Owner& owner, LockRequest request, Interval when) const {
  if (has_lost_its_locks(*owner.life)) return;
  for (const Owner& other : owners_) {
    if (other.life == owner.life || has_lost_its_locks(*other.life)) continue;
    for (size_t byte = 0; byte < request.bytes.size(); ++byte) {
      require(!in_the_way(other, request)[byte] || other.since[byte] > when.began, "exclusion",
              "{} was told that byte {} of {} was free, while {} held it", owner.life->name, byte,
              name_, other.life->name);
    }
  }
}

void LockHistory::begin_unlock(Owner& owner, LockBytes bytes) {
  owner.held &= ~bytes;
  owner.held_exclusively &= ~bytes;
}

void LockHistory::note_all_unlocked(const Owner& owner, Moment now) {
  for (Interest& interest : interests_) {
    if (interest.owner == &owner) interest.when.ended = std::min(interest.when.ended, now);
  }
}

const Edit* LockHistory::last_firm_write(const ContentHistory& content, uint64_t offset) const {
  const Edit* last = nullptr;
  for (const Edit& edit : content.edits()) {
    if (edit.first == offset && edit.stamp != 0 && edit.succeeded) last = &edit;
  }
  return last;
}

void LockHistory::check_cell(const Owner& reader, const ContentHistory& content, uint64_t offset,
                             std::span<const uint8_t> got) const {
  const Edit* firm = last_firm_write(content, offset);
  if (!firm || has_lost_its_locks(*reader.life)) return;
  auto explains = [&](const Edit& edit) {
    if (edit.first != offset || edit.refused || edit.when.began < firm->when.began) return false;
    uint64_t at = offset;
    return got.size() == edit.last - edit.first &&
           std::ranges::all_of(got, [&](uint8_t byte) { return byte == edit.byte_at(at++); });
  };
  require(std::ranges::any_of(content.edits(), explains), "lock data",
          "{} held the lock, but did not read write #{} of {} at {} of {}", reader.life->name,
          firm->stamp, firm->author->name, offset, name_);
}

void LockHistory::check_size(const Owner& reader, const ContentHistory& content, uint64_t offset,
                             uint64_t size) const {
  const Edit* firm = last_firm_write(content, offset);
  if (!firm || has_lost_its_locks(*reader.life)) return;
  require(size >= firm->last, "lock data", "{} held the lock, but found {} too short for write #{}",
          reader.life->name, name_, firm->stamp);
}

}  // namespace atsfs::sim
