// A copy of each write that the array has acknowledged and no flush has covered yet, for sending
// again if the array may have lost its cache. There is one copy: among the SavedWrites, where the
// next process finds it too, or else on the heap.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "device/saved_writes.h"

namespace atsfs {

class UnflushedLog {
 public:
  using Mark = Number<struct UnflushedMarkTag, uint64_t>;

  void save_in(SavedWrites& saved) { saved_ = &saved; }

  // With no `data`, zeros. False if the next process should have had it, and there was no room.
  [[nodiscard]] bool add(Extent extent, Buffers data, bool for_next_process, Label label = {});
  // For a write that may or may not have landed. It is never sent again.
  void note_doubt(Extent extent, Buffers data, Label label);

  // Those that were not `for_next_process` leave newest_content(). Their memory stays until a
  // flush.
  void forget_recovery_writes();

  // `is_complete` if the log has every write that this flush should have covered.
  void note_failed_flush(bool is_complete);
  // One that began after the log was last sent again.
  void note_flush(Mark covered);

  Mark end() const { return first_ + entries_.size(); }

  bool empty() const { return entries_.empty(); }
  uint64_t memory_bytes() const { return memory_bytes_; }
  bool touches(Extent extent) const;
  std::vector<Piece> newest_content() const;  // valid until the log next changes

 private:
  enum class Kind : uint8_t { own, recovery, forgotten };
  struct Entry {
    Piece piece;
    Kind kind = Kind::own;
    std::optional<SavedWrites::Position> saved_until;
    std::unique_ptr<uint8_t[]> heap;
  };
  static uint64_t cost(const Entry& entry);
  bool is_saving() const { return saved_ && saved_->is_saving(); }

  SavedWrites* saved_ = nullptr;
  std::deque<Entry> entries_;
  Mark first_;
  uint64_t memory_bytes_ = 0;
};

}  // namespace atsfs
