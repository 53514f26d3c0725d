// A file's map on a running host, during one tenure of its lease (or none, for a reader).
//
// Invariants:
// - A step is prepare_step() and then commit(), with no wait between. It changes the journal, the
//   map and the block's region together, so the journal's order is the order of events.
// - Pages reach the disk only after the records that they reflect are durable.
#pragma once

#include <deque>

#include "map/context.h"
#include "map/location.h"
#include "map/unpublished.h"

namespace atsfs {

class JournalledMap : public BlockMap, public std::enable_shared_from_this<JournalledMap> {
 public:
  JournalledMap(ImageContext& context, const ChosenPage<RootPage>& root, Tenure tenure);

  Tenure tenure() const { return tenure_; }
  // Empty unless this is a view.
  Unpublished& unpublished() { return unpublished_; }

  // Where a read or a write of `logical` goes, in a file that must be at least `end` bytes long.
  // It never waits, and takes the lock only on a worker.
  Location locate(ThreadId thread, Intent intent, LogicalBlock logical, uint64_t end = 0);

  // Loads the page for a request that is waiting.
  Task<Status> fetch(LogicalBlock logical);
  // A writer that has missed a page once would miss again, and pay a round trip in a first write.
  void read_ahead_after_a_miss() { is_written_to_ = true; }

  bool can_step(LogicalBlock logical) const { return has_room() && is_loaded(logical); }
  // Returns with the page loaded and room for a step, both until the next wait.
  Task<Status> prepare_step(LogicalBlock logical = {});
  void commit(JournalRecord record, HeldRegion* region = nullptr);
  Sequence last_record() const { return last_record_; }
  // Returns once every record of this file so far is on the device.
  Task<Status> written() { return context_.journal.written(last_record_); }

  // The maps share their flushes. Only one caller at a time may pass more than one.
  static Task<Status> checkpoint(std::vector<std::shared_ptr<JournalledMap>> maps, Lane lane);
  // Between a tenure's last checkpoint and its end, for a replay that finds the lease destroyed.
  Task<Status> record_release();
  // The tenure is over.
  void retire() { retired_ = true; }

 private:
  struct Unsettled {
    Sequence until;
    LogicalBlock first, end;
  };

  void note_unsettled(const JournalRecord& record);
  bool is_settled(LogicalBlock logical) const;  // no unwritten record is about it
  bool has_room() const;
  Task<> read_ahead(std::shared_ptr<JournalledMap> self);

  ImageContext& context_;
  const Tenure tenure_;
  Unpublished unpublished_;
  Sequence last_record_, release_record_;
  std::deque<Unsettled> unsettled_;  // oldest first, under the lock
  bool is_written_to_ = false, read_ahead_begun_ = false, retired_ = false;
  Semaphore checkpointing_;
};

}  // namespace atsfs
