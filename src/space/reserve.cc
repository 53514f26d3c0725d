#include "space/reserve.h"

#include <numeric>

#include "base/assert.h"
#include "base/hooks.h"

namespace atsfs {
namespace {

constexpr uint64_t default_share_of_volume = 16;
constexpr uint32_t min_stripe_regions = 512;

// Growth beyond this is a burst, which the reserve is there to serve and not to compete with.
constexpr uint64_t burst_blocks = 256;
// A host whose pool is dry may wait behind one batch.
constexpr Duration batch_time = 32ms;
constexpr Duration max_rest = 5s;

// Zeros take up space on a thin array unless it unmaps them, and plain writes take up the links.
bool zeroes_for_nothing(const DeviceInfo& lun) {
  return lun.zeroing_unmaps() || (lun.zeroing == Zeroing::write_same && !lun.is_thin);
}

}  // namespace

Reserve::Reserve(std::optional<uint64_t> asked_bytes, const DeviceInfo& lun,
                 const Geometry& geometry)
    : regions_(geometry.regions), region_blocks_(geometry.region_blocks) {
  const uint64_t chosen_bytes =
      zeroes_for_nothing(lun) ? geometry.data_blocks() * block_bytes / default_share_of_volume : 0;
  const uint64_t blocks = std::min(asked_bytes.value_or(chosen_bytes), max_bytes) / block_bytes;
  target_regions_ = uint32_t(blocks / region_blocks_);
  stripe_regions_ = uint32_t(std::clamp<uint64_t>(
      divide_up(regions_, std::max(target_regions_, 1U)), min_stripe_regions, reserve_reach));
}

Stripe Reserve::stripe(uint32_t step) const {
  ATSFS_ASSERT(step < stripes());
  uint64_t stride = stripes() * uint64_t(618) / 1000;  // the golden section leaves no wide gaps
  while (std::gcd(stride, stripes()) != 1) ++stride;
  const uint32_t first = uint32_t(step * stride % stripes()) * stripe_regions_;
  const uint32_t end = std::min(first + stripe_regions_, regions_);
  auto share_below = [&](uint64_t index) { return index * target_regions_ / regions_; };
  return {{first}, end - first, (share_below(end) - share_below(first)) * region_blocks_};
}

bool RightOfWay::is_a_burst(uint64_t moved_blocks) {
  return moved_blocks > burst_blocks && guard("filler_waits_out_a_burst");
}

// A batch that is far slower than the last one promised has waited behind somebody's.
Duration RightOfWay::note_zeroed(uint32_t blocks, Duration took) {
  const uint64_t fitting = blocks * batch_time / std::max<Duration>(took, 1us);
  batch_ = uint32_t(std::clamp<uint64_t>(fitting, 1, std::min(2 * batch_, max_region_blocks)));
  return std::min(took > 2 * batch_time ? 16 * took : took, max_rest);
}

}  // namespace atsfs
