#include "map/draft.h"

#include "map/snapshots.h"

namespace atsfs {

Task<Status> Draft::begin(std::function<Status()> is_alone) {
  CO_ASSIGN(Semaphore::Permit turn, co_await take_turn_at(file_));
  turn_.emplace(std::move(turn));
  CO_TRY(check_room_for_a_snapshot(file_, row_.name));
  if (epochs().current() + 1 >= last_epoch)
    co_return fail(Code::too_large, "this file has had too many snapshots; copy it to a new file");
  CO_TRY(co_await file_.get_ready_for_a_cut());
  CO_TRY(co_await file_.map()->add_table());
  file_.map()->amend_root().collection_due = true;  // a collector would only wait for our turn
  CO_TRY(co_await file_.publish());

  SnapshotTable next = epochs().table();
  row_.epoch = epochs().current() + 1;
  next.epoch = row_.epoch + 1;
  next.branches.push_back({next.epoch, epochs().current()});
  if (const Status written = co_await epochs().write(std::move(next)); !written) {
    (void)co_await restore_table(*file_.map());
    co_return written;
  }
  CO_TRY(is_alone());
  epochs().set_draft(row_.epoch);
  file_.map()->note_collection_due();
  co_await file_.outwait_earlier_requests();
  co_return co_await file_.publish();  // this host's readers go by the checkpoint now
}

Task<Status> Draft::write(uint64_t offset, Bytes data) {
  const iovec from = as_iovec(data);
  co_return co_await file_.write(offset, {&from, 1});
}

Task<Status> Draft::zero(uint64_t begin, uint64_t end) {
  end = std::min(end, file_.size());
  if (begin >= end) co_return ok();
  co_return co_await file_.zero(begin, end - begin, ZeroMode::punch, true);
}

// As in a rollback, the file grows before the table is written, and shrinks afterwards.
Task<Status> Draft::commit() {
  const uint64_t size_before = file_.size();
  CO_TRY(co_await zero(row_.size, size_before));
  CO_TRY(co_await file_.publish());
  Status status;
  if (row_.size > size_before) status = co_await file_.grow_by_command(row_.size);
  if (status) status = co_await write_table();
  close();
  if (!epochs().is_settled()) {
    co_return fail(status.error().code, "{}. The stream may have been received",
                   status.error().message);
  }
  const Status shrunk = co_await shrink_by_command(file_, status ? row_.size : size_before);
  if (!status || shrunk || row_.size >= size_before) co_return status;
  co_return fail(
      shrunk.error().code == Code::fenced ? Code::fenced : Code::io,
      "{}. '{}' was received, but the image may not have shrunk to it. A rollback does that",
      shrunk.error().message, row_.name);
}

Task<Status> Draft::write_table() {
  CO_TRY(co_await file_.publish());
  row_.time = file_.runtime().wall_time();
  row_.members = 1;
  SnapshotTable next = epochs().table();
  next.branches.pop_back();
  next.snapshots.push_back(row_);
  const Status written = co_await epochs().write(std::move(next));
  if (!written) (void)co_await restore_table(*file_.map());
  co_return written;
}

void Draft::close() {
  if (!turn_) return;
  epochs().set_draft(std::nullopt);
  file_.tables().forget();
  if (file_.root().collection_due) file_.map()->note_collection_due();
}

Task<Status> shrink_by_command(Content& file, uint64_t size) {
  if (size < file.size()) CO_TRY(co_await file.truncate(size));
  CO_TRY(co_await file.map()->prepare_step());
  const Duration now = file.runtime().wall_time().time_since_epoch();
  file.map()->commit({.change = Change::touch, .value = uint64_t(now.count())});
  co_return co_await file.publish();
}

}  // namespace atsfs
