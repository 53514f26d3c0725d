#include "space/filler.h"

#include <spdlog/spdlog.h>

#include "base/hooks.h"

namespace atsfs {
namespace {

// A lap reads the whole region table, so it waits until this share of the reserve may have gone.
constexpr uint64_t share_between_laps = 32;
// A batch moves no data, and is taken to be as much work for the array as this.
constexpr uint64_t bytes_of_a_batch = MiB;
constexpr int beats_after_a_failure = 30;

// The dirty regions that would bring a stripe up to its share, and the blocks that it has now.
struct Shortfall {
  uint64_t zeroed_blocks = 0;
  std::vector<Candidate> dirty;
};

Shortfall find_shortfall(std::vector<Candidate> regions, uint64_t share_blocks, Runtime& runtime) {
  // Equals come in no order, or the reserve would lie in a row and hosts would meet at its start.
  for (size_t count = regions.size(); count > 1; --count) {
    std::swap(regions[count - 1], regions[runtime.random() % count]);
  }
  std::ranges::sort(regions, std::greater(), &Candidate::free_blocks);

  Shortfall shortfall;
  for (const Candidate& region : reserve_among(regions)) {
    shortfall.zeroed_blocks += region.free_blocks;
  }
  uint64_t free_blocks = 0;
  for (const Candidate& region : regions) free_blocks += region.free_blocks;
  if (guard("filler_leaves_half")) share_blocks = std::min(share_blocks, free_blocks / 2);
  uint64_t planned = shortfall.zeroed_blocks;
  for (const Candidate& region : regions) {
    if (region.is_zeroed) continue;
    planned += region.free_blocks;
    if (planned > share_blocks && guard("reserve_is_bounded")) break;
    shortfall.dirty.push_back(region);
  }
  return shortfall;
}

}  // namespace

Filler::Filler(HostSession& session, Registry& registry, Heartbeat& heartbeat, Regions& regions,
               ChorePace& chores, std::optional<uint64_t> asked_bytes)
    : session_(session),
      registry_(registry),
      heartbeat_(heartbeat),
      regions_(regions),
      chores_(chores),
      asked_bytes_(asked_bytes),
      news_(session.runtime()) {}

void Filler::start() {
  if (asked_bytes_ == 0) return;
  session_.background().spawn(watch());
  session_.background().spawn(run());
}

void Filler::stop() {
  stopped_ = true;
  news_.notify_all();
}

// The target falls to nothing, even in a lap, if the array rejects the cheap way of zeroing.
bool Filler::is_in_charge() const {
  return !stopped_ && reserve().target_blocks() > 0 &&
         (registry_.is_janitor() || !guard("one_host_fills"));
}

bool Filler::is_due() const {
  const uint64_t target = reserve().target_blocks();
  const bool may_be_short = filled_ != reserve() ||
                            moved_since_lap_began_ > target / share_between_laps ||
                            !guard("full_reserve_is_left_alone");
  return is_in_charge() && may_be_short;
}

bool Filler::should_drop(RegionIndex index) const {
  const Incarnation self = session_.self();
  const bool is_needed = heartbeat_.bulletin().hungry || is_any_peer_hungry(registry_, self) ||
                         regions_wanted_by_peers(registry_, self).contains(index);
  return is_needed && guard("filler_gives_way");
}

Task<> Filler::watch() {
  while (co_await heartbeat_.next_tick()) note_heartbeat();
}

void Filler::note_heartbeat() {
  const bool is_first = claimed_by_slot_.empty();
  claimed_by_slot_.resize(registry_.peers().size());
  uint64_t taken = 0, moved = 0;
  for (const Peer& peer : registry_.peers()) {
    const Bulletin& bulletin = peer.record.bulletin;
    const int64_t claimed = bulletin.used + int64_t(bulletin.held_blocks);
    const int64_t change = claimed - std::exchange(claimed_by_slot_[peer.slot.value], claimed);
    if (is_first || is_uncounted(change)) continue;
    taken += std::max<int64_t>(change, 0);
    moved += std::abs(change);
  }
  may_be_in_a_burst_ = RightOfWay::is_a_burst(moved);
  moved_since_lap_began_ += moved;
  estimate_ -= std::min(estimate_, taken);
  news_.notify_all();
}

Task<> Filler::run() {
  while (!stopped_ && !session_.is_fenced()) {
    if (is_due()) {
      co_await go_round(reserve());
    } else {
      (void)co_await session_.wait(news_);
    }
  }
}

// A stripe that fails is left until the next lap.
Task<> Filler::go_round(Reserve reserve) {
  filled_.reset();
  moved_since_lap_began_ = 0;
  uint64_t counted = 0;
  for (uint32_t step = 0; step < reserve.stripes(); ++step) {
    const bool goes_on = co_await wait_for_time();
    if (!goes_on) co_return;
    const Result<uint64_t> blocks = co_await top_up(reserve.stripe(step));
    if (!blocks && !session_.is_fenced()) {
      spdlog::warn("cannot zero ahead: {}", blocks.error().message);
      rest_until_ = session_.runtime().now() + beats_after_a_failure * session_.beat_interval();
    }
    counted += blocks.value_or(0);
    estimate_ = std::max(estimate_, counted - std::min(counted, moved_since_lap_began_));
  }
  estimate_ = counted;
  if (is_in_charge()) filled_ = reserve;
}

// Returns how much of the reserve the stripe then has.
Task<Result<uint64_t>> Filler::top_up(Stripe stripe) {
  Runtime& runtime = session_.runtime();
  CO_ASSIGN(ChorePace::Step step, co_await chores_.begin_step(stripe.regions * sector_bytes));
  CO_ASSIGN(Findings findings, co_await read_regions(session_, registry_, regions_, stripe.first,
                                                     stripe.regions, Lane::background));
  step.reset();
  Shortfall shortfall =
      find_shortfall(std::move(findings.candidates), stripe.share_blocks, runtime);
  for (const Candidate& candidate : shortfall.dirty) {
    const bool goes_on = co_await wait_for_time(candidate.index);
    if (!goes_on) break;
    holds_a_region_ = true;
    const Result<uint32_t> added = co_await fill(candidate);
    holds_a_region_ = false;
    regions_.changed().notify_all();
    CO_TRY(added);
    shortfall.zeroed_blocks += *added;
    estimate_ += *added;
  }
  co_return shortfall.zeroed_blocks;
}

// Returns the blocks that the reserve has gained.
Task<Result<uint32_t>> Filler::fill(Candidate candidate) {
  CO_ASSIGN(const RegionPointer region, co_await regions_.claim(candidate.index, candidate.bytes));
  if (!region) co_return 0;
  ++region->pins;
  const Status zeroed = co_await zero_all(*region);
  --region->pins;
  const uint32_t gained =
      region->ready_blocks() == region->free_blocks() ? region->free_blocks() : 0;
  // If blocks are being freed in it here, whoever does that releases it.
  if (region->is_idle()) CO_TRY(co_await regions_.release(region, Lane::background));
  CO_TRY(zeroed);
  co_return gained;
}

Task<Status> Filler::zero_all(HeldRegion& region) {
  Runtime& runtime = session_.runtime();
  while (region.idle_dirty_blocks() > 0) {
    const bool goes_on = co_await wait_for_time(region.index());
    if (!goes_on) {
      reached("filler_dropped_its_region");
      break;
    }
    CO_ASSIGN(ChorePace::Step step, co_await chores_.begin_step(bytes_of_a_batch));
    if (!guard("filler_is_a_chore")) step.reset();
    const uint32_t blocks = std::min(way_.batch_blocks(), region.idle_dirty_blocks());
    if (blocks == 0) break;
    const Instant began = runtime.now();
    CO_TRY(co_await region.zero(blocks));
    const Duration took = runtime.now() - began;
    blocks_zeroed_ += blocks;
    pace_.note(blocks, took);
    rest_until_ = runtime.now() + way_.note_zeroed(blocks, took);
  }
  co_return ok();
}

Task<bool> Filler::wait_for_time(std::optional<RegionIndex> held) {
  while (is_in_charge() && !session_.is_fenced() && !(held && should_drop(*held))) {
    const Duration rest = rest_until_ - session_.runtime().now();
    const bool is_beat_overdue = heartbeat_.age() > 2 * session_.beat_interval();
    if (rest <= 0s && !may_be_in_a_burst_ && !is_beat_overdue) co_return true;
    (void)co_await session_.wait(news_, rest > 0s ? std::optional(rest) : std::nullopt);
  }
  co_return false;
}

}  // namespace atsfs
