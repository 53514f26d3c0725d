#include "space/pool.h"

#include "base/hooks.h"

namespace atsfs {
namespace {

uint32_t default_resting_blocks(const Geometry& geometry) {
  return std::clamp<uint64_t>(geometry.data_blocks() / 1024, 2, 1024);
}

bool is_in_pool(const HeldRegion& region) { return region.is_owned() && region.pooled; }

}  // namespace

Pool::Pool(HostSession& session, Registry& registry, Heartbeat& heartbeat, Regions& regions,
           ChorePace& chores, uint32_t resting_blocks, std::optional<uint64_t> reserve_bytes)
    : session_(session),
      registry_(registry),
      heartbeat_(heartbeat),
      regions_(regions),
      depth_(resting_blocks ? resting_blocks : default_resting_blocks(session.geometry())),
      waiters_(session.runtime()),
      first_in_line_(session.runtime()),
      filler_(session, registry, heartbeat, regions, chores, reserve_bytes),
      zeroer_(session, regions, waiters_),
      claimer_(session, registry, heartbeat, regions, waiters_, filler_, zeroer_.pace()),
      dirty_stock_(session, registry, heartbeat, regions, depth_.blocks()) {}

void Pool::start() {
  session_.background().spawn(run());
  filler_.start();
}

void Pool::stop() {
  closed_ = true;
  filler_.stop();
  waiters_.news.notify_all();
}

Task<Status> Pool::close() {
  stop();
  while (claimer_.is_running() || zeroer_.is_running() || filler_.holds_a_region() ||
         dirty_stock_.is_running()) {
    CO_TRY(co_await session_.wait(regions_.changed()));
  }
  for (const auto& [index, region] : regions_.all()) region->pooled = false;
  co_return co_await regions_.checkpoint();
}

PoolCounters Pool::counters() const {
  return {waits_, zeroer_.blocks_zeroed(), claimer_.claims_won(), claimer_.claims_lost()};
}

uint64_t Pool::zeroing_bytes_per_second() const {
  return (filler_.blocks_zeroed() > 0 ? filler_.pace() : zeroer_.pace()).bytes_per_second();
}

uint64_t Pool::ready_blocks() const {
  uint64_t total = 0;
  for (const auto& [index, region] : regions_.all()) {
    if (is_in_pool(*region)) total += region->ready_blocks();
  }
  return total;
}

HeldRegion* Pool::source() {
  auto can_supply = [](const HeldRegion& region) {
    return is_in_pool(region) && region.ready_blocks() > 0;
  };
  if (current_ && can_supply(*current_)) return current_.get();
  current_ = nullptr;
  for (const auto& [index, region] : regions_.all()) {
    if (can_supply(*region) && (!current_ || region->claimed_at < current_->claimed_at)) {
      current_ = region;
    }
  }
  return current_.get();
}

void Pool::note_taken() {
  stock_.held -= stock_.held > 0;
  stock_.ready -= stock_.ready > 0;
  zeroer_.note_taken();
  depth_.note_taken(heartbeat_.healthy_time());
  if (claimer_.is_due(stock_.held, depth_.blocks()) ||
      (stock_.held > stock_.ready && zeroer_.is_due(stock_.ready, depth_.blocks()))) {
    regions_.changed().notify_all();
  }
}

// The stock's come first, since taking the others would soon have the reserve claimed.
std::optional<Pool::DirtyBlock> Pool::take_a_dirty_block() {
  dirty_stock_.note_wanted();
  if (!closed_) dirty_stock_.tend(claimer_.is_crowded());
  for (const bool is_of_the_stock : {true, false}) {
    for (const auto& [index, region] : regions_.all()) {
      if (!is_in_pool(*region) || region->stays_dirty != is_of_the_stock) continue;
      const std::optional<Block> block = region->pass_off_a_dirty_block();
      if (!block) continue;
      if (!is_of_the_stock) stock_.held -= stock_.held > 0;
      return DirtyBlock{region.get(), *block};
    }
  }
  return std::nullopt;
}

std::unique_ptr<Loan> Pool::lend() {
  RegionPointer region = region_to_lend();
  return region ? std::make_unique<Loan>(session_, regions_, std::move(region)) : nullptr;
}

std::unique_ptr<Loan> Pool::lend_any() {
  if (would_lend()) return lend();
  const RegionPointer region = source() ? current_ : nullptr;
  ATSFS_ASSERT(region);
  region->spoil_a_ready_block();
  note_taken();
  return std::make_unique<Loan>(session_, regions_, region);
}

Pool::PeersNeeds Pool::peers_needs() const {
  return {is_any_peer_hungry(registry_, session_.self()),
          regions_wanted_by_peers(registry_, session_.self())};
}

// The ready blocks that are left are kept for small writes, which cannot do without.
RegionPointer Pool::region_to_lend() const {
  if (stock_.ready > depth_.blocks() / 2) return nullptr;
  const PeersNeeds peers = peers_needs();
  for (const auto& [index, region] : regions_.all()) {
    if (is_in_pool(*region) && region->is_worth_zeroing() && !should_give_back(*region, peers)) {
      return region;
    }
  }
  return nullptr;
}

Task<Status> Pool::wait_for_block(Duration deadline) {
  ++waits_;
  if (!claimer_.is_crowded()) depth_.note_dry(heartbeat_.healthy_time());
  const Waiters::Inquiry arrival = waiters_.latest_inquiry();
  ++waiters_.count;
  regions_.changed().notify_all();
  auto turn = co_await first_in_line_.acquire();
  Status status;
  while (status && !source()) {
    status = waiters_.verdict_since(arrival);
    // To wait for the array's zeroing is to wait for a command, which has no deadline.
    const Duration limit = std::max(deadline, was_zeroing_at_ + session_.patience());
    if (status && (heartbeat_.healthy_time() > limit || closed_)) {
      reached("gave_up_waiting_for_space");
      status = fail(Code::not_ready,
                    "other hosts hold the free space, or are still freeing it; "
                    "try again, and see 'atsfs status'");
    }
    if (status) status = co_await session_.wait(waiters_.news, session_.beat_interval());
  }
  ATSFS_ASSERT(waiters_.count > 0);
  --waiters_.count;
  co_return status;
}

Task<Status> Pool::wait_until_free(uint64_t blocks, Duration deadline) {
  const Incarnation self = session_.self();
  auto fits = [&] {
    const uint64_t used = used_blocks(registry_, self, heartbeat_.bulletin());
    return used + blocks <= session_.geometry().data_blocks() ||
           !guard("reservation_waits_until_it_fits");
  };
  while (!fits()) {
    CO_TRY(co_await session_.reread_superblock());
    CO_TRY(co_await registry_.refresh());
    if (fits()) break;
    const bool is_more_coming =
        heartbeat_.bulletin().tidying || is_space_being_freed(registry_, self);
    if (!is_more_coming || blocks > session_.geometry().data_blocks()) {
      co_return fail(Code::no_space, "the volume has less than {} free",
                     format_size(blocks * block_bytes));
    }
    if (heartbeat_.healthy_time() > deadline || closed_) {
      co_return fail(Code::not_ready,
                     "space is still being freed; try again, and see 'atsfs status'");
    }
    CO_TRY(co_await session_.sleep(session_.beat_interval() / 4));
  }
  co_return ok();
}

Task<> Pool::run() {
  while (!closed_) {
    depth_.decay(heartbeat_.healthy_time());
    dirty_stock_.tend(claimer_.is_crowded());
    regions_.withdraw_old_offers();
    take_stock();
    tend_regions();
    if (zeroer_.is_running() && !zeroer_.is_failing() && guard("write_outwaits_zeroing")) {
      was_zeroing_at_ = heartbeat_.healthy_time();
    }
    heartbeat_.bulletin().held_blocks = stock_.held + stock_.kept_dirty;
    if (waiters_.count > 0 && source()) waiters_.news.notify_all();
    claimer_.top_up(stock_.held, depth_.blocks());
    const Duration rest = stock_.held > 0 ? least_stay() : session_.beat_interval() / 2;
    if (!co_await session_.wait(regions_.changed(), rest)) break;
  }
}

void Pool::take_stock() {
  stock_ = {};
  for (const auto& [index, region] : regions_.all()) {
    if (!is_in_pool(*region)) continue;
    (region->stays_dirty ? stock_.kept_dirty : stock_.held) += region->free_blocks();
    stock_.ready += region->ready_blocks();
  }
}

// No zeroing begins in a region that should go, so it soon falls idle and can.
void Pool::tend_regions() {
  PeersNeeds peers = peers_needs();
  peers.famine = peers.famine && guard("feed_hungry_peers");
  if (peers.famine) claimer_.note_crowded();

  std::vector<RegionPointer> leaving, dirty;
  for (const auto& [index, region] : regions_.all()) {
    if (!is_in_pool(*region)) continue;
    if (!should_give_back(*region, peers)) {
      if (region->is_worth_zeroing() && !region->stays_dirty) dirty.push_back(region);
    } else if (region->is_idle()) {
      (region->stays_dirty ? stock_.kept_dirty : stock_.held) -= region->free_blocks();
      stock_.ready -= region->ready_blocks();
      leaving.push_back(region);
    }
  }
  for (RegionPointer& region : leaving) session_.background().spawn(release(std::move(region)));
  // Oldest first, as they are used.
  std::ranges::sort(dirty, {}, &HeldRegion::claimed_at);
  for (const RegionPointer& region : dirty) {
    while (region->is_worth_zeroing() && zeroer_.is_due(stock_.ready, depth_.blocks()) &&
           !session_.is_fenced()) {
      zeroer_.begin(region);
    }
  }
}

// A region that has only just come must serve its writes first, or it would go round for ever. But
// the last one must also get round all the hungry hosts within a few heartbeats.
Duration Pool::least_stay() const {
  return session_.beat_interval() / 2 / std::max(hungry_peers(registry_, session_.self()), 1);
}

bool Pool::should_give_back(const HeldRegion& region, const PeersNeeds& peers) const {
  const bool may_leave_early = peers.famine && waiters_.count == 0;
  const bool is_asked_for =
      peers.wanted.contains(region.index()) || (may_leave_early && region.free_blocks() > 0);
  if (!is_asked_for && !is_surplus(region)) return false;
  const Duration stay = may_leave_early ? least_stay() : session_.beat_interval() / 2;
  if (heartbeat_.healthy_time() - region.claimed_at < stay) return false;
  if (is_asked_for) reached("region_given_back_on_request");
  return true;
}

bool Pool::is_surplus(const HeldRegion& region) const {
  if (region.stays_dirty) return false;
  // The claimer would only take it again for the writes that wait, and its zeroing would be wasted.
  const uint64_t wanted =
      std::max<uint64_t>(depth_.blocks(), guard("waiters_keep_their_regions") ? waiters_.count : 0);
  return &region != current_.get() && region.free_blocks() > 0 && region.is_idle() &&
         stock_.held - region.free_blocks() >= 2 * wanted;
}

Task<> Pool::release(RegionPointer region) {
  ATSFS_ASSERT(is_in_pool(*region));
  (void)co_await regions_.release(std::move(region), Lane::metadata);
}

}  // namespace atsfs
