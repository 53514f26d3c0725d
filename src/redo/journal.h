// The writing side of this host's redo journal. layout/journal.h has the reading side.
//
// Invariants:
// - A change is made in memory and appended here in one step, with no wait between, and only
//   while has_room(). So the journal's order is the order of events.
// - Writes overlap, but count as written in order. What survives a crash is a prefix.
// - A page is sent once with all that it will ever hold, and is overwritten only after the slot
//   on the disk shows a tail beyond it.
// - Nothing may be checkpointed before the records that it reflects are written, and so durable.
#pragma once

#include <deque>

#include "cluster/heartbeat.h"
#include "layout/journal.h"
#include "redo/shared_mark.h"

namespace atsfs {

class Journal {
 public:
  // A point in the history, at a page boundary.
  struct Mark {
    Sequence sequence;
    int64_t used = 0;
  };

  Journal(HostSession& session, Heartbeat& heartbeat);
  Task<Status> start(Sequence first);

  // Room for one step of up to records_per_page records.
  bool has_room() const;
  // Returns the sequence to wait for. Records appended together share a write.
  // With no haste it goes with the next record, or when written() or mark() asks for it.
  enum class Haste { at_once, none };
  Sequence append(const JournalRecord& record, Haste haste = Haste::at_once);
  // The unwritten record `refused` is undone by the later record `undoing`. Its page is not sent
  // again until all up to that one have landed, so that no reader finds it alone.
  void hold_back(Sequence refused, Sequence undoing);
  // After that. False if no reader and no replay can ever find `refused` without `undoing`.
  Task<bool> may_be_found_alone(Sequence refused, Sequence undoing);

  bool is_written(Sequence end) const { return end <= written_end_; }
  // Whether a replay could still meet a record before `end`.
  bool may_be_replayed(Sequence end) const { return heartbeat_.announced().journal_tail < end; }
  SharedMark& written_mark() { return written_mark_; }  // for any thread
  // Fails if the array refuses a write of the journal that was sent after this call. The records
  // stay queued, so they may yet land.
  Task<Status> written(Sequence end);
  // Waits for every record so far, and makes durable what failed changes have left.
  Task<Status> flush(Lane lane);
  // As flush(), but a full array may refuse the records from `needed` on.
  Task<Status> flush_at_least(Sequence needed, Lane lane);

  // The checkpointer's side: take a mark, checkpoint everything, and then advance to it.
  Task<Status> wait_until_checkpoint_due(Duration period);
  Mark mark();
  Task<Status> advance_tail(Mark mark);
  bool is_checkpointed() const { return heartbeat_.bulletin().journal_tail == end(); }
  void note_failed_checkpoint() { checkpoint_failed_at_ = heartbeat_.healthy_time(); }
  bool are_checkpoints_failing() const { return checkpoint_failed_at_.has_value(); }
  // For a writer that is out of room, here or in memory. Code::not_ready once a checkpoint has
  // failed after the deadline: one that waits for the array has no deadline (P8).
  Task<Status> wait_for_checkpoint(Duration deadline);

  // The filler's side: see ring_filler.h. No page from `first` on is sent until let_go().
  Sequence first_unsent() const { return sent_end_; }
  void keep_off(Sequence first);
  void let_go();

  uint64_t used_pages() const { return end() - heartbeat_.announced().journal_tail; }
  uint64_t writes() const { return writes_; }

 private:
  struct Unwritten {
    JournalPage page;
    bool done = false;
    Sequence held_until;  // see hold_back()
    uint32_t being_sent = 0;
  };

  struct Batch {
    Sequence first;
    Bytes bytes;
    bool has_a_written_copy = false;
    std::array<bool, 2> is_failing{};  // by copy
  };

  using Attempt = Number<struct JournalAttemptTag, uint64_t>;
  struct Refusal {
    Attempt attempt;
    Error error;
  };

  bool is_refused_since(Attempt arrival) const;
  Sequence end() const { return written_end_ + unwritten_.size(); }
  bool is_under_pressure() const;
  void hurry();
  bool may_send_a_batch() const;
  bool is_held_back(Sequence first, uint32_t count) const;
  Unwritten& unwritten(Sequence page) { return unwritten_[page - written_end_]; }
  void encode_page(Sequence page, std::span<uint8_t> into);
  Task<> send_batches();
  void send_soon();
  void send_what_is_due();
  std::shared_ptr<Batch> make_batch(Sequence first, uint32_t count);
  void send_batch(Sequence first, uint32_t count);
  Task<> send_copy(std::shared_ptr<Batch> batch, int copy);
  void note_written(Sequence first, uint32_t count);
  Task<Status> write_copy(Batch& batch, int copy);
  Task<Status> do_without_copy(const Batch& batch, int copy);

  HostSession& session_;
  Heartbeat& heartbeat_;
  std::deque<Unwritten> unwritten_;  // from written_end_ on
  // These two only save a first write from the heap.
  std::shared_ptr<Batch> spare_batch_;
  std::vector<JournalRecord> spare_records_;
  Sequence written_end_, sent_end_;
  std::optional<Sequence> kept_off_;
  SharedMark written_mark_;
  bool is_sending_ = false, last_is_open_ = false, checkpoint_wanted_ = false;
  bool last_can_wait_ = false;                    // none of its records is in haste
  std::optional<Duration> checkpoint_failed_at_;  // in healthy time, unless one has worked since
  uint32_t batches_in_flight_ = 0;
  uint32_t copies_in_flight_ = 0, copies_held_back_ = 0;  // the second are among the first
  Attempt last_attempt_;
  std::optional<Refusal> refusal_;
  uint64_t writes_ = 0;
  Signal sendable_, progress_, checkpoint_due_, checkpointed_, attempt_ended_;
};

}  // namespace atsfs
