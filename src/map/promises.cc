#include "map/promises.h"

#include <ranges>

#include "base/hooks.h"

namespace atsfs {
namespace {

constexpr uint32_t owns_hurried_after_a_wait = 256;

}  // namespace

bool Promises::try_to_open(uint64_t bytes) {
  // A page that was never written must read the same each time, or no replay could judge it.
  const DeviceInfo& lun = session_.device().info();
  if (lun.is_thin && !lun.zeroing_unmaps() && guard("promise_needs_steady_sectors")) return false;
  forget_the_written();
  if (open_bytes_ + bytes > max_open_bytes && guard("open_promises_are_bounded")) return false;
  open_bytes_ += bytes;
  return true;
}

void Promises::note_closed(const JournalRecord& closing, Sequence until) {
  closed_.push_back({until, closing});
  if (owns_to_hurry_ > 0) --owns_to_hurry_;
}

void Promises::forget_the_written() {
  for (; !closed_.empty() && journal_.is_written(closed_.front().until); closed_.pop_front())
    open_bytes_ -= promised_bytes(closed_.front().by);
}

std::optional<Sequence> Promises::holding_up(Block block, PageRun pages) {
  forget_the_written();
  for (const auto& [until, by] : closed_ | std::views::reverse) {
    if (by.block == block && by.change == Change::own && by.pages().overlaps(pages)) return until;
  }
  return std::nullopt;
}

Task<Status> Promises::outwait(Block block, PageRun pages) {
  const std::optional<Sequence> until = holding_up(block, pages);
  if (!until || !guard("change_is_sent_after_the_own")) co_return ok();
  reached("change_waited_for_an_own");
  owns_to_hurry_ = owns_hurried_after_a_wait;
  co_return co_await journal_.written(*until);
}

}  // namespace atsfs
