#include "space/pool.h"

#include <spdlog/spdlog.h>

#include "base/hooks.h"

namespace atsfs {
namespace {

constexpr uint32_t max_claims = 8;
constexpr uint32_t max_zeroings = 4;
constexpr uint32_t slow_zeroing_blocks = 8;  // at a time, so that a dry pool refills smoothly
constexpr uint32_t max_target_factor = 16;
constexpr Duration target_decay = 10s;
constexpr Duration candidate_life = 1s;
constexpr Duration crowded_rest = 60s;

uint32_t default_resting_blocks(const Geometry& geometry) {
  return std::clamp<uint64_t>(geometry.data_blocks() / 1024, 2, 1024);
}

bool is_in_pool(const HeldRegion& region) { return region.is_owned() && region.pooled; }

}  // namespace

Pool::Pool(Session& session, Registry& registry, Heartbeat& heartbeat, Regions& regions,
           uint32_t resting_blocks)
    : session_(session),
      registry_(registry),
      heartbeat_(heartbeat),
      regions_(regions),
      resting_blocks_(resting_blocks ? resting_blocks : default_resting_blocks(session.geometry())),
      target_blocks_(resting_blocks_),
      outcome_(session.runtime()) {}

void Pool::start() { session_.background().spawn(run()); }

void Pool::stop() {
  closed_ = true;
  outcome_.notify_all();
}

Task<Status> Pool::close() {
  stop();
  while (claims_ + zeroings_ > 0) CO_TRY(co_await session_.wait(regions_.changed()));
  for (const auto& [index, region] : regions_.all()) region->pooled = false;
  co_return co_await regions_.checkpoint();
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
  held_blocks_ -= held_blocks_ > 0;
  bool low = held_blocks_ + blocks_being_claimed_ < target_blocks_ && !searching_;
  if (low || current_->dirty_blocks() > 0) regions_.changed().notify_all();
}

Task<Status> Pool::wait_for_block(Duration deadline) {
  ++counters_.waits;
  const Duration now = heartbeat_.healthy_time();
  if (now - target_raised_at_ > 10ms && now >= claim_ahead_after_) {
    target_blocks_ = std::min(2 * target_blocks_, max_target_factor * resting_blocks_);
    target_raised_at_ = now;
  }
  const uint64_t last_inquiry = inquiries_;
  ++waiters_;
  regions_.changed().notify_all();
  Status status;
  while (status && !source()) {
    if (refused_inquiry_ > last_inquiry) {
      status = fail(refusal_);
    } else if (heartbeat_.healthy_time() > deadline || closed_) {
      reached("gave_up_waiting_for_space");
      status = fail(Code::not_ready,
                    "other hosts hold the free space, or are still freeing it; "
                    "try again, and see 'atsfs status'");
    } else {
      status = co_await session_.wait(outcome_, session_.beat_interval());
    }
  }
  --waiters_;
  co_return status;
}

Task<Result<bool>> Pool::might_supply(uint64_t blocks) {
  for (bool fresh : {false, true}) {
    if (fresh) {
      CO_TRY(co_await session_.notice_growth());
      CO_TRY(co_await registry_.refresh());
    }
    uint64_t used = used_blocks(registry_, session_.self(), heartbeat_.bulletin());
    if (used + blocks <= session_.geometry().data_blocks()) co_return true;
  }
  co_return heartbeat_.bulletin().tidying || may_space_return(registry_, session_.self());
}

Task<> Pool::run() {
  while (!closed_) {
    const Duration now = heartbeat_.healthy_time();
    if (now - target_raised_at_ > target_decay) {
      target_blocks_ = std::max(target_blocks_ / 2, resting_blocks_);
      target_raised_at_ = now - target_decay / 2;
    }
    held_blocks_ = 0;
    for (const auto& [index, region] : regions_.all()) {
      if (is_in_pool(*region)) held_blocks_ += region->free_blocks();
    }
    give_back_regions();
    heartbeat_.bulletin().held_blocks = held_blocks_;
    if (waiters_ == 0) set_hungry(false);
    if (waiters_ > 0 && source()) outcome_.notify_all();
    start_zeroing();
    start_claims();
    if (!co_await session_.wait(regions_.changed(), session_.beat_interval() / 2)) break;
  }
}

void Pool::give_back_regions() {
  const Duration now = heartbeat_.healthy_time();
  const bool famine = is_any_peer_hungry(registry_, session_.self()) && guard("feed_hungry_peers");
  if (famine) claim_ahead_after_ = now + crowded_rest;

  std::vector<RegionPointer> leaving;
  for (const auto& [index, region] : regions_.all()) {
    if (!region->is_idle() || !region->pooled) continue;
    // A region that has only just come must serve its writes first, or it would go round for ever.
    bool settled = now - region->claimed_at >= session_.beat_interval() / 2;
    bool asked_for = is_wanted_by_peer(registry_, session_.self(), index) ||
                     (famine && region->free_blocks() > 0 && waiters_ == 0);
    bool surplus = region != current_ && region->free_blocks() > 0 &&
                   held_blocks_ - region->free_blocks() >= 2 * uint64_t(target_blocks_);
    if (!settled || !(asked_for || surplus)) continue;
    if (asked_for) reached("region_given_back_on_request");
    held_blocks_ -= region->free_blocks();
    leaving.push_back(region);
  }
  for (RegionPointer& region : leaving) session_.background().spawn(release(std::move(region)));
}

Task<> Pool::release(RegionPointer region) {
  (void)co_await regions_.release(std::move(region), Lane::metadata);
}

void Pool::start_zeroing() {
  if (ready_blocks() >= target_blocks_ && !session_.device().info().zeroing_unmaps) return;
  std::vector<RegionPointer> dirty;
  for (const auto& [index, region] : regions_.all()) {
    if (region->is_idle() && region->pooled && region->dirty_blocks() > 0 &&
        zeroings_ + dirty.size() < max_zeroings) {
      dirty.push_back(region);
    }
  }
  for (RegionPointer& region : dirty) session_.background().spawn(zero(std::move(region)));
}

Task<> Pool::zero(RegionPointer region) {
  ++zeroings_;
  ++region->pins;
  const uint64_t inquiry = ++inquiries_;
  bool cheap = session_.device().info().zeroing_unmaps;
  auto zeroed = co_await region->zero(cheap ? max_region_blocks : slow_zeroing_blocks);
  if (zeroed) {
    counters_.blocks_zeroed += *zeroed;
  } else if (!session_.is_fenced()) {
    spdlog::warn("cannot zero blocks of region {}: {}", region->index(), zeroed.error().message);
    if (zeroed.error().code == Code::no_space) {
      refusal_ = zeroed.error();
      refused_inquiry_ = std::max(refused_inquiry_, inquiry);
    }
    (void)co_await session_.sleep(session_.beat_interval() / 4);
    region->pooled = region->pooled && region->ready_blocks() > 0;  // try another instead
  }
  --region->pins;
  --zeroings_;
  outcome_.notify_all();
  regions_.changed().notify_all();
}

void Pool::start_claims() {
  const bool ahead = heartbeat_.healthy_time() >= claim_ahead_after_;
  const uint64_t wanted = std::max<uint64_t>(ahead ? target_blocks_ : 0, waiters_);
  if (session_.runtime().now() - candidates_found_at_ > candidate_life) candidates_.clear();
  while (held_blocks_ + blocks_being_claimed_ < wanted && claims_ < max_claims) {
    if (candidates_.empty()) {
      // Scanning a crowded volume is for a write that has nothing else to wait for.
      bool due = ahead || held_blocks_ + blocks_being_claimed_ == 0;
      if (due && !searching_) session_.background().spawn(search());
      return;
    }
    Candidate best = candidates_.back();
    candidates_.pop_back();
    session_.background().spawn(claim(best));
  }
}

Task<> Pool::claim(Candidate candidate) {
  ++claims_;
  blocks_being_claimed_ += candidate.free_blocks;
  auto region = co_await regions_.claim(candidate.index, candidate.bytes);
  if (region && *region) {
    ++counters_.claims_won;
    (*region)->pooled = true;
    held_blocks_ += (*region)->free_blocks();
    if (!is_any_peer_hungry(registry_, session_.self())) claim_ahead_after_ = {};
  } else if (region) {
    ++counters_.claims_lost;
    candidates_.clear();  // a peer is working through the same ones
  } else {
    (void)co_await session_.sleep(session_.beat_interval() / 4);
  }
  blocks_being_claimed_ -= candidate.free_blocks;
  --claims_;
  regions_.changed().notify_all();
}

Task<> Pool::search() {
  searching_ = true;
  Status status = co_await search_and_judge();
  if (candidates_.empty() && (!status || heartbeat_.bulletin().hungry)) {
    (void)co_await session_.sleep(session_.beat_interval() / 4);
  }
  searching_ = false;
  regions_.changed().notify_all();
}

Task<Status> Pool::search_and_judge() {
  const uint64_t inquiry = ++inquiries_;
  // Most searches succeed at once. Only after a fruitless one is the evidence for a refusal
  // gathered.
  const bool judging = waiters_ > 0 && heartbeat_.healthy_time() < claim_ahead_after_;
  bool more_to_come = true;
  if (judging) {
    CO_TRY(co_await session_.notice_growth());
    more_to_come = heartbeat_.bulletin().tidying;
    CO_TRY(co_await registry_.refresh());
    more_to_come |= may_space_return(registry_, session_.self());
    more_to_come &= guard("no_space_waits_for_frees");
  }
  CO_ASSIGN(Findings findings, co_await search_regions(session_, registry_, regions_));
  candidates_ = std::move(findings.candidates);
  candidates_found_at_ = session_.runtime().now();
  if (!candidates_.empty()) co_return ok();

  claim_ahead_after_ = heartbeat_.healthy_time() + crowded_rest;
  if (!judging) co_return ok();
  if (more_to_come || findings.free_elsewhere) {
    set_hungry(true);
    co_return ok();
  }
  reached("volume_full");
  set_hungry(false);
  refusal_ = {Code::no_space,
              "the volume is full; delete or trim images, or enlarge the LUN and "
              "run 'atsfs grow'"};
  refused_inquiry_ = std::max(refused_inquiry_, inquiry);
  outcome_.notify_all();
  co_return ok();
}

void Pool::set_hungry(bool hungry) {
  if (!std::exchange(heartbeat_.bulletin().hungry, hungry) && hungry) heartbeat_.announce_soon();
}

}  // namespace atsfs
