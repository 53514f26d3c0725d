#include "space/claimer.h"

#include <algorithm>

#include "base/hooks.h"
#include "claim/damage_watch.h"

namespace atsfs {
namespace {

constexpr uint32_t max_claims = 8;
// Each claim wakes the core several times, and first writes wait while it is awake. So where
// regions have few free blocks, several are claimed at once: see journal/cold-tail.md.
constexpr uint64_t share_claimed_together = 16;
constexpr Duration candidate_life = 1s;
constexpr Duration crowded_rest = 60s;
constexpr uint32_t max_beats_without_reserve = 30;
constexpr size_t offers_per_search = 4;
constexpr int beats_to_hear = 2;
// A *crumb* is a region with so few free blocks that its claim costs more than their writes. When a
// fleet runs out of space, all its hosts together have only a few claims of those under way.
constexpr uint32_t blocks_in_a_crumb = 4, crumbs_claimed_at_once = 2, least_fleet = 16;
constexpr uint64_t blocks_held_in_crumbs = 4;

}  // namespace

Claimer::Claimer(HostSession& session, Registry& registry, Heartbeat& heartbeat, Regions& regions,
                 Waiters& waiters, const Filler& filler, const ZeroingPace& pace)
    : session_(session),
      registry_(registry),
      heartbeat_(heartbeat),
      regions_(regions),
      waiters_(waiters),
      filler_(filler),
      pace_(pace) {}

void Claimer::note_crowded() { crowded_until_ = heartbeat_.healthy_time() + crowded_rest; }

void Claimer::top_up(uint64_t held, uint64_t wanted) {
  if (waiters_.count == 0) set_hungry(false);
  if (lives_on_crumbs_) wanted = std::min(wanted, blocks_held_in_crumbs);
  if (held + blocks_coming_ < wanted) wanted += wanted / share_claimed_together;
  wanted = std::max<uint64_t>(is_crowded() ? 0 : wanted, waiters_.count);
  if (session_.runtime().now() - candidates_found_at_ > candidate_life) candidates_.clear();
  while (held + blocks_coming_ < wanted && running_ < (lives_on_crumbs_ ? 1 : max_claims)) {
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
  if (lives_on_crumbs_)
    (void)co_await session_.sleep(next_crumb_at_ -
                                  std::min(next_crumb_at_, session_.runtime().now()));
  const Instant began = session_.runtime().now();
  auto region = co_await regions_.claim(candidate.index, candidate.bytes);
  if (lives_on_crumbs_) rest_after_a_crumb(session_.runtime().now() - began);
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

// Hosts run out together, so each assumes that all are claiming but those that find nothing.
void Claimer::rest_after_a_crumb(Duration took) {
  const int64_t hosts = std::ranges::count_if(registry_.peers(), &Peer::is_live) -
                        hungry_peers(registry_, session_.self());
  const Duration mean =
      std::min(took * hosts / crumbs_claimed_at_once, session_.beat_interval() / 8);
  next_crumb_at_ = session_.runtime().now() + around(mean);
}

Duration Claimer::around(Duration mean) {
  return mean / 2 + mean * int(session_.runtime().random() % 64) / 64;
}

Task<> Claimer::search() {
  ATSFS_ASSERT(!searching_);
  searching_ = true;
  Status status = co_await search_and_judge();
  if (candidates_.empty()) {
    const Duration rest = rest_after_a_miss(!status || heartbeat_.bulletin().hungry);
    if (rest > 0s) (void)co_await session_.sleep(rest);
  }
  searching_ = false;
  regions_.changed().notify_all();
}

// With a large table even a refusal is followed by a rest, since programs may try again at once.
// Rests vary, or hosts would race for each offer together, and leave it idle between their looks.
Duration Claimer::rest_after_a_miss(bool is_unsettled) {
  const Duration usual = session_.beat_interval() / 4;
  if (session_.geometry().regions <= regions_in_a_glance) return is_unsettled ? usual : 0s;
  return around(is_unsettled ? usual : usual / 4);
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
  const Outlook outlook = Outlook::of(session_, registry_, heartbeat_.bulletin());
  Lap lap = std::exchange(lap_, std::nullopt).value_or(Lap{inquiry});
  CO_ASSIGN(Findings findings, co_await look_at_offers());
  if (findings.candidates.empty()) {
    CO_ASSIGN(findings, co_await find_candidates(regions_to_read(outlook, judging)));
  }
  candidates_ = std::move(findings.candidates);
  candidates_found_at_ = session_.runtime().now();
  if (!candidates_.empty()) {
    lives_on_crumbs_ = outlook.is_scarce && outlook.live_hosts >= least_fleet &&
                       candidates_.back().free_blocks <= blocks_in_a_crumb &&
                       guard("crumbs_are_gathered_at_a_pace");
    co_return ok();
  }

  note_crowded();
  if (!judging) co_return ok();
  const bool is_counted_as_full =
      outlook.is_sure && outlook.free_blocks <= 0 && guard("slots_can_show_a_full_volume");
  if (is_counted_as_full || findings.passed == session_.geometry().regions) lap.inquiry = inquiry;
  lap.regions += findings.passed;
  bool may_have_space = more_to_come || findings.free_elsewhere;
  DamageWatch* const watch = session_.damage_watch();
  if (!may_have_space && findings.damaged && watch && guard("no_space_waits_for_mending"))
    may_have_space = co_await watch->await_news(*findings.damaged, watch->deadline());
  if (may_have_space || (!is_counted_as_full && lap.regions < session_.geometry().regions)) {
    if (!may_have_space) lap_ = lap;
    set_hungry(true);
    const bool is_a_need = waiters_.count > 0 && guard("hunger_is_a_need");
    if (is_a_need) registry_.need_everyone();
    co_return ok();
  }
  reached("volume_full");
  set_hungry(false);
  waiters_.refuse(lap.inquiry, {Code::no_space,
                                "the volume is full; delete or trim images, or enlarge the LUN and "
                                "run 'atsfs grow'"});
  co_return ok();
}

// A few at random, since the other hungry hosts are after them too.
Task<Result<Findings>> Claimer::look_at_offers() {
  Findings findings;
  if (!is_crowded()) co_return findings;
  std::vector<RegionIndex> offers = offered_regions(registry_, session_.geometry());
  for (size_t looks = 0; looks < offers_per_search && !offers.empty(); ++looks) {
    std::swap(offers.back(), offers[session_.runtime().random() % offers.size()]);
    CO_ASSIGN(findings, co_await read_regions(session_, registry_, regions_, offers.back(), 1,
                                              Lane::metadata));
    if (!findings.candidates.empty()) break;
    offers.pop_back();
  }
  co_return findings;
}

uint32_t Claimer::regions_to_read(const Outlook& outlook, bool judging) const {
  const Geometry& geometry = session_.geometry();
  if (!outlook.is_scarce || !guard("scarce_space_is_sought_together")) return geometry.regions;
  uint32_t regions = judging ? regions_in_a_glance : reserve_reach;
  if (judging && outlook.unowned_blocks > 0 && offered_regions(registry_, geometry).empty()) {
    // Hosts run out together, so one that has just done so assumes that all have.
    const bool has_heard =
        heartbeat_.bulletin().hungry &&
        heartbeat_.healthy_time() - hungry_since_ >= beats_to_hear * session_.beat_interval();
    const uint32_t searchers =
        has_heard ? 1 + hungry_peers(registry_, session_.self()) : std::max(outlook.live_hosts, 1U);
    regions = std::max(regions, geometry.regions / searchers);
  }
  return std::min(regions, geometry.regions);
}

// A reserve that is part filled, or nearly used up, lies thin. Where zeroing is slow, it is worth a
// look of 16 MiB, and a miss each minute.
bool Claimer::should_look_far() const {
  const bool is_slow = pace_.bytes_per_second() > 0 && pace_.bytes_per_second() < 4 * GiB;
  return is_slow && heartbeat_.healthy_time() >= looks_near_until_ &&
         guard("thin_reserve_is_sought");
}

// Looking for a reserve that is not there costs a MiB of reads, so each miss puts it off longer.
Task<Result<Findings>> Claimer::find_candidates(uint32_t regions) {
  const bool looks_far = should_look_far();
  const uint32_t reach = looks_far ? 16 * reserve_reach : reserve_reach;
  const bool seeks_reserve = filler_.reserve().target_blocks() > 0 &&
                             (looks_far || heartbeat_.healthy_time() >= reserve_empty_until_) &&
                             guard("reserve_is_preferred");
  const uint32_t total = session_.geometry().regions;
  const RegionIndex first =
      resume_at_ ? *resume_at_ : RegionIndex{uint32_t(session_.runtime().random() % total)};
  CO_ASSIGN(Findings findings,
            co_await search_regions(session_, registry_, regions_, {first, regions},
                                    seeks_reserve ? reach : 0));
  // Hosts that began anew after each find would leave the richest parts of the table to the last.
  // And after a long way through plenty, the free regions lie in one run, as after a grow.
  const bool goes_on =
      regions < total || (findings.passed >= reserve_reach && findings.passed < total);
  resume_at_.reset();
  if (goes_on) resume_at_ = RegionIndex{(first.value + findings.passed) % total};
  if (!seeks_reserve) co_return findings;
  if (!findings.candidates.empty() && findings.candidates.back().is_zeroed) {
    reserve_misses_ = 0;
  } else {
    if (looks_far) looks_near_until_ = heartbeat_.healthy_time() + 1min;
    reserve_empty_until_ = heartbeat_.healthy_time() + reserve_misses_ * session_.beat_interval();
    reserve_misses_ = std::min(reserve_misses_ + 1, max_beats_without_reserve);
  }
  co_return findings;
}

void Claimer::set_hungry(bool hungry) {
  if (std::exchange(heartbeat_.bulletin().hungry, hungry) || !hungry) return;
  hungry_since_ = heartbeat_.healthy_time();
  heartbeat_.announce_soon();
}

}  // namespace atsfs
