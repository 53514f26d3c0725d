#include "device/missed_notices.h"

#include <algorithm>

#include "base/hooks.h"
#include "device/scsi/scsi.h"

namespace atsfs {
namespace {

// No array is rolled back, and serves a path again, in so little.
constexpr Duration span_of_a_glance = 10ms;
// A sector whose read never ends must not hold up every other for good.
constexpr Duration longest_look = 5s;

}  // namespace

void MissedNotices::note_new_path() {
  auto is_the_kernels = [](const Link& link) { return !link.path().can_end_commands(); };
  if (!are_possible() && std::ranges::any_of(paths_.links().all(), is_the_kernels) &&
      guard("missed_notice_has_witnesses_read")) {
    ruled_out_until_ = Instant::min();
  }
}

Task<Status> MissedNotices::rule_out(Lane lane) {
  const uint64_t notices = paths_.links().missed_notices();
  if (!lun_.rollback_mark()) notices_seen_to_ = notices;
  if (notices == notices_seen_to_)
    ruled_out_until_ = std::max(ruled_out_until_.load(), core_.now() + span_of_a_glance);
  while (notices_seen_to_ < notices && paths_.check_not_ended()) {
    if (!looking_since_) {
      looking_since_ = core_.now();
      tasks_.spawn(look(notices));
      continue;
    }
    const Duration left = *looking_since_ + longest_look - core_.now();
    if (lane == Lane::control || left <= 0s) break;
    co_await looked_.wait_for(left);
  }
  co_return paths_.check_not_ended();
}

// The kernel counts every failed command, so a busy array's news never ends. A look is therefore
// good for as long again as it took.
Task<> MissedNotices::look(uint64_t notices) {
  TaskGroup checks(core_);
  checks.spawn(check_mark());
  checks.spawn(check_witnesses());
  (void)co_await checks.join();  // it fails only when the paths have ended
  const Duration took = core_.now() - *std::exchange(looking_since_, std::nullopt);
  notices_seen_to_ = notices;
  if (paths_.check_not_ended()) ruled_out_until_ = core_.now() + std::min<Duration>(took, 1s);
  looked_.notify_all();
}

Task<Status> MissedNotices::check_mark() {
  const RollbackMark mark = *lun_.rollback_mark();  // as it was before the read
  SectorBytes bytes;
  CO_ASSIGN(const bool is_read, co_await try_to_read(mark.sector, bytes));
  if (is_read && mark.has_gone_back(bytes)) paths_.end(lun_has_gone_back());
  co_return ok();
}

Task<Status> MissedNotices::check_witnesses() {
  CO_ASSIGN(const bool is_one_missing,
            co_await recent_.is_one_missing(std::bind_front(&MissedNotices::try_to_read, this)));
  if (is_one_missing) paths_.end(lun_has_gone_back());
  co_return ok();
}

Task<Result<bool>> MissedNotices::try_to_read(Sector first, std::span<uint8_t> bytes) {
  const iovec into = as_iovec(bytes);
  CO_ASSIGN(const Reply reply, co_await paths_.send(scsi::read(first, {&into, 1}), Lane::metadata));
  co_return reply.outcome == Outcome::good;
}

}  // namespace atsfs
