#include "map/epochs.h"

#include <spdlog/spdlog.h>

#include <mutex>

#include "base/hooks.h"
#include "lease/file_records.h"

namespace atsfs {

Epochs::Epochs(MapCommons& commons, const RootPage& root)
    : commons_(commons), root_(root), table_{.file = root.file}, turn_(commons.session.runtime()) {
  review(root.has_table ? State::absent : State::loaded);
}

Task<Status> Epochs::load(Lane lane) {
  while (state_ == State::loading) CO_TRY(co_await commons_.session.wait(commons_.loaded));
  if (state_ == State::sight_in_doubt) {
    co_return fail(Code::io, "a rollback of this file has failed halfway; try it again");
  }
  if (state_ == State::loaded) co_return ok();
  review(State::loading);
  Status status = co_await read_table(lane);
  // Our two reads can each have met one of a peer's two writes.
  if (failed_with(status, Code::damaged)) status = co_await read_table(lane);
  review(status ? State::loaded : State::absent);
  commons_.loaded.notify_all();
  co_return status;
}

Task<Status> Epochs::read_table(Lane lane) {
  HostSession& session = commons_.session;
  CO_ASSIGN(const auto copies, co_await PageCopies::read(session, root_.table_address(), 1, lane));
  CO_ASSIGN(auto chosen, copies.choose<SnapshotTable>(0, session.geometry(), root_.file));
  const Sector spare = root_.table_address().copies[chosen.spare_copy];
  const auto other =
      choose_copy<SnapshotTable>({copies.copy(chosen.spare_copy, 0), {}}, session.geometry(),
                                 root_.table_address(), root_.file);
  damaged_copy_ = other && other->version != 0 ? std::nullopt : std::optional(spare);
  table_ = std::move(chosen.page);
  stored_ = {chosen.version, chosen.spare_copy};
  is_settled_ = copies.are_equal(0) || !guard("holder_makes_the_copies_equal");
  decide();
  co_return ok();
}

void Epochs::decide() {
  if (!table_.decide_by(root_.size)) return;
  awaits_the_root_ = true;
  is_settled_ = false;
}

Task<Result<SnapshotTable>> Epochs::read_again() {
  HostSession& session = commons_.session;
  CO_ASSIGN(const auto copies,
            co_await PageCopies::read(session, root_.table_address(), 1, Lane::metadata));
  CO_ASSIGN(auto chosen, copies.choose<SnapshotTable>(0, session.geometry(), root_.file));
  chosen.page.decide_by(root_.size);
  co_return std::move(chosen.page);
}

void Epochs::review(State state) {
  Viewers viewers = Viewers::of(table_, has_origin_);
  if (pinned_) viewers.others.push_back({Sight::of(table_, *pinned_), true});
  if (cut_) viewers.others.push_back({Sight::of(table_, *cut_)});
  if (draft_) {
    viewers.others.push_back({viewers.image.value()});
    viewers.image = Sight::of(table_, *draft_);
  }
  if (in_doubt_ && guard("failed_table_keeps_its_viewers")) {
    const Viewers possible = Viewers::of(*in_doubt_, false);
    viewers.others.insert(viewers.others.end(), possible.others.begin(), possible.others.end());
    const bool is_a_rollback =
        !in_doubt_->branches.empty() && in_doubt_->branches.back().first > table_.epoch;
    const bool commits_a_draft = in_doubt_->snapshots.size() > table_.snapshots.size() &&
                                 in_doubt_->branches != table_.branches;
    if (is_a_rollback || commits_a_draft) state = State::sight_in_doubt;
  }
  std::scoped_lock lock(commons_.mutex);
  state_ = state;
  viewers_ = std::move(viewers);
  first_private_ = viewers_.first_private_epoch();
}

Epoch Epochs::current() const {
  if (draft_) return *draft_;
  return std::max({table_.epoch, root_.newest_epoch, after_last_cut_, first_private_});
}

Epoch Epochs::cut() {
  ATSFS_ASSERT(is_loaded() && is_settled_ && root_.has_table && !cut_ && !turn_.is_free());
  const Epoch ended = current();
  cut_ = ended;
  after_last_cut_ = ended + 1;
  review(state_);
  return ended;
}

void Epochs::end_cut() {
  cut_.reset();
  review(state_);
}

void Epochs::set_draft(std::optional<Epoch> epoch) {
  ATSFS_ASSERT(!turn_.is_free());
  draft_ = epoch;
  review(state_);
}

void Epochs::pin(std::optional<Epoch> epoch) {
  pinned_ = epoch;
  review(state_);
}

void Epochs::heed_origin() {
  has_origin_ = root_.has_origin();
  if (has_origin_ && !root_.has_table) table_.epoch = {1};  // or that would count as nameless
  review(state_);
}

Task<Status> Epochs::write_copies(const SnapshotTable& table) {
  const PageWrite page = stored_.next_write(commons_.session, table, root_.table_address());
  PagesWritten progress = PagesWritten::neither_copy;
  const Status status =
      co_await write_pages(commons_.session, {&page, 1}, Lane::metadata, progress);
  stored_.note_write(progress);
  if (!damaged_copy_) co_return status;
  if (!status) {
    co_return fail(status.error().code, "cannot mend one copy of the {} at sector {}: {}",
                   SnapshotTable::title, *damaged_copy_, status.error().message);
  }
  spdlog::warn("mended one copy of the {} at sector {}", SnapshotTable::title, *damaged_copy_);
  damaged_copy_.reset();
  co_return status;
}

Task<Status> Epochs::outdate_views() { return atsfs::outdate_views(commons_.session, root_.file); }

Task<Status> Epochs::write(SnapshotTable next) {
  ATSFS_ASSERT(root_.has_table && !turn_.is_free() &&
               (is_settled_ || next == table_ || next == in_doubt_));
  next.trim_past();
  next.epoch = std::max(next.epoch, current());
  Status status = co_await write_copies(next);
  // A reader of a snapshot that has gone must start again before anything overwrites its blocks.
  if (status && guard("table_outdates_views")) {
    status = co_await outdate_views();
  }
  if (status) {
    table_ = std::move(next);
    in_doubt_.reset();
    awaits_the_root_ = false;
  } else if (is_settled_) {
    reached("table_left_in_doubt");
    in_doubt_ = std::move(next);
  }
  is_settled_ = status.has_value();
  review(State::loaded);
  co_return status;
}

}  // namespace atsfs
