#include "space/regions.h"

#include <algorithm>

#include "base/hooks.h"
#include "space/search.h"

namespace atsfs {
namespace {

constexpr size_t parallel_checkpoints = 8;
// Guests' requests queue behind these at the array, when all hosts have used up many regions.
constexpr size_t checkpoints_of_all_hosts = 192;
constexpr uint32_t runs_zeroed_at_once = 4;

}  // namespace

Regions::Regions(HostSession& session, Registry& registry, Heartbeat& heartbeat, Journal& journal)
    : session_(session),
      registry_(registry),
      heartbeat_(heartbeat),
      journal_(journal),
      doubts_(session, [this](RegionIndex index) { return disown(index); }),
      changed_(session.runtime()) {}

bool Regions::is_claimable(RegionIndex index, const RegionRecord& record) const {
  // Our own name on a region that we do not hold is a claim whose outcome we never learnt.
  const bool has_no_other_owner = record.owner == session_.self() ||
                                  registry_.has_ended(record.owner) ||
                                  !guard("region_has_one_owner");
  return has_no_other_owner && !held_.contains(index);
}

Task<Result<RegionPointer>> Regions::claim(RegionIndex index, SectorBytes bytes) {
  auto region = std::make_shared<HeldRegion>(session_, journal_, index);
  CO_TRY(region->claim().adopt(bytes));
  co_return co_await race_for(std::move(region));
}

// If the record was read before its owner's replay changed it, the compare fails.
Task<Result<RegionPointer>> Regions::race_for(RegionPointer region) {
  if (!is_claimable(region->index(), region->claim().record())) co_return nullptr;
  held_[region->index()] = region;
  Result<bool> won = co_await region->acquire();
  ATSFS_ASSERT(held_.at(region->index()) == region && region->phase == HeldRegion::Phase::claiming);
  changed_.notify_all();
  if (!won || !*won) {
    held_.erase(region->index());
    if (!won) doubts_.add(region->index());
    CO_TRY(won);
    reached("region_race_lost");
    co_return nullptr;
  }
  region->phase = HeldRegion::Phase::owned;
  region->claimed_at = heartbeat_.healthy_time();
  co_return region;
}

Task<Status> Regions::disown(RegionIndex index) {
  Result<RegionPointer> borrowed = co_await borrow(index);
  if (failed_with(borrowed, Code::not_ready) && guard("doubt_outlasts_an_outage"))
    borrowed.error().code = Code::io;  // to be tried again
  CO_ASSIGN(RegionPointer region, std::move(borrowed));
  // From here on it is in the set, and checkpoints see to it.
  if (region) (void)co_await give_back(std::move(region));
  co_return ok();
}

Task<Status> Regions::release(RegionPointer region, Lane lane) {
  ATSFS_ASSERT(region->pins == 0 && region->phase != HeldRegion::Phase::claiming);
  region->phase = HeldRegion::Phase::releasing;
  CO_TRY(co_await region->release(lane));
  auto found = held_.find(region->index());
  if (found != held_.end() && found->second == region) held_.erase(found);
  // The release met damage, and a mender may yet write this host's name back.
  if (region->claim()->owner == session_.self()) doubts_.add(region->index());
  if (region->free_blocks() > 0) offer(region->index());
  changed_.notify_all();
  co_return ok();
}

// Hungry hosts would else have to search the whole table for it.
void Regions::offer(RegionIndex index) {
  const bool is_worth_it = session_.geometry().regions > regions_in_a_glance &&
                           is_any_peer_hungry(registry_, session_.self());
  if (!is_worth_it || !guard("regions_are_offered")) return;
  auto& offered = heartbeat_.bulletin().offered;
  std::shift_right(offered.begin(), offered.end(), 1);
  offered[0] = index.value + 1;
  offered_at_ = heartbeat_.healthy_time();
  heartbeat_.announce_soon();
}

void Regions::withdraw_old_offers() {
  if (heartbeat_.healthy_time() - offered_at_ >= session_.beat_interval() / 2) {
    heartbeat_.bulletin().offered = {};
  }
}

Task<Result<RegionPointer>> Regions::borrow(RegionIndex index) {
  RegionPointer region;
  if (auto found = held_.find(index); found != held_.end()) {
    if (found->second->is_owned()) region = found->second;
  } else {
    region = std::make_shared<HeldRegion>(session_, journal_, index);
    CO_TRY(co_await region->claim().load());
    CO_ASSIGN(region, co_await race_for(region));
  }
  if (region) ++region->pins;
  co_return region;
}

// Zeros cost a command for each run of blocks, and one UNMAP takes many runs. So zeros are only for
// a region that is otherwise zeroed, which its next owner can then use at once. If this fails, that
// owner zeroes the blocks.
Task<> Regions::return_space_to_array(HeldRegion& region) {
  const DeviceInfo& lun = session_.device().info();
  const bool is_worth_zeros = region.pooled || region.is_dirty_only_by_frees() || !lun.takes_unmap;
  if (lun.zeroing_unmaps() && is_worth_zeros) {
    while (co_await region.zero_freed(runs_zeroed_at_once) == true) changed_.notify_all();
  } else if (lun.takes_unmap) {
    // A few at a time where the pool may need the others meanwhile.
    constexpr uint32_t few = 16;
    while (co_await region.unmap(region.pooled ? few : max_region_blocks) == true) {
      changed_.notify_all();
    }
  }
}

Task<Status> Regions::give_back(RegionPointer region) {
  co_await return_space_to_array(*region);
  ATSFS_ASSERT(region->is_owned() && region->pins > 0);
  --region->pins;
  changed_.notify_all();
  if (region->is_idle() && !region->pooled) co_return co_await release(region, Lane::background);
  co_return co_await region->checkpoint(Lane::background);
}

Task<Status> Regions::checkpoint() {
  const auto held = held_;
  const size_t hosts =
      std::max<size_t>(std::ranges::count_if(registry_.peers(), &Peer::is_live), 1);
  const size_t at_once =
      std::clamp<size_t>(checkpoints_of_all_hosts / hosts, 1, parallel_checkpoints);
  TaskGroup group(session_.runtime());
  for (const auto& [index, region] : held) {
    co_await group.wait_until_fewer_than(at_once);
    bool spent = region->is_idle() && (region->free_blocks() == 0 || !region->pooled);
    if (spent || region->phase == HeldRegion::Phase::releasing) {
      group.spawn(release(region, Lane::background));
    } else if (region->is_owned()) {
      group.spawn(region->checkpoint(Lane::background));
    }
  }
  co_return co_await group.join();
}

}  // namespace atsfs
