// One file's records in the journal of a host that may still be running. With the file's map on the
// disk, they are everything that that host has acknowledged.
//
// A record may not be durable. Its block is the file's only until the writer has ended.
#pragma once

#include "cluster/registry.h"
#include "layout/file.h"
#include "layout/journal.h"
#include "layout/pages.h"

namespace atsfs {

class PeerJournal {
 public:
  using Records = std::vector<JournalRecord>;

  // Of the writer that `lease` names. It is empty if that is this host, or only tidies.
  PeerJournal(HostSession& session, Registry& registry, FileIndex file, const LeaseRecord& lease);

  // The records from next() to the journal's end. Nothing if the map on the disk has overtaken
  // next(), as it has at the first call: that map must be read again, and then this goes on from
  // it.
  Task<Result<std::optional<Records>>> read_on();
  Sequence next() const { return next_; }
  // Else the map on the disk had everything at the last read_on(), and no more will come.
  bool is_open() const { return bool(writer_); }
  // The map on the disk has all that was acknowledged before the first read_on().
  bool is_overtaken() const { return !is_open() || (lap_end_ && next_ >= *lap_end_); }
  bool is_last_resize_in(const RootPage& root) const {
    return root.applied_tenure == tenure_ && last_resize_ < root.applied_sequence;
  }

 private:
  struct Scanned {
    Records records;
    Sequence gap, last_resize;
    bool is_gap_in_one_copy = false;  // the other could not be read
  };

  Task<Result<Scanned>> scan() const;

  HostSession& session_;
  Registry& registry_;
  const FileIndex file_;
  const Tenure tenure_;
  Incarnation writer_;
  Sequence next_, last_resize_;
  std::optional<Sequence> lap_end_;  // a journal's length beyond the first tail that was seen
};

// Reads its slot, on a lane that heartbeats do not use: any user can cause this. The answer may be
// late there, or not durable, so the registry never hears of it. A tail or an end that it shows
// still means that the maps on the disk have those records.
Task<Result<Peer>> glance_at(HostSession& session, Registry& registry, Incarnation writer);

}  // namespace atsfs
