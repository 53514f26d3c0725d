// Taking and releasing the lease, and the Content that goes with it. A release is: drain,
// checkpoint, one compare-and-write.
#include "base/hooks.h"
#include "image/image.h"

namespace atsfs {
namespace {

// A migration's target comes first.
constexpr Duration tidy_delay_after_release = 1s;

Task<Status> fetch_file(Session& session, FileId file, FileRecords& into) {
  CO_ASSIGN(into, co_await read_file(session, file));
  co_return ok();
}

// A peer that finishes a dead host's rename unlinks the replaced file without its lease, and leaves
// the freeing to whoever holds that.
Task<> tidy_if_unlinked(ImageContext& context, FileId file) {
  auto records = co_await read_file(context.session, file);
  // If the array will not say, the tidier asks again.
  if (records ? records->is_linked() : records.error().code != Code::io) co_return;
  reached("held_file_was_unlinked");
  context.tidy_queue.add(file);
}

}  // namespace

bool Image::is_unsettled() const {
  return transition_.is_free() && (holds_too_much() || lease_.is_in_doubt());
}

// A writer's mark as a reader goes with the release of the writer lease.
bool Image::holds_too_much() const {
  return phase_ != Phase::open ||
         (lease_.is_writer() ? !needs_writer() : lease_.is_reader() && !needs_reader());
}

// Only what was read or written under this tenure is known to be durable.
bool Image::has_stored_root() const {
  return lease_.is_writer() && content_ && content_->tenure() == lease_.tenure() &&
         content_->map()->is_root_stored();
}

bool Image::needs_writer() const {
  if (context_.closing) return false;
  if (!lease_.is_foreground_writer()) return tidying_;
  return (orphan_ && has_users()) || users_.need_writer();
}

bool Image::needs_reader() const { return !context_.closing && users_.any_has(Access::shared); }

Task<Status> Image::take_lease(Purpose purpose, Duration deadline) {
  if (phase_ != Phase::open) CO_TRY(co_await release());
  if (context_.closing) co_return fail(being_unmounted());
  const bool was_writer = lease_.is_writer();
  if (purpose == Purpose::read) {
    // A foreground writer becomes a reader in its release.
    if (lease_.is_reader() || lease_.is_foreground_writer()) co_return co_await check_health();
    CO_TRY(co_await lease_.share(deadline));
    if (!was_writer) co_await load_leased();
    co_return health_;
  }

  if (lease_.is_foreground_writer() || (was_writer && purpose == Purpose::tidy)) {
    if (purpose == Purpose::lock) CO_TRY(co_await lease_.note_lock());
    co_return session_.alive();
  }
  if (was_writer && failed_with(health_, Code::stale)) co_return health_;
  CO_TRY(co_await lease_.acquire(purpose, deadline));
  if (was_writer) {
    tidying_ = false;
  } else {
    co_await load_leased();
  }
  if (purpose == Purpose::tidy || !health_) co_return ok();
  users_.note_lease_is_back(finding());
  if (needs_tidying(content_->root())) context_.tidy_queue.add(id_);
  co_return ok();
}

Task<Status> Image::adopt(User& user) {
  auto permit = co_await transition_.acquire();
  CO_TRY(co_await lease_.adopt());
  if (!lease_.is_held()) co_return ok();
  reached("lease_adopted");
  co_await load_leased(lease_.is_writer() && guard("open_orphan_is_adopted"));
  user.has_changed = lease_.is_writer();
  if (lease_.is_reader()) user.access = Access::shared;
  if (health_ && lease_.is_writer() && needs_tidying(content_->root()))
    context_.tidy_queue.add(id_);
  co_return health_;
}

// Follows the taking of a lease with no wait between. A failure is kept in `health_`.
Task<> Image::load_leased(bool may_be_unlinked) {
  const auto closure = closures_.enter();
  co_await drain();
  FileRecords records;
  TaskGroup group(session_.runtime());
  group.spawn(fetch_file(session_, id_, records));
  auto root = co_await read_root(session_, id_, lease_.record().has_root);
  health_ = co_await group.join();

  is_directory_ |= records.inode.kind == FileKind::directory;
  if (health_ && !root) health_ = fail(root.error());
  if (health_ && records.lease.damaged) health_ = fail(map_is_incomplete());
  orphan_ |= may_be_unlinked && records.inode.generation == id_.generation && !records.is_linked();
  if (health_ && !records.is_linked() && !orphan_) {
    // An inode is written before any data, so this one was lost, and the data must stay.
    bool lost = records.inode.generation != id_.generation && root->page.write_count > 0;
    health_ = fail(lost ? damaged_record("inode", context_.geometry().inode(id_.index), "is lost")
                        : file_is_gone());
  }
  const ChosenPage<RootPage> blank{.page = {.file = id_}};
  replace_content(root ? *root : blank, lease_.is_writer() ? lease_.tenure() : Tenure{});
  phase_ = Phase::open;
}

// Under a lease. A reader keeps its lease when a load fails, so the load is tried again.
Task<Status> Image::check_health() {
  if (failed_with(health_, Code::io) && !lease_.is_writer()) co_await load_leased();
  co_return health_;
}

void Image::replace_content(const ChosenPage<RootPage>& root, Tenure tenure) {
  if (content_) content_->map()->retire();
  content_ = std::make_shared<Content>(context_, root, tenure);
}

// A change may be waiting for a dead host's space, and reads must not wait with it (P9). No new
// change comes meanwhile, since no user holds the lease. An unmount fails such waits instead.
Task<> Image::await_changes() {
  release_awaits_changes_ = true;
  while (!changes_.is_empty() && !context_.closing && guard("release_waits_for_writes")) {
    co_await changes_.emptied().wait();
  }
  release_awaits_changes_ = false;
}

Task<> Image::drain() {
  phase_ = Phase::draining;
  while (!passes_.is_empty() && guard("release_drains") && guard("release_waits_for_writes")) {
    co_await passes_.emptied().wait();
  }
}

// A read that will still have its lease must not queue for `transition_`: the next in line may be a
// write, which waits for another host (P9).
Task<> Image::await_reopening() {
  while (phase_ != Phase::open && !closures_.is_empty() && guard("reads_pass_a_waiting_write")) {
    co_await closures_.emptied().wait();
  }
}

Task<Status> Image::settle_locked() {
  while (holds_too_much()) CO_TRY(co_await release());
  if (lease_.is_in_doubt()) CO_TRY(co_await lease_.end_doubt());
  co_return ok();
}

// Gives up the writer lease, staying on as a reader if that is needed; or else the reader lease.
Task<Status> Image::release() {
  const auto closure = closures_.enter();
  if (phase_ == Phase::open) {
    if (guard("reads_go_on_until_changes_end")) co_await await_changes();
    co_await drain();
  }
  if (lease_.is_writer() && phase_ == Phase::draining) {
    Status finished;
    if (guard("release_checkpoints")) finished = co_await content_->finish();
    if (!finished) {
      phase_ = Phase::open;
      co_return finished;
    }
    content_->map()->retire();
    if (lease_.is_foreground_writer() && health_) users_.note_release(finding());
  }
  phase_ = Phase::lease_unknown;
  view_expires_ = {};
  if (lease_.is_writer()) {
    CO_TRY(co_await release_as_writer());
  } else if (lease_.is_reader()) {
    CO_TRY(co_await lease_.unshare());
    // Its tidier may have given up waiting for us.
    if (failed_with(health_, Code::stale)) context_.tidy_queue.add(id_);
  }
  phase_ = Phase::open;
  co_return ok();
}

Task<Status> Image::release_as_writer() {
  const bool was_in_use = lease_.is_foreground_writer();
  const bool deleted = orphan_ || failed_with(health_, Code::stale);
  // A map that could not be read may need it too.
  const bool tidy_due =
      deleted || needs_tidying(content_->root()) || failed_with(health_, Code::io);
  if (was_in_use && tidy_due) context_.tidy_queue.add(id_, deleted ? 0s : tidy_delay_after_release);
  // Only a foreground writer has kept the others out, and so may stay on as a reader.
  const bool stay_reader = (was_in_use || lease_.is_reader()) && needs_reader();
  CO_TRY(co_await lease_.release(tidy_due, stay_reader, has_stored_root()));
  if (was_in_use && !tidy_due) session_.background().spawn(tidy_if_unlinked(context_, id_));
  if (orphan_) health_ = fail(file_is_gone());
  orphan_ = tidying_ = false;
  co_return ok();
}

}  // namespace atsfs
