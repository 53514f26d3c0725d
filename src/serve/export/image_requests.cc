// The guest's requests to an ImageDisk, and its cache mode.
#include "serve/export/image_disk.h"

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

Task<Status> ImageDisk::read(uint64_t offset, Buffers into) {
  CO_ASSIGN(Instant started, admit());
  uint64_t wanted = total_bytes(into);
  Result<uint64_t> bytes = co_await hold_->handle().read(offset, into);
  if (bytes && *bytes < wanted) bytes = fail(Code::io, "the image has shrunk under the guest");
  co_return account(Operation::read, wanted, started, bytes ? ok() : fail(bytes.error()));
}

Task<Status> ImageDisk::write(uint64_t offset, Buffers from) {
  CO_ASSIGN(Instant started, admit());
  Status status = co_await hold_->handle().write(offset, from);
  co_return account(Operation::write, total_bytes(from), started, std::move(status));
}

Task<Status> ImageDisk::zero(uint64_t offset, uint64_t length, ZeroMode mode) {
  CO_ASSIGN(Instant started, admit());
  Status status = co_await hold_->handle().zero(offset, length, mode, /*keep_size=*/true);
  co_return account(Operation::discard, length, started, std::move(status));
}

Task<Status> ImageDisk::sync() {
  CO_ASSIGN(Instant started, admit());
  uint64_t covered = changes_;
  Status status = co_await hold_->handle().sync();
  if (status) flushed_changes_ = std::max(flushed_changes_, covered);
  co_return account(Operation::sync, 0, started, std::move(status));
}

Task<Status> ImageDisk::set_write_through(bool on) {
  write_through_ = on;
  if (is_read_only() || !record_.refusal.empty()) co_return ok();
  if (!on && !record_.is_holding()) co_return ok();  // the note may be another guest's
  if (on && record_.is_holding()) CO_TRY(co_await sync());
  std::shared_ptr<Volume> volume = host_.volume();
  co_return co_await write_note(*volume, record_.options.file, write_through_note, on ? "1" : "");
}

}  // namespace atsfs::vhost
