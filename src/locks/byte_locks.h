// The POSIX, open-file-description and flock locks that processes on this host hold on one file.
// It is plain data, and outlasts incarnations.
//
// Locks of one owner never overlap. Neighbours are not merged, so a one-byte lock stays
// recognisable: that is how QEMU says what it needs of an image.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "image/handle.h"
#include "locks/holdings.h"

namespace atsfs {

using LockOwner = Number<struct LockOwnerTag, uint64_t>;  // a process or an open file description
using OpeningId = Number<struct OpeningTag, uint64_t>;

inline constexpr ByteRange qemu_reads{100, 100};
inline constexpr ByteRange qemu_writes{101, 101};
inline constexpr ByteRange qemu_forbids_writers{201, 201};
// Other hosts take a guest's lease for a shared lock of all these.
inline constexpr ByteRange qemus_bytes{100, 204};

// QEMU takes shared locks of one of these bytes, and probes for exclusive ones. It does so in a
// migration's downtime, so a guest's stay out of the lock record, and leases stand for them.
constexpr bool is_qemus_byte(ByteRange range) {
  constexpr uint64_t permissions = 5;
  return range.first == range.last &&
         (range.first - 100 < permissions || range.first - 200 < permissions);
}

constexpr bool is_qemus_byte_without_a_lease(ByteRange range) {
  return is_qemus_byte(range) && range != qemu_writes && range != qemu_forbids_writers;
}

// How other hosts see a shared lock of such a byte.
enum class Showing : uint8_t {
  by_a_lease,     // if its descriptor has one
  in_the_record,  // but like a lease it outlasts a fence, and a resume enters it again
  as_any_other,   // it is not taken for QEMU's at all
};

struct ByteLock {
  ByteRange range;
  bool exclusive = false;
  LockOwner owner;
  OpeningId opening;
  int process = 0;
  uint32_t user = 0;
  Incarnation life;  // which has it in the lock record, if any
  Showing showing = Showing::by_a_lease;

  LockedRange lock() const { return {range, exclusive}; }
  bool is_qemus() const {
    return is_qemus_byte(range) && !exclusive && showing != Showing::as_any_other;
  }
  bool ends_with_its_life() const { return life && showing != Showing::in_the_record; }
  // No other host knows of a guest's shared lock of its byte, so it could not keep one out.
  bool cannot_exclude() const { return is_qemus_byte_without_a_lease(range) && exclusive; }
};

class ByteLocks {
 public:
  ByteLocks() = default;
  ByteLocks(const ByteLocks& other) : locks_(other.locks_) {}  // nobody watches a copy

  // Called after each change, before anything can come of it.
  void watch(std::function<void()> on_change) { on_change_ = std::move(on_change); }

  std::optional<ByteLock> conflict_with(const ByteLock& wanted) const;
  // Replaces whatever the owner held in that range.
  void lock(const ByteLock& wanted);
  void unlock(LockOwner owner, ByteRange range);
  bool drop_opening(OpeningId opening);  // false if it had none
  void drop_life(Incarnation ended);
  // For a lock that has outlasted its life, if it is still held.
  void revive(const ByteLock& lock, Incarnation life);
  // Gives every lock that belongs to a life to `heir`, or with none drops them.
  void pass_to(Incarnation heir);

  const std::vector<ByteLock>& all() const { return locks_; }
  size_t size() const { return locks_.size(); }
  Holdings holdings_of(Incarnation life) const;
  // Whether the owner holds a lock that conflicts with `lock`.
  bool stands_in_the_way(LockOwner owner, LockedRange lock) const;
  // Whether unlocking that would leave one lock more.
  bool would_split(const ByteLock& unlocked) const;
  bool holds_any(LockOwner owner) const;
  bool holds_exactly(OpeningId opening, ByteRange range) const;
  // Code::busy while somebody holds `replacement_byte`.
  Status check_open_to_writers() const;

  // What the locks through one opening add up to.
  struct Needs {
    void add(const ByteLock& held);

    Access access = Access::none;    // the lease that QEMU's locks ask for
    bool has_recorded_lock = false;  // one that is not QEMU's
  };
  Needs needs_of(OpeningId opening) const;
  std::map<OpeningId, Needs> needs() const;  // of each opening that has a lock, in one pass

 private:
  void cut_out(LockOwner owner, ByteRange range);
  void tell_watcher() const;

  std::vector<ByteLock> locks_;
  std::function<void()> on_change_;
};

}  // namespace atsfs
