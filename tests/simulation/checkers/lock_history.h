// Who held which of one file's locks, as far as clients can tell, and what that promises:
//
//   exclusion    no two owners hold conflicting locks, until the host of one has been recovered
//   lock data    a holder reads what the last holder wrote, on whichever host
//   lock release nobody is refused but for a lock that somebody may hold or wait for
//
// It knows a few bytes, one by one, and nothing of ranges or records.
#pragma once

#include <bitset>
#include <list>

#include "tests/simulation/checkers/content_history.h"

namespace atsfs::sim {

using LockBytes = std::bitset<8>;

struct LockRequest {
  LockBytes bytes;
  bool exclusive = false;
};

class LockHistory {
 public:
  struct Owner {
    const Fate* life = nullptr;
    // From the return of the request that got them to the start of the one that may end them.
    LockBytes held, held_exclusively;
    std::array<Moment, LockBytes().size()> since;
  };
  // From the start of a request until nothing of it can be left.
  struct Interest {
    const Owner* owner = nullptr;
    LockRequest request;
    Interval when;
  };

  explicit LockHistory(std::string name) : name_(std::move(name)) {}

  Owner& add_owner(const Fate& life) { return owners_.emplace_back(&life); }
  // The interest is the caller's to end, if the request is refused and leaves nothing.
  Interest& begin_lock(Owner& owner, LockRequest request, Moment now);
  void check_granted(Owner& owner, LockRequest request, Moment now);
  void check_refused(const Owner& owner, LockRequest request, Interval when) const;
  // The owner was told that no other host stands in the way.
  void check_free(const Owner& owner, LockRequest request, Interval when) const;
  void begin_unlock(Owner& owner, LockBytes bytes);
  // An unlock of everything has succeeded.
  void note_all_unlocked(const Owner& owner, Moment now);

  // A cell is written whole, and only under an exclusive lock. `got` was read under a lock of it.
  void check_cell(const Owner& reader, const ContentHistory& content, uint64_t offset,
                  std::span<const uint8_t> got) const;
  void check_size(const Owner& reader, const ContentHistory& content, uint64_t offset,
                  uint64_t size) const;

 private:
  const Edit* last_firm_write(const ContentHistory& content, uint64_t offset) const;

  std::string name_;
  std::list<Owner> owners_;
  std::list<Interest> interests_;
};

}  // namespace atsfs::sim
