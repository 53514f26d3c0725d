// The lease as the tidier needs it: in short spells, which give way to every user.
#include "base/hooks.h"
#include "image/image.h"

namespace atsfs {
namespace {

Error lease_is_changing() { return {Code::not_ready, "the lease is being released"}; }

}  // namespace

// A release may wait for a write, and that write for our frees. So we never queue behind one.
bool Image::may_be_releasing() const {
  return lease_.is_foreground_writer() && !transition_.is_free() &&
         guard("frees_overtake_a_release");
}

// The release has `transition_`, and has yet to drain the Passes. So a Pass will do for both.
bool Image::is_release_starved() const {
  return may_be_releasing() && release_awaits_changes_ && context_.heartbeat.bulletin().hungry;
}

Task<Result<Image::Spell>> Image::begin_tidying() {
  if (is_release_starved()) co_return Spell::shared_with_users;
  if (may_be_releasing()) co_return fail(lease_is_changing());
  auto permit = co_await transition_.acquire();
  CO_TRY(co_await take_lease(Purpose::tidy, {}));
  const bool deleted = failed_with(health_, Code::stale);
  tidying_ = !lease_.is_foreground_writer();
  if (!deleted) CO_TRY(health_);
  if (!tidying_) co_return Spell::shared_with_users;
  if (!deleted) co_return Spell::background;
  CO_ASSIGN(bool being_read, co_await lease_.has_other_readers());
  if (being_read) co_return fail(Code::busy, "another host is still reading a deleted file");
  co_return Spell::orphan;
}

Result<Image::Pass> Image::tidy_step(Tenure tenure) {
  if (phase_ == Phase::open && lease_.is_writer() && content_->tenure() == tenure)
    return Pass(*this);
  return fail(lease_is_changing());
}

Task<Status> Image::raise_reuse_count(Tenure tenure, Release release) {
  if (is_release_starved() || (release == Release::waits && release_awaits_changes_)) {
    CO_ASSIGN([[maybe_unused]] Pass pass, tidy_step(tenure));
    co_return co_await lease_.raise_reuse_count();
  }
  if (may_be_releasing()) co_return fail(lease_is_changing());
  auto permit = co_await transition_.acquire();
  CO_TRY(tidy_step(tenure));
  co_return co_await lease_.raise_reuse_count();
}

Task<Status> Image::renew() {
  auto permit = co_await transition_.acquire();
  CO_TRY(tidy_step(lease_.tenure()));
  CO_TRY(co_await content_->publish());
  if (!guard("map_blocks_freed_in_new_tenure")) co_return ok();
  CO_TRY(co_await lease_.renew(has_stored_root()));
  co_await load_leased();
  co_return failed_with(health_, Code::stale) ? ok() : health_;
}

Task<Status> Image::destroy() {
  auto permit = co_await transition_.acquire();
  CO_TRY(tidy_step(lease_.tenure()));
  CO_TRY(co_await content_->finish());
  content_->map()->retire();
  phase_ = Phase::lease_unknown;
  CO_TRY(co_await lease_.destroy());
  phase_ = Phase::open;
  tidying_ = false;
  co_return ok();
}

Task<Status> Image::end_tidying() {
  if (may_be_releasing()) co_return ok();
  auto permit = co_await transition_.acquire();
  if (lease_.is_writer() && !lease_.is_foreground_writer()) CO_TRY(co_await release());
  co_return ok();
}

}  // namespace atsfs
