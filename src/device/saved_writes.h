// A queue of writes in LastingMemory, oldest first, which the next process can read.
//
// Invariants:
// - An entry is whole before the queue's end passes it, and its room is reused only after the
//   queue's start has. So a kill leaves the queue as it was before a call, or as it is after.
// - read() returns every entry as it was added, or fails.
// - A failed flush is in the ResendPolicy before anybody is told of it.
#pragma once

#include <vector>

#include "device/device.h"
#include "device/lasting_memory.h"

namespace atsfs {

struct Piece {
  Extent extent;
  const uint8_t* data = nullptr;  // none for zeros
  Label label;
  bool is_in_doubt = false;  // it failed, but may have landed
};

// The newest content of every sector. The pieces do not overlap, so they can be sent in any order,
// and no reader or crash in the middle meets an older write over a newer one. Those in doubt are
// left out.
std::vector<Piece> newest_content(std::span<const Piece> oldest_first);

// What it takes to be sure that every write which was acknowledged is on the LUN, if no flush says
// so.
enum class ResendPolicy : uint64_t {
  compare,  // the saved writes with the LUN, or else send them again
  resend,   // a flush has failed, so a read may show what the array will never write out
  none,     // and some of the writes that it should have covered were not saved
};

class SavedWrites {
 public:
  using Position = Number<struct SavedPositionTag, uint64_t>;  // counts bytes, and never wraps

  static constexpr uint64_t bytes_left_to_owner = 3584;  // at the start of the memory

  explicit SavedWrites(LastingMemory& memory);

  // The pieces point into the memory.
  Result<std::vector<Piece>> read() const;
  // Whatever the memory holds. This comes before the first add().
  void clear();
  // From here on the queue is this process's. Until then it is its predecessor's.
  void begin_saving() { is_saving_ = true; }
  bool is_saving() const { return is_saving_; }

  ResendPolicy resend_policy() const;
  void set_resend_policy(ResendPolicy resend_policy);

  // With no `data`, zeros. Nothing is returned if there is no room.
  std::optional<Piece> add(Extent extent, Buffers data, Label label = {}, bool is_in_doubt = false);
  Position end() const { return ends_.end; }
  void forget_before(Position position);

 private:
  struct Ends {
    Position first, end;
  };
  struct Header;

  void store_ends();
  std::atomic_ref<uint64_t> resend_policy_word() const;
  uint8_t* at(Position position) const { return &ring_[position.value % ring_.size()]; }
  Position next_lap(Position position) const;
  bool back(Position position, uint64_t bytes) const;
  void put_header(Position position, Header header);

  LastingMemory& memory_;
  Lasting<Ends> lasting_ends_;
  std::span<uint8_t> ring_;
  Ends ends_;
  bool is_saving_ = false;
};

}  // namespace atsfs
