#include "volume/format_mark.h"

#include <spdlog/spdlog.h>

#include "layout/marks.h"

namespace atsfs {
namespace {

constexpr Duration look_interval = 1s;

}  // namespace

Task<Status> FormatMark::look() {
  CO_ASSIGN(const Bytes found, co_await session_.read_table(format_mark_address, 1, Lane::control));
  std::ranges::copy(found, found_.begin());
  co_return ok();
}

std::optional<Duration> FormatMark::anothers_delay() const {
  const auto other = decode_superblock(found_, format_mark_address, Features{UINT32_MAX});
  return other ? std::optional(other->superblock.max_io_delay) : std::nullopt;
}

std::optional<Forerunners> FormatMark::anothers_forerunners() const {
  const auto other = decode_superblock(found_, format_mark_address, Features{UINT32_MAX});
  if (!other || forerunners_of(other->superblock) == Forerunners::older_versions)
    return std::nullopt;
  return forerunners_of(other->superblock);
}

Task<Result<bool>> FormatMark::swap(const SectorBytes& expected, const SectorBytes& desired) {
  CO_ASSIGN(const bool won, co_await session_.compare_and_write(format_mark_address, expected,
                                                                desired, Lane::control));
  SectorBytes now = desired;
  if (!won) CO_TRY(co_await session_.read(format_mark_address, now, Lane::control));  // unseen?
  if (now != desired) co_return false;
  CO_TRY(co_await session_.flush(Lane::control));
  co_return true;
}

Task<Result<bool>> FormatMark::set(Forerunners forerunners) {
  if (is_unreadable(found_)) {  // it cannot be compared until a write has mended it
    const Bytes zeros(page_bytes);
    CO_TRY(co_await session_.write(format_mark_address, zeros, Lane::control));
    found_ = {};
  }
  Superblock mark = session_.superblock();
  mark.max_io_delay = std::max(mark.max_io_delay, anothers_delay().value_or(0s));
  set_forerunners(mark, forerunners);
  encode(mark, session_.geometry(), format_mark_address, {1}, ours_);
  CO_ASSIGN(const bool is_set, co_await swap(found_, ours_));
  if (is_set && was_anothers() && mark.timed_fencing) {
    const Duration wait = default_grace + mark.max_io_delay;
    spdlog::info("waiting {} for an earlier format's last writes", format_duration(wait));
    CO_TRY(co_await session_.sleep(wait));
  }
  co_return is_set;
}

Task<Status> FormatMark::confirm() {
  const Instant asked = session_.runtime().now();
  SectorBytes now;
  const Status status = co_await session_.read(format_mark_address, now, Lane::control);
  if (!status) co_return session_.fence(status.error().message);
  if (now != ours_) co_return session_.fence("another format has taken the place of this one");
  session_.device().hold_changes_after(asked + default_grace / 2);
  co_return ok();
}

Task<Status> FormatMark::keep_confirming() {
  while (!is_done_) {
    CO_TRY(co_await session_.wait(done_, look_interval));
    if (!is_done_) CO_TRY(co_await confirm());
  }
  co_return ok();
}

Task<Status> FormatMark::hold_during(Task<Status> writes) {
  CO_TRY(co_await confirm());
  TaskGroup group(session_.runtime());
  group.spawn(keep_confirming());
  const Status written = co_await writes;
  is_done_ = true;
  done_.notify_all();
  CO_TRY(co_await group.join());
  session_.device().hold_changes_after(Instant::max());
  co_return written;
}

Task<Status> FormatMark::put_back() {
  CO_TRY(co_await swap(ours_, found_));
  co_return ok();
}

Task<Status> FormatMark::clear() {
  const SectorBytes zeros{};
  CO_ASSIGN(const bool is_cleared, co_await swap(ours_, zeros));
  if (is_cleared) co_return ok();
  co_return fail(Code::busy, "another format has taken the place of this one");
}

}  // namespace atsfs
