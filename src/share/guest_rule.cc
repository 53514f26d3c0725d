#include "share/guest_rule.h"

#include <bit>
#include <ranges>

#include "base/assert.h"
#include "share/cost.h"

namespace atsfs {
namespace {

constexpr double least_busy_rate = 16;
constexpr double part_of_the_top_rate = 0.6;
// Until the other hosts have been heard, a lesser image may only be a victim of their floods.
constexpr double least_evident_rate = 100;
// The burst in which a quiet host's answers leave a queue has a smaller excess.
constexpr double heavy_excess = 120, most_excess = 2 * heavy_excess;
constexpr Duration time_to_hear_of_tenants = 3s;
// The rest of a flood takes what its first held images give up, and so shows itself.
constexpr Duration onset = 3 * look_interval;
// A command is at most this part of what all held images have in flight.
constexpr double largest_piece = 0.25;
constexpr uint64_t least_piece_bytes = 128 * KiB;
constexpr double least_level = 1.0 / 1024;
// An image that has used less of its window for so long is let go.
constexpr double needed_use = 0.7;
constexpr double needed_host_rate = 0.95 * GuestRule::least_host_rate;
constexpr Duration unneeded_for = 2s;
// Cuts to this part of a window should bring the delay to that part. If not, they stop, and are
// undone after the time that other hosts need to catch their own floods.
constexpr double deepest_vain_cut = 0.5, gain_of_a_cut = 0.8;
constexpr Duration patience_with_a_cut = 1500ms;
constexpr Duration stall = 3 * look_interval;
constexpr double steepest_step = 2;

}  // namespace

bool GuestRule::is_heavy() const { return excess_ >= heavy_excess; }

bool GuestRule::glance(Instant now, Duration elapsed, IoTotals traffic, const Gauge& gauge) {
  excess_ += cost_of(traffic.bytes, traffic.requests) - least_host_rate * in_seconds(elapsed);
  excess_ = std::clamp(excess_, 0.0, most_excess);
  const bool is_slowed = in_seconds(traffic.time) > gauge.congestion() * double(traffic.requests);
  return is_heavy() && is_slowed && (!is_holding() || now < admitted_at_ + onset);
}

void GuestRule::look(Look look, std::span<const ImageUse> images, const FleetDemand& fleet,
                     Gauge& gauge) {
  ATSFS_ASSERT(look.elapsed > 0s);
  if (look.elapsed > stall) {  // what it has measured meanwhile says nothing of the array
    draining_until_ = look.now + look_interval * 3 / 2;
    for (Flow& flow : flows_ | std::views::values) flow.needed_at = look.now;
  }
  // While images are held the queue is short, and another could hide below the target.
  const bool has_a_level = level_with(fleet) > 0;
  measure(look, images, has_a_level ? gauge.chores_target() : gauge.congestion());
  for (Flow& flow : flows_ | std::views::values) {
    flow.is_held &= fleet.has_guests && !fleet.is_mute && look.now < flow.needed_at + unneeded_for;
  }
  weigh(look.now, images, fleet);
  if (look.now < draining_until_) {
    gauge.forget_delay();
  } else if (is_holding() && look.has_probed) {
    propose(look.now, fleet, gauge);
  }
  admit(look, fleet, gauge);
  apply(look, images, fleet, gauge.guests_target());
}

void GuestRule::measure(Look look, std::span<const ImageUse> images, double slow_answer) {
  const double seconds = in_seconds(look.elapsed);
  std::map<uint64_t, Flow> earlier = std::exchange(flows_, {});
  double host_rate = 0;
  for (const ImageUse& image : images) {
    const double rate = cost_of(image.bytes, image.requests) / seconds;
    host_rate += rate;
    Flow& flow = flows_[image.image] = earlier[image.image];
    flow.rate = smoothed(flow.rate, rate, look.elapsed);
    // Whatever fills the array's queue waits in it. A read of holes does neither.
    const bool is_slowed = in_seconds(image.time) > slow_answer * double(image.requests);
    flow.is_busy = flow.is_held || (is_slowed && flow.rate >= least_busy_rate);
    if (!flow.is_held) continue;
    const double use = image.brake->take_use() / seconds / (level_ * flow.weight);
    flow.use = smoothed(flow.use, use, look.elapsed);
    if (flow.use >= needed_use && host_rate_ >= needed_host_rate) flow.needed_at = look.now;
  }
  // A look may be shorter than an answer takes.
  for (auto& [image, flow] : earlier) {
    flow.rate = smoothed(flow.rate, 0, look.elapsed);
    flow.is_busy = flow.is_held = false;
    if (flow.rate >= least_busy_rate) flows_.emplace(image, flow);
  }
  host_rate_ = smoothed(host_rate_, host_rate, look.elapsed);
  surge_ = host_rate > host_rate_ ? std::min(host_rate / host_rate_, steepest_step) : 1;
}

void GuestRule::weigh(Instant now, std::span<const ImageUse> images, const FleetDemand& fleet) {
  busy_images_.clear();
  for (const ImageUse& image : images) {
    if (image.tenant.weight > 0 && flows_.at(image.image).is_busy)
      ++busy_images_[image.tenant.directory];
  }
  weight_ = top_rate_ = 0;
  double earlier_weight = 0;
  for (const ImageUse& image : images) {
    Flow& flow = flows_.at(image.image);
    if (!flow.is_busy) continue;
    if (flow.is_held) earlier_weight += flow.weight;
    flow.weight = 1;
    if (const Tenant tenant = image.tenant; tenant.weight > 0) {
      const auto elsewhere = fleet.busy_images.find(tenant.directory);
      flow.weight =
          double(tenant.weight) / (busy_images_.at(tenant.directory) +
                                   (elsewhere == fleet.busy_images.end() ? 0 : elsewhere->second));
    }
    if (flow.is_held) weight_ += flow.weight;
    if (flow.is_held || is_heavy()) top_rate_ = std::max(top_rate_, flow.rate / flow.weight);
  }
  // The first news of a tenant's images elsewhere changes their weights, but not what the array
  // takes.
  if (weight_ == 0 || now >= admitted_at_ + time_to_hear_of_tenants) return;
  proposal_ *= earlier_weight / weight_;
  recent_level_ *= earlier_weight / weight_;
}

double GuestRule::level_with(const FleetDemand& fleet) const {
  const double weight = fleet.weight + weight_;
  return weight > 0 ? std::max((fleet.window + proposal_ * weight_) / weight, least_level) : 0;
}

void GuestRule::propose(Instant now, const FleetDemand& fleet, Gauge& gauge) {
  const double weight = fleet.weight + weight_, window = level_ * weight;
  const double delay = gauge.delay(), target = gauge.guests_target();
  recent_level_ = smoothed_ratio(recent_level_, level_);
  const double rise = target / delay + gauge.emptiness(target) / 2;
  proposal_ = recent_level_ * std::clamp(rise, 1 / steepest_step, steepest_step);

  const bool is_cut_deep = window < deepest_vain_cut * anchor_.window;
  if (window > anchor_.window || delay < gain_of_a_cut * anchor_.delay ||
      (is_cut_deep && delay <= target)) {
    anchor_ = {window, delay};
  } else if (is_cut_deep) {
    if (!anchor_.stuck_since) anchor_.stuck_since = now;
    proposal_ = level_;
    if (now - *anchor_.stuck_since < patience_with_a_cut) return;
    gauge.accept_delay();
    proposal_ = recent_level_ = anchor_.window / weight;
    anchor_ = {window, delay};
  }
}

// What a full array answers within the target is all that it needs to have in flight.
void GuestRule::admit(Look look, const FleetDemand& fleet, Gauge& gauge) {
  const double target = gauge.guests_target(), level = level_with(fleet);
  // While the queue stays long, no image reaches the rate of the level.
  const double near_the_top = part_of_the_top_rate * std::max(top_rate_, fleet.top_rate);
  const bool may_hold = fleet.has_guests && !fleet.is_mute && is_heavy();
  double rate = 0, weight = 0;
  suspects_ = false;
  for (Flow& flow : flows_ | std::views::values) {
    if (!may_hold || flow.is_held || !flow.is_busy) continue;
    const bool is_above_the_level = level > 0 && flow.rate >= level / target * flow.weight;
    const bool is_suspect = flow.rate >= near_the_top * flow.weight;
    const bool is_evident = look.has_heard || flow.rate >= least_evident_rate;
    suspects_ |= is_suspect;
    if (!is_above_the_level && !(is_suspect && is_evident && gauge.is_congested())) continue;
    flow.is_held = true, flow.use = 1, flow.needed_at = look.now;
    rate += flow.rate * surge_, weight += flow.weight;
  }
  if (weight == 0) return;

  const double known = fleet.weight + weight_;
  const double diluted = (level * known + rate * target) / (known + weight);
  proposal_ = recent_level_ = level > 0 ? std::min(level, diluted) : diluted;
  const double delay = gauge.is_congested() ? gauge.last_probe() : target;
  anchor_ = {level * known + rate * delay, delay};
  weight_ += weight;
  admitted_at_ = look.now;
  draining_until_ = look.now + look_interval * 3 / 2;
}

void GuestRule::apply(Look look, std::span<const ImageUse> images, const FleetDemand& fleet,
                      double target) {
  level_ = level_with(fleet);
  if (is_holding())
    look.line.set(look.now, level_ * weight_, least_host_rate, from_seconds(target));
  for (const ImageUse& image : images) {
    const Flow& flow = flows_.at(image.image);
    if (flow.is_held) {
      image.brake->set(look.line, flow.weight / weight_, piece_bytes(flow, fleet));
    } else if (image.brake->is_on()) {
      image.brake->release();
    }
  }
}

// An image that waits for each request can still use its whole window.
uint64_t GuestRule::piece_bytes(const Flow& flow, const FleetDemand& fleet) const {
  const double window = level_ * std::max(largest_piece * (fleet.weight + weight_), flow.weight);
  if (window >= cost_of(MiB)) return 0;
  return std::max(std::bit_floor(uint64_t(window * double(bytes_of_a_cost))), least_piece_bytes);
}

void GuestRule::describe(Demand& demand) const {
  demand.top_rate = uint32_t(std::min(top_rate_, double(UINT32_MAX)));
  demand.level = Fixed::of(is_holding() ? proposal_ : 0);
  demand.weight = Fixed::of(weight_);
  demand.tenants.clear();
  for (const auto& [directory, images] : busy_images_)
    demand.tenants.push_back({directory, uint16_t(std::min<uint32_t>(images, UINT16_MAX))});
  std::ranges::sort(demand.tenants, std::greater(), &BusyTenant::images);
  demand.tenants.resize(std::min(demand.tenants.size(), max_tenants_in_a_demand));
}

}  // namespace atsfs
