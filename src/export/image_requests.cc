// The guest's requests to an ImageDisk.
#include "base/hooks.h"
#include "export/image_disk.h"

namespace atsfs::vhost {

Status ImageDisk::admit() const {
  if (record_.fails_requests()) return fail(Code::io, "{}", record_.refusal);
  ATSFS_ASSERT(hold_ && record_.is_holding());
  return ok();
}

Handle* ImageDisk::handle() {
  return hold_ && record_.state == DiskState::serving ? &hold_->handle() : nullptr;
}

// It is made once, unless the export holds requests across a fence.
Task<Status> ImageDisk::serve(GuestRequest& request) {
  const Operation operation = request.operation;
  const uint64_t asked = request.bytes;
  for (;;) {
    while (record_.is_dead() && holds_requests()) co_await hold_may_end_.wait();
    CO_TRY(admit());
    const uint64_t covered = changes_;
    Status status = co_await request.apply_to(hold_->handle());
    if (request.bytes < asked) status = fail(Code::io, "the image has shrunk under the guest");
    if (operation == Operation::write || operation == Operation::discard) ++changes_;
    if (operation == Operation::sync && status)
      flushed_changes_ = std::max(flushed_changes_, covered);
    // A failed flush must stay failed, in the next daemon too.
    const bool is_fenced = failed_with(status, Code::fenced);
    if (is_fenced || (operation == Operation::sync && !status)) die(status.error());
    if (!is_fenced || !holds_requests()) co_return status;
  }
}

Task<Status> ImageDisk::sync() {
  GuestRequest request{.operation = Operation::sync};
  co_return co_await serve(request);
}

// While no cache is known none is flushed, and one may have been switched on unnoticed. So it takes
// a real flush, begun after every unsynced answer, to say that all are flushed.
Task<Status> ImageDisk::sync_before_answer() {
  const uint64_t covered = unsynced_answers_;
  const auto has_cache = [&] { return hold_ && hold_->volume().has_volatile_cache(); };
  const bool had_cache = has_cache();
  CO_TRY(co_await sync());
  const bool are_flushed = had_cache && has_cache() && covered == unsynced_answers_;
  if (std::exchange(record_.answers_are_flushed, are_flushed) != are_flushed) save();
  co_return ok();
}

void ImageDisk::note_unsynced_answer() {
  if (!guard("unsynced_answer_is_recorded")) return;
  ++unsynced_answers_;
  if (std::exchange(record_.answers_are_flushed, false)) save();
}

}  // namespace atsfs::vhost
