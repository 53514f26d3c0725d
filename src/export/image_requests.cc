// The guest's requests to an ImageDisk.
#include "base/hooks.h"
#include "export/image_disk.h"

namespace atsfs::vhost {

Result<Instant> ImageDisk::admit() const {
  if (!record_.refusal.empty()) return fail(Code::io, "{}", record_.refusal);
  ATSFS_ASSERT(hold_ && record_.is_holding());
  return host_.loop().now();
}

Status ImageDisk::account(Operation operation, uint64_t bytes, Instant started, Status status) {
  meter_->record(operation, bytes, host_.loop().now() - started, status.has_value());
  if (operation == Operation::write || operation == Operation::discard) ++changes_;
  // A failed flush must stay failed, in the next daemon too.
  if (!status && (operation == Operation::sync || status.error().code == Code::fenced)) {
    die(status.error());
  }
  return status;
}

// `request(handle)` is made once, unless the export holds requests across a fence.
template <typename T, typename Request>
Task<Status> ImageDisk::serve(Operation operation, uint64_t bytes, Request request) {
  for (;;) {
    while (record_.is_dead() && holds_requests()) co_await hold_may_end_.wait();
    CO_ASSIGN(const Instant started, admit());
    const uint64_t covered = changes_;
    Result<T> result = co_await request(hold_->handle());
    if constexpr (!std::is_void_v<T>) {
      if (result && *result < bytes)
        result = fail(Code::io, "the image has shrunk under the guest");
    }
    if (result && operation == Operation::sync) {
      flushed_changes_ = std::max(flushed_changes_, covered);
    }
    Status status = account(operation, bytes, started, result ? ok() : fail(result.error()));
    if (!failed_with(status, Code::fenced) || !holds_requests()) co_return status;
  }
}

std::shared_ptr<Bypass> ImageDisk::bypass() {
  const bool is_serving = hold_ && record_.is_holding() && record_.refusal.empty();
  std::shared_ptr<Shortcut> shortcut = is_serving ? hold_->handle().shortcut() : nullptr;
  if (!shortcut) return bypass_ = nullptr;
  if (!bypass_ || bypass_->shortcut() != shortcut) {
    bypass_ = std::make_shared<ImageBypass>(std::move(shortcut), host_.workers(), *meter_);
  }
  return bypass_;
}

void ImageDisk::set_thread(ThreadId thread) {
  if (hold_) hold_->handle().set_thread(thread);
}

Task<Status> ImageDisk::read(uint64_t offset, Buffers into) {
  return serve<uint64_t>(Operation::read, total_bytes(into),
                         [=](Handle& image) { return image.read(offset, into); });
}

Task<Status> ImageDisk::write(uint64_t offset, Buffers from) {
  return serve<void>(Operation::write, total_bytes(from),
                     [=](Handle& image) { return image.write(offset, from); });
}

Task<Status> ImageDisk::zero(uint64_t offset, uint64_t length, ZeroMode mode) {
  return serve<void>(Operation::discard, length, [=](Handle& image) {
    return image.zero(offset, length, mode, /*keep_size=*/true);
  });
}

Task<Status> ImageDisk::sync() {
  return serve<void>(Operation::sync, 0, [](Handle& image) { return image.sync(); });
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
