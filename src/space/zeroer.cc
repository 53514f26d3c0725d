#include "space/zeroer.h"

#include <spdlog/spdlog.h>

namespace atsfs {

Zeroer::Zeroer(HostSession& session, Regions& regions, Waiters& waiters)
    : session_(session),
      regions_(regions),
      waiters_(waiters),
      throttle_(session.device().info().zeroing_unmaps()) {}

bool Zeroer::is_due(uint64_t ready, uint64_t wanted) const {
  const uint64_t promised = ready + blocks_coming_;
  const bool is_awaited = promised < waiters_.count;
  // Unmapping gives a thin array its space back, so it does not stop at what is wanted.
  const bool has_purpose =
      promised < wanted || is_awaited || session_.device().info().zeroing_unmaps();
  return has_purpose && throttle_.allows_another(running_, is_awaited);
}

void Zeroer::begin(RegionPointer region) { session_.background().spawn(zero(std::move(region))); }

Task<> Zeroer::zero(RegionPointer region) {
  ATSFS_ASSERT(region->is_owned() && region->idle_dirty_blocks() > 0);
  const uint32_t blocks = std::min(throttle_.batch_blocks(), region->idle_dirty_blocks());
  const bool is_alone = running_++ == 0;
  ++region->pins;
  blocks_coming_ += blocks;
  throttle_.note_begun(blocks);
  const Waiters::Inquiry inquiry = waiters_.begin_inquiry();
  const Instant began = session_.runtime().now();
  Status zeroed = co_await region->zero(blocks);
  is_failing_ = !zeroed;
  if (zeroed) {
    blocks_zeroed_ += blocks;
    const Duration took = session_.runtime().now() - began;
    throttle_.note_ended(blocks, took);
    if (is_alone) pace_.note(blocks, took);
  } else if (!session_.is_fenced()) {
    spdlog::warn("cannot zero blocks of region {}: {}", region->index(), zeroed.error().message);
    if (zeroed.error().code == Code::no_space) waiters_.refuse(inquiry, zeroed.error());
    ++region->failed_zeroings;
    (void)co_await session_.sleep(session_.beat_interval() / 4);
    --region->failed_zeroings;
    region->pooled = region->pooled && region->ready_blocks() > 0;  // try another instead
  }
  blocks_coming_ -= blocks;
  ATSFS_ASSERT(region->is_owned() && region->pins > 0);
  --region->pins;
  --running_;
  regions_.changed().notify_all();
}

}  // namespace atsfs
