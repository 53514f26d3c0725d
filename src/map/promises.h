// This host's promises, from when each is made until the record that closes it has been written.
// layout/promises.h says what one is, and journal/early-answer.md has the table of its states.
//
// Invariants:
// - Nothing is sent to promised pages but the promised bytes, until their `own` is written.
// - A write is answered on its promise only if the tail cannot pass that before its `own`.
// - A replay never finds more than `max_open_bytes` of them open.
#pragma once

#include <deque>

#include "layout/promises.h"
#include "redo/journal.h"

namespace atsfs {

class Promises {
 public:
  static constexpr uint64_t max_open_bytes = 2 * MiB;

  Promises(HostSession& session, Journal& journal) : session_(session), journal_(journal) {}

  // If so, they count as open until note_closed(), and until that record is written.
  bool try_to_open(uint64_t bytes);
  // For the next record, which saves two commands. Not if changes have lately had to wait for one,
  // as those of a database's log do.
  bool lets_an_own_wait() const { return owns_to_hurry_ == 0 && open_bytes_ <= max_open_bytes / 2; }
  void note_closed(const JournalRecord& closing, Sequence until);
  // How far the journal has yet to be written, before these pages may be changed.
  std::optional<Sequence> holding_up(Block block, PageRun pages);
  Task<Status> outwait(Block block, PageRun pages);

  // The checkpointer has taken the mark to which it will move the tail.
  void note_next_tail(Sequence tail) { next_tail_ = tail; }
  bool may_be_passed(Sequence promised_by) const { return promised_by <= next_tail_; }

 private:
  struct Closed {
    Sequence until;
    JournalRecord by;
  };

  void forget_the_written();

  HostSession& session_;
  Journal& journal_;
  std::deque<Closed> closed_;  // oldest first
  uint64_t open_bytes_ = 0;
  uint32_t owns_to_hurry_ = 0;
  Sequence next_tail_;
};

}  // namespace atsfs
