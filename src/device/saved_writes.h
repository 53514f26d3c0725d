// A queue of writes in LastingMemory, oldest first, which the next process can read.
//
// Invariants:
// - An entry is whole before the queue's end passes it, and its room is reused only after the
//   queue's start has. So a kill leaves the queue as it was before a call, or as it is after.
// - read() returns every entry as it was added, or fails.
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

class SavedWrites {
 public:
  using Position = Number<struct SavedPositionTag, uint64_t>;  // counts bytes, and never wraps

  static constexpr uint64_t bytes_left_to_owner = 3584;  // at the start of the memory

  explicit SavedWrites(LastingMemory& memory);

  // The pieces point into the memory.
  Result<std::vector<Piece>> read() const;
  // Whatever the memory holds. This comes before the first add().
  void clear();

  // With no `data`, zeros. Nothing is returned if there is no room.
  std::optional<Piece> add(Extent extent, Buffers data, Label label = {}, bool is_in_doubt = false);
  Position end() const { return ends_.end; }
  void forget_before(Position position);

 private:
  struct Ends {
    Position first, end;
  };
  struct Header;

  uint8_t* at(Position position) const { return &ring_[position.value % ring_.size()]; }
  Position next_lap(Position position) const;
  bool back(Position position, uint64_t bytes) const;
  void put_header(Position position, Header header);

  LastingMemory& memory_;
  Lasting<Ends> lasting_ends_;
  std::span<uint8_t> ring_;
  Ends ends_;
};

}  // namespace atsfs
