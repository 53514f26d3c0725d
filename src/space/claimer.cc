#include "space/claimer.h"

#include "base/hooks.h"

namespace atsfs {
namespace {

constexpr uint32_t max_claims = 8;
constexpr Duration candidate_life = 1s;
constexpr Duration crowded_rest = 60s;
constexpr uint32_t max_beats_without_reserve = 30;

}  // namespace

Claimer::Claimer(HostSession& session, Registry& registry, Heartbeat& heartbeat, Regions& regions,
                 Waiters& waiters, const Filler& filler)
    : session_(session),
      registry_(registry),
      heartbeat_(heartbeat),
      regions_(regions),
      waiters_(waiters),
      filler_(filler) {}

void Claimer::note_crowded() { crowded_until_ = heartbeat_.healthy_time() + crowded_rest; }

void Claimer::top_up(uint64_t held, uint64_t wanted) {
  if (waiters_.count == 0) set_hungry(false);
  wanted = std::max<uint64_t>(is_crowded() ? 0 : wanted, waiters_.count);
  if (session_.runtime().now() - candidates_found_at_ > candidate_life) candidates_.clear();
  while (held + blocks_coming_ < wanted && running_ < max_claims) {
    if (candidates_.empty()) {
      // Scanning a crowded volume is for a write that has nothing else to wait for.
      bool due = !is_crowded() || held + blocks_coming_ == 0;
      if (due && !searching_) session_.background().spawn(search());
      return;
    }
    Candidate best = candidates_.back();
    candidates_.pop_back();
    session_.background().spawn(claim(best));
  }
}

Task<> Claimer::claim(Candidate candidate) {
  ATSFS_ASSERT(running_ < max_claims && candidate.free_blocks > 0);
  ++running_;
  blocks_coming_ += candidate.free_blocks;
  auto region = co_await regions_.claim(candidate.index, candidate.bytes);
  if (region && *region) {
    ++won_;
    (*region)->pooled = true;
    if (!is_any_peer_hungry(registry_, session_.self())) crowded_until_ = {};
  } else if (region) {
    ++lost_;
    candidates_.clear();  // a peer is working through the same ones
  } else {
    (void)co_await session_.sleep(session_.beat_interval() / 4);
  }
  blocks_coming_ -= candidate.free_blocks;
  --running_;
  regions_.changed().notify_all();
}

Task<> Claimer::search() {
  ATSFS_ASSERT(!searching_);
  searching_ = true;
  Status status = co_await search_and_judge();
  if (candidates_.empty() && (!status || heartbeat_.bulletin().hungry)) {
    (void)co_await session_.sleep(session_.beat_interval() / 4);
  }
  searching_ = false;
  regions_.changed().notify_all();
}

Task<Status> Claimer::search_and_judge() {
  const Waiters::Inquiry inquiry = waiters_.begin_inquiry();
  // Most searches succeed at once. Evidence for a refusal is gathered only after one that did not.
  const bool judging = waiters_.count > 0 && is_crowded();
  bool more_to_come = true;
  if (judging) {
    CO_TRY(co_await session_.reread_superblock());
    const bool is_tidying = heartbeat_.bulletin().tidying;
    CO_TRY(co_await registry_.refresh());
    more_to_come = (is_tidying || may_space_return(registry_, session_.self())) &&
                   guard("no_space_waits_for_frees");
  }
  CO_ASSIGN(Findings findings, co_await find_candidates());
  candidates_ = std::move(findings.candidates);
  candidates_found_at_ = session_.runtime().now();
  if (!candidates_.empty()) co_return ok();

  note_crowded();
  if (!judging) co_return ok();
  if (more_to_come || findings.free_elsewhere) {
    set_hungry(true);
    const bool is_a_need = waiters_.count > 0 && guard("hunger_is_a_need");
    if (is_a_need) registry_.need_everyone();
    co_return ok();
  }
  reached("volume_full");
  set_hungry(false);
  waiters_.refuse(inquiry, {Code::no_space,
                            "the volume is full; delete or trim images, or enlarge the LUN and "
                            "run 'atsfs grow'"});
  co_return ok();
}

// Looking for a reserve that is not there costs a MiB of reads, so each miss puts it off longer.
Task<Result<Findings>> Claimer::find_candidates() {
  const bool seeks_reserve = filler_.reserve().target_blocks() > 0 &&
                             heartbeat_.healthy_time() >= reserve_empty_until_ &&
                             guard("reserve_is_preferred");
  CO_ASSIGN(Findings findings,
            co_await search_regions(session_, registry_, regions_, seeks_reserve));
  if (!seeks_reserve) co_return findings;
  if (!findings.candidates.empty() && findings.candidates.back().is_zeroed) {
    reserve_misses_ = 0;
  } else {
    reserve_empty_until_ = heartbeat_.healthy_time() + reserve_misses_ * session_.beat_interval();
    reserve_misses_ = std::min(reserve_misses_ + 1, max_beats_without_reserve);
  }
  co_return findings;
}

void Claimer::set_hungry(bool hungry) {
  if (!std::exchange(heartbeat_.bulletin().hungry, hungry) && hungry) heartbeat_.announce_soon();
}

}  // namespace atsfs
