// The open promises in a writer's journal, for a reader on another host.
//
// It returns the very bytes that it has compared: a write that fails may leave them only for a
// moment. Pages that differ were never answered, unless their `own` has come since.
#pragma once

#include "layout/promises.h"
#include "redo/peer_journal.h"

namespace atsfs {

class PeerPromises {
 public:
  // `journal` has just given these records.
  void add(std::span<const JournalRecord> records, const PeerJournal& journal);
  bool has_any_at(LogicalBlock logical, PageRun pages) const;

  // Runs `read_by_the_map`, which reads the same bytes of one MiB, and then lays over them the
  // promised pages that have landed.
  Task<Status> read(HostSession& session, uint64_t offset, Buffers into,
                    Task<Status> read_by_the_map);
  // A read could not tell what became of a promise. Its answer is void, and so is this view.
  bool is_outdated() const { return is_outdated_; }

 private:
  // Empty if the pages are not the file's.
  Task<Result<Bytes>> fetch(HostSession& session, JournalRecord promise, PeerJournal journal);

  std::vector<JournalRecord> open_;
  std::optional<PeerJournal> journal_;  // where it has been read to
  bool is_outdated_ = false;
};

}  // namespace atsfs
