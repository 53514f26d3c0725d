#include "space/dirty_stock.h"

#include "base/footprint.h"
#include "base/hooks.h"

namespace atsfs {
namespace {

constexpr Duration kept_unused = 60s;
constexpr uint32_t regions_per_read = 64;
constexpr int beats_after_a_miss = 2;

}  // namespace

DirtyStock::DirtyStock(HostSession& session, Registry& registry, Heartbeat& heartbeat,
                       Regions& regions, uint32_t resting_blocks)
    : session_(session),
      registry_(registry),
      heartbeat_(heartbeat),
      regions_(regions),
      depth_(resting_blocks) {}

uint64_t DirtyStock::blocks() const {
  uint64_t total = 0;
  for (const auto& [index, region] : regions_.all()) {
    note_use(&index, &region->stays_dirty);
    if (region->is_owned() && region->stays_dirty) total += region->idle_dirty_blocks();
  }
  return total;
}

void DirtyStock::note_wanted() {
  wanted_until_ = heartbeat_.healthy_time() + kept_unused;
  depth_.note_taken(heartbeat_.healthy_time());
}

void DirtyStock::tend(bool is_crowded) {
  const Duration now = heartbeat_.healthy_time();
  depth_.decay(now);
  if (now >= wanted_until_ || is_crowded) {
    for (const auto& [index, region] : regions_.all()) region->stays_dirty = false;
  } else if (!is_running_ && now >= rest_until_ && blocks() < depth_.blocks() &&
             guard("versions_have_dirty_regions")) {
    session_.background().spawn(stock_up());
  }
}

Task<> DirtyStock::stock_up() {
  is_running_ = true;
  const Result<bool> has_won = co_await claim_some();
  if (has_won != true) {
    rest_until_ = heartbeat_.healthy_time() + beats_after_a_miss * session_.beat_interval();
  }
  is_running_ = false;
  regions_.changed().notify_all();
}

Task<Result<bool>> DirtyStock::claim_some() {
  if (Outlook::of(session_, registry_, heartbeat_.bulletin()).is_scarce) co_return false;
  const uint32_t total = session_.geometry().regions, count = std::min(regions_per_read, total);
  const RegionIndex first{uint32_t(session_.runtime().random() % (total - count + 1))};
  CO_ASSIGN(Findings findings,
            co_await read_regions(session_, registry_, regions_, first, count, Lane::metadata));
  std::erase_if(findings.candidates, std::mem_fn(&Candidate::is_zeroed));
  std::ranges::sort(findings.candidates, std::greater(), &Candidate::free_blocks);
  bool has_won = false;
  for (const Candidate& candidate : findings.candidates) {
    if (blocks() >= depth_.blocks()) break;
    CO_ASSIGN(const RegionPointer region,
              co_await regions_.claim(candidate.index, candidate.bytes));
    if (region) has_won = region->pooled = region->stays_dirty = true;
  }
  co_return has_won;
}

}  // namespace atsfs
