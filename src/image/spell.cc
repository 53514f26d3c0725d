#include "image/spell.h"

namespace atsfs {

// A release comes first, unless it waits for a write that may be waiting for our frees.
bool Spell::gives_way() const {
  const ImageState state = custody_.state();
  if (state == ImageState::finishing) return !context_.heartbeat.bulletin().hungry;
  return custody_.lease().is_foreground_writer() && state != ImageState::writing;
}

Task<Result<Spell::Kind>> Spell::begin() {
  if (gives_way()) co_return fail(lease_is_changing());
  CO_TRY(co_await custody_.take(Purpose::tidy, {}));
  tenure_ = custody_.content()->tenure();
  const bool deleted = custody_.condition() == Condition::deleted;
  if (!deleted) CO_TRY(custody_.usability());
  if (custody_.state() != ImageState::tidying) co_return Kind::shared_with_users;
  if (!deleted) co_return Kind::background;
  CO_ASSIGN(bool being_read, co_await custody_.has_other_readers());
  if (being_read) co_return fail(Code::busy, "another host is still reading a deleted file");
  co_return Kind::orphan;
}

Result<Pass> Spell::step(Release release) {
  using enum Admission::Counts;
  TRY(custody_.check_tenure(tenure_));
  return *custody_.admit(&Admits::frees, release == Release::waits ? as_a_change : otherwise);
}

Task<Status> Spell::raise_reuse_count(Release release) {
  if (release == Release::goes_first && gives_way()) co_return fail(lease_is_changing());
  co_return co_await custody_.raise_reuse_count(tenure_);
}

Task<Status> Spell::renew() {
  CO_TRY(co_await custody_.renew(tenure_));
  tenure_ = custody_.content()->tenure();
  co_return ok();
}

}  // namespace atsfs
