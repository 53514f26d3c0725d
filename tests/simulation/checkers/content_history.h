// Every change ever asked of one file, and from that what a read may return (P1, P4, P6, P10).
//
// A byte may come from any change that began before the read ended, unless a later change to it
// is owed to the reader. A change that succeeded is owed:
// - to its own host;
// - to a holder of a lease, synced or not, whatever became of the array's cache (P1, P4);
// - to a handle that is open for writing, once it was synced (P4);
// - to anyone who opens the file after it was published, or reads long enough after that (P10).
#pragma once

#include <deque>
#include <span>
#include <vector>

#include "base/buffers.h"
#include "tests/simulation/checkers/verdict.h"

namespace atsfs::sim {

inline constexpr uint64_t end_of_everything = UINT64_MAX;

struct Edit {
  enum class Kind { write, append, zero, truncate, reserve };

  Kind kind = Kind::write;
  uint64_t first = 0, last = 0;  // the bytes that it sets, without `last`
  uint64_t size = 0;             // it grows the file to this; a truncation also shrinks it
  uint64_t appended_bytes = 0;   // of an append whose place is not known
  uint64_t stamp = 0;            // which data; 0 for zeros
  const Fate* author = nullptr;
  Interval when;
  bool succeeded = false;
  bool refused = false;  // it is known to have changed nothing
  Moment synced, published;

  // Data has the top bit set in every byte, which tells it from zeros and from metadata.
  uint8_t byte_at(uint64_t offset) const;
};

struct Reader {
  const Fate* life = nullptr;
  Interval when;
  Moment opened;
  bool leased = false;
  Duration lag{};             // how far a reader with no lease may be behind
  bool writers_well = false;  // no fault keeps a writer from publishing in time
  bool waits = false;         // a read waits for a writer that is not well; a stat does not
  bool is_open_for_writing = false;
};

class ContentHistory {
 public:
  explicit ContentHistory(std::string name) : name_(std::move(name)) {}

  Edit& begin(Edit edit) { return edits_.emplace_back(edit); }
  // For a new clone: it begins as whatever `taker`, who took its snapshot, could have read.
  void inherit(const ContentHistory& origin, const Reader& taker);
  bool has_own_edits() const { return edits_.size() > inherited_; }
  void note_synced(const Fate& life, Interval sync);
  void note_published(const Fate& life, Interval publish);
  const std::deque<Edit>& edits() const { return edits_; }

  void check_read(const Reader& reader, uint64_t offset, uint64_t asked,
                  std::span<const uint8_t> got) const;
  // A guest can look into the buffer of a read that failed. It was filled with `untouched`.
  void check_failed_read(const Fate& life, uint64_t offset, std::span<const uint8_t> buffer,
                         uint8_t untouched) const;
  void check_hole(const Reader& reader, uint64_t first, uint64_t last) const;
  // The size was somewhere in [at_least, at_most].
  void check_size(const Reader& reader, uint64_t at_least, uint64_t at_most) const;

 private:
  // A stretch of the file that no change begins or ends in.
  struct Stretch {
    uint64_t first, last;
    std::vector<const Edit*> possible;
    const Edit* owed = nullptr;  // one of the latest; with none, it may never have been written
  };

  std::vector<Stretch> stretches(const Reader& reader, uint64_t first, uint64_t last) const;
  std::pair<uint64_t, uint64_t> size_bounds(const Reader& reader) const;
  [[noreturn]] void report(const Reader& reader, const Stretch& stretch, uint64_t offset,
                           std::span<const uint8_t> got) const;

  std::string name_;
  std::deque<Edit> edits_;
  size_t inherited_ = 0;
};

}  // namespace atsfs::sim
