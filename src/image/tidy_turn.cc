#include "image/tidy_turn.h"

namespace atsfs {

// A release comes first, unless it waits for a write that may be waiting for our frees.
bool TidyTurn::gives_way() const {
  const ImageState state = lease_holder_.state();
  if (state == ImageState::finishing) return !context_.heartbeat.bulletin().hungry;
  return lease_holder_.lease().is_foreground_writer() && state != ImageState::writing;
}

Task<Result<TidyTurn::Kind>> TidyTurn::begin() {
  if (gives_way()) co_return fail(lease_is_changing());
  CO_TRY(co_await lease_holder_.take(Purpose::tidy, {}));
  tenure_ = lease_holder_.content()->tenure();
  const bool deleted = lease_holder_.condition() == Condition::deleted;
  if (!deleted) CO_TRY(lease_holder_.usability());
  if (lease_holder_.state() != ImageState::tidying) co_return Kind::shared_with_users;
  if (!deleted) co_return Kind::background;
  CO_ASSIGN(bool being_read, co_await lease_holder_.has_other_readers());
  if (being_read) co_return fail(Code::busy, "another host is still reading a deleted file");
  co_return Kind::orphan;
}

Result<Pass> TidyTurn::step(Release release) {
  using enum Admission::Counts;
  TRY(lease_holder_.check_tenure(tenure_));
  auto pass =
      lease_holder_.admit(&Admits::frees, release == Release::waits ? as_a_change : otherwise);
  ATSFS_ASSERT(pass);
  return std::move(*pass);
}

Task<Status> TidyTurn::renew() {
  CO_TRY(co_await lease_holder_.renew(tenure_));
  tenure_ = lease_holder_.content()->tenure();
  co_return ok();
}

}  // namespace atsfs
