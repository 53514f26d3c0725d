// Lets a restarted daemon learn whether its predecessor made a change that commits with one
// compare-and-write. The note lies in memory that outlives the process, and is written before the
// command is sent and after it has won. In between, the record's receipts show if it has.
#pragma once

#include "base/store_in_order.h"
#include "layout/receipts.h"

namespace atsfs {

struct CommitNote {
  enum class State : uint32_t { unsent, sent, won };
  struct Attempt {
    FileId file;
    uint64_t xattr_sector = 0;  // the record, unless that is the file's inode
    Receipt receipt;
  };

  State state = State::unsent;
  Attempt attempt;
};

// `note` may be null.
inline void note_attempt(CommitNote* note, const CommitNote::Attempt& attempt) {
  if (!note) return;
  store_in_order(note->state, CommitNote::State::unsent);
  note->attempt = attempt;
  store_in_order(note->state, CommitNote::State::sent);
}

inline void note_win(CommitNote* note) {
  if (note) store_in_order(note->state, CommitNote::State::won);
}

}  // namespace atsfs
