// Carries a command for snapshots, or a resize, to the host that is writing one of its files, and
// the answer back, through an extended attribute of that file. spec/snapshot_request.pml models it.
//
// Invariants:
// - A request is for one tenure of one incarnation. That host holds a Pass from before it takes the
//   request until its work has ended. So once the lease has moved, nothing of the work is running.
// - The asker alone decides what happens next. No later holder goes on with a request.
// - Anybody may remove a request. Its asker then does not know whether the work was done.
// - The work is done once for each time that it is asked. Only its answer is repeated.
#pragma once

#include <map>
#include <set>

#include "volume/snapshot_worker.h"

namespace atsfs {

class SnapshotMail {
 public:
  SnapshotMail(ImageContext& context, Images& images, Directories& directories,
               SnapshotWorker& worker);
  void start();

  struct Reply {
    Status status;                // Code::busy: look for the holder again
    bool is_in_doubt = false;     // the work may have been done, in part or in whole
    bool may_be_running = false;  // even now
  };
  // The request names its holder, and has that host's file first.
  Task<Reply> ask(SnapshotRequest request, Duration deadline);

 private:
  using Letter = std::optional<SnapshotRequest>;

  Task<Result<Letter>> read(FileId file);
  // `change` is given what the attribute holds, and says whether it has changed that. It can
  // find the record's version in `version`.
  Task<Status> edit(FileId file, std::function<bool(Letter&)> change, uint64_t* version = nullptr);
  Task<Result<bool>> is_still_the_holder(const SnapshotRequest& request);
  Task<Status> post(const SnapshotRequest& request, Duration deadline, bool& may_have_gone);
  Task<Status> await_answer(const SnapshotRequest& request, Duration deadline);
  Task<Status> pause(const SnapshotRequest& request, Duration deadline);

  Task<> heed_notices();
  Task<> serve(std::shared_ptr<Image> image);
  Task<Result<bool>> serve_one(Image& image);
  Task<Status> work_on(const SnapshotRequest& request);
  Task<Status> answer(const SnapshotRequest& request, Status outcome);

  ImageContext& context_;
  HostSession& session_;
  Images& images_;
  Directories& directories_;
  SnapshotWorker& worker_;
  std::set<FileId> being_served_;
  std::map<FileId, Status> unanswered_;  // the outcome of the request that is taken there
};

}  // namespace atsfs
