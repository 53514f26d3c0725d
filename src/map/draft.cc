#include "map/draft.h"

#include "base/hooks.h"
#include "map/snapshots.h"

namespace atsfs {

Task<Status> Draft::begin(std::function<Status()> is_alone) {
  CO_ASSIGN(Semaphore::Permit turn, co_await take_turn_at(file_));
  turn_.emplace(std::move(turn));
  CO_TRY(check_room_for_a_snapshot(file_, row_.name));
  if (row_.size > max_versioned_bytes) co_return fail(too_large_for_snapshots());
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

Task<Status> Draft::commit() {
  CO_TRY(co_await zero(row_.size, file_.size()));
  CO_TRY(co_await file_.publish());
  if (row_.size != file_.size() && guard("root_commits_a_draft"))
    co_return co_await commit_by_the_root();
  co_return co_await commit_by_the_table();
}

// The size gets no record, because a peer would find that without the root.
Task<Status> Draft::commit_by_the_root() {
  row_.state = SnapshotState::pending;
  CO_TRY(co_await write_table());
  file_.map()->resize_without_a_record(row_.size);
  epochs().decide();
  Status settled = co_await restore_table(*file_.map());
  if (!settled) settled = co_await restore_table(*file_.map());
  close();
  if (!settled) {
    co_return fail(settled.error().code, "{}. The stream may have been received",
                   settled.error().message);
  }
  (void)co_await note_time_of_change();
  co_return ok();
}

Task<Status> Draft::commit_by_the_table() {
  const Status status = co_await write_table();
  close();
  if (!epochs().is_settled()) {
    co_return fail(status.error().code, "{}. The stream may have been received",
                   status.error().message);
  }
  (void)co_await note_time_of_change();
  co_return status;
}

Task<Status> Draft::write_table() {
  CO_TRY(co_await file_.publish());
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

// Front ends learn of it as of a peer's change.
Task<Status> Draft::note_time_of_change() {
  CO_TRY(co_await file_.map()->prepare_step());
  const Duration now = file_.runtime().wall_time().time_since_epoch();
  file_.map()->commit({.change = Change::touch, .value = uint64_t(now.count())});
  co_return co_await file_.publish();
}

}  // namespace atsfs
