// Reads one snapshot, on any host, with no lease. It waits for no writer and no takeover.
//
// Each answer is worked out from a SnapshotView, and then shown to be true in one of two ways.
// - The lease has the tenure and the reuse_count that it had before the view was loaded. Both a
//   deletion and the collector move one of them before any block of the snapshot can change.
// - Or a view that was loaded after the answer still has the snapshot, and the same versions
//   wherever the answer looked. A version that a snapshot sees only grows, and then goes for good.
//   So those were the checkpoint's versions all the while, and none is freed before a checkpoint
//   shows that nobody reads from it. One can come back by way of a pack, so the root's count of
//   packings must not have risen either.
//
// So an answer starts again only if the collector has changed one of its own MiB, which happens
// only so often. See journal/backups.md.
#pragma once

#include "image/changed_extents.h"
#include "image/snapshot_id.h"
#include "image/snapshot_view.h"
#include "map/block_io.h"

namespace atsfs {

// Every call fails with Code::stale once the snapshot or its image has been deleted. Calls may run
// in parallel. It must not outlive its Volume.
class SnapshotReader {
 public:
  // The snapshot must have been seen in its table before.
  SnapshotReader(ImageContext& context, SnapshotId id);

  // As of now.
  Task<Result<Attributes>> attributes();
  // It is short only at the end.
  Task<Result<uint64_t>> read(uint64_t offset, Buffers into);
  Task<Result<uint64_t>> seek(uint64_t offset, bool for_data);
  // What must be written over `base`, once that has this snapshot's size, to make it this one. With
  // no base that is all the data. A base of another file must be this clone's origin. `offset` is
  // 0, or the end of the last part.
  Task<Result<Changes>> changes(std::optional<SnapshotId> base, uint64_t offset);
  // Whether the image differs from it. The caller must have kept writers out, and all that they
  // wrote must have been published.
  Task<Result<bool>> has_image_changed();

 private:
  class Look;
  // A lease record, from a read that began after `began` other events.
  struct Check {
    uint64_t began = 0;
    FileRecords records;
  };

  template <typename T, typename Ask>
  Task<Result<T>> answer(Ask ask, std::optional<SnapshotId> other = std::nullopt);
  // These two go by commands that were sent after `moment`, and callers share those.
  Task<Result<std::shared_ptr<SnapshotView>>> view_after(uint64_t moment);
  Task<Result<bool>> is_unmoved(const SnapshotView& view, uint64_t moment);

  Task<Result<uint64_t>> read_in(Look& look, uint64_t offset, Buffers into);
  Task<Status> read_piece(Look& look, uint64_t offset, Buffers into);

  ImageContext& context_;
  const SnapshotId id_;
  BlockIo io_;
  uint64_t events_ = 0;
  std::shared_ptr<SnapshotView> view_;
  uint64_t view_began_ = 0;
  Check check_;
  Semaphore loading_, checking_;
};

// While nobody writes it, the image is as good as a snapshot.
inline SnapshotId image_at_rest(FileId file) { return {file, last_epoch}; }

// As stat(2) shows a snapshot: with its image's owner and mode.
Attributes attributes_of(const SnapshotView& view, const SnapshotRow& row);

}  // namespace atsfs
