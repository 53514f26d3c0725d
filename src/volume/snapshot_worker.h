// Does the work of a command for snapshots on this host, under the leases that it needs.
//
// A file that this host is writing stays as it is held. Any other is taken for a background turn,
// as by the tidier. A Pass of each is held throughout, so a migration waits for the table's write.
#pragma once

#include "layout/snapshot_request.h"
#include "volume/snapshot_group.h"

namespace atsfs {

class SnapshotWorker {
 public:
  SnapshotWorker(ImageContext& context, Images& images) : context_(context), images_(images) {}

  // Code::busy means only this: some lease was not to be had, and nothing has been done.
  Task<Status> perform(const SnapshotRequest& request, std::span<const Member> members);
  // It holds no Pass while it waits, and nor may its caller. If this host is writing the file, the
  // lease stays here from the call on. Otherwise it is taken, as for a truncate.
  Task<Status> resize(const SnapshotRequest& request);

 private:
  Task<Status> perform_once(const SnapshotRequest& request, std::span<const Member> members);

  ImageContext& context_;
  Images& images_;
};

}  // namespace atsfs
