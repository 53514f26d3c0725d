// Reading with no lease, while another host may be writing.
//
// A view is the last checkpoint, and what the writer's journal adds to it. So no read waits for the
// writer. Each answer is checked afterwards, and thrown away if a block may have been reused since
// the view was loaded (P6): if the lease record says so, or if a block came from the journal of a
// writer that has now ended. A truncate counts as a reuse.
#pragma once

#include "image/lease_holder.h"
#include "redo/peer_journal.h"

namespace atsfs {

// A map with no lease behind it, and the lease record as it was before the map was read.
struct View {
  std::shared_ptr<Content> content;
  std::shared_ptr<const LeaseRecord> basis;  // apart, since a waiting read has room for many views
  uint64_t ticket = 0;                       // of its load
  Tenure written_in;                         // by the root page, or by the writer's journal
};

// Reads that were sent within the same call. A load may use them if the stamp has not moved since,
// for it is then as if that load had begun with them.
struct EarlierRound {
  const Look& look;
  uint64_t stamp;
};

class Views {
 public:
  Views(ImageContext& context, FileId id, LeaseHolder& lease_holder);

  // It has all that its writer had acknowledged before this call, whatever our clock has done.
  // Nothing if this host has had a lease meanwhile.
  Task<Result<std::optional<View>>> get();
  // A view with a higher ticket has all that was acknowledged before this call.
  uint64_t last_ticket() const { return tickets_; }
  // If a writer has come or gone, the view may be behind. That is no matter to a read that began
  // before it was loaded.
  enum class Writers { must_be_the_same, may_have_changed };
  Task<Result<bool>> is_still_true(const View& view, Writers writers);
  // Loads a view that has every close on another host (P10). False if a lease came between.
  Task<Result<bool>> refresh(const EarlierRound* earlier = nullptr) { return load(earlier); }
  // It rises as each load begins, and with each change of the lease here.
  uint64_t stamp() const { return tickets_ + lease_holder_.moves(); }

 private:
  // The journal of the writer that had the file when the present view was loaded.
  struct Source {
    PeerJournal journal;
    uint64_t read_since = 0;  // a ticket
    bool has_records = false;
  };

  Task<Result<bool>> load(const EarlierRound* earlier = nullptr);
  Task<Result<bool>> catch_up();

  ImageContext& context_;
  HostSession& session_;
  const FileId id_;
  LeaseHolder& lease_holder_;
  std::shared_ptr<Source> source_;
  // Loads overlap, and each draws a ticket as it begins.
  uint64_t tickets_ = 0, shown_ = 0;
  uint64_t moves_when_shown_ = 0;
  Instant expires_;
  Semaphore loading_;  // one read does it for all
};

}  // namespace atsfs
