// A file's last checkpoint, as one who has no lease and reads no journal finds it. That has all of
// every snapshot that was in the table before the view was loaded, and may lack the rest.
//
// Its leaves are loaded late, and so can be of different ages. snapshot_reader.h says when what
// they show is true.
#pragma once

#include "lease/file_records.h"
#include "map/journalled_map.h"

namespace atsfs {

class SnapshotView {
 public:
  // Reads the lease, the root and the index, in that order. Code::stale if the file is deleted.
  static Task<Result<std::shared_ptr<SnapshotView>>> load(ImageContext& context, FileId file);
  SnapshotView(ImageContext& context, FileRecords records, const ChosenPage<RootPage>& root);

  const FileRecords& records() const { return records_; }
  const RootPage& root() const { return map_.root(); }
  const SnapshotTable& table() { return map_.epochs().table(); }

  Task<Result<uint64_t>> size_of_the_origin();  // of a clone

  // `first`, or the next MiB that may have any version, or logical_end.
  LogicalBlock skip_holes(LogicalBlock first) const;
  // Likewise, for one that may have a version which not every viewer sees.
  LogicalBlock skip_unchanged(LogicalBlock first) const {
    return map_.skip_absent_wide_leaves(first);
  }
  // A walk that calls this for each MiB does not keep the thread.
  Task<Result<Versions>> versions(LogicalBlock logical);
  // For a walk by skip_unchanged(), before versions(): if that has to wait for a leaf, the next few
  // come with it. Their failures show when they are needed.
  Task<> read_ahead(LogicalBlock logical);
  // These include a clone's origin. They follow versions(), with no wait between.
  std::vector<PageSource> sources(const Sight& sight, LogicalBlock logical, PageRun pages) {
    return map_.loaded_sources(sight, logical, pages);
  }
  bool shows_a_block(const Sight& sight, LogicalBlock logical) {
    return map_.shows_a_block(sight, logical);
  }

 private:
  Runtime& runtime_;
  const FileRecords records_;
  JournalledMap map_;
  uint64_t work_ = 0;  // since the last yield
};

}  // namespace atsfs
