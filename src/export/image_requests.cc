// The guest's requests to an ImageDisk.
#include <spdlog/spdlog.h>

#include "export/image_disk.h"
#include "export/raw_note.h"

namespace atsfs::vhost {

Status ImageDisk::admit() const {
  if (record_.fails_requests()) return fail(Code::io, "{}", record_.refusal);
  ATSFS_ASSERT(hold_ && record_.is_holding());
  return ok();
}

Handle* ImageDisk::handle() {
  const bool is_served = hold_ && record_.state == DiskState::serving;
  return is_served ? &hold_->handle() : nullptr;
}

// It is made once, unless the export holds requests across a fence.
Task<Status> ImageDisk::serve(GuestRequest& request) {
  const Operation operation = request.operation;
  const uint64_t asked = request.bytes;
  const bool is_change = operation == Operation::write || operation == Operation::discard;
  for (;;) {
    while (record_.is_dead() && holds_requests()) co_await hold_may_end_.wait();
    if (catching_up_.running() > 0) co_await catching_up_.wait_until_fewer_than(1);
    CO_TRY(admit());
    if (request.writes_a_containers_header()) {
      const Status noted = co_await note_that_it_is_raw(host_.volume(), record_.options.file);
      if (!noted)
        spdlog::warn("{}: its next export needs --raw: {}", name(), noted.error().message);
      if (record_.is_dead() && holds_requests()) continue;
      CO_TRY(admit());
    }
    // No worker has a shortcut for a new connection's first change.
    if (is_change && record_.last_writing_connection != record_.connections) {
      record_.last_writing_connection = record_.connections;
      save();
    }
    const uint64_t covered = changes_;
    Status status = co_await request.apply_to(hold_->handle());
    if (request.bytes < asked) status = fail(Code::io, "the image has shrunk under the guest");
    if (is_change) ++changes_;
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

}  // namespace atsfs::vhost
