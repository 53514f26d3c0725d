#include "space/search.h"

#include "base/hooks.h"
#include "space/reserve.h"

namespace atsfs {
namespace {

constexpr uint32_t first_read_regions = 16, first_read_for_reserve = 64;
constexpr uint32_t max_read_regions = 1024;
constexpr size_t max_candidates = 16;

// A host that is past its grace would not take what it asked for, and may be there for long.
bool may_ask(const Registry& registry, Incarnation self, const Peer& peer) {
  return peer.is_live() && peer.slot != self.slot && !registry.is_past_its_grace(peer);
}

}  // namespace

Task<Result<Findings>> read_regions(HostSession& session, const Registry& registry,
                                    const Regions& regions, RegionIndex first, uint32_t count,
                                    Lane lane) {
  const Geometry& geometry = session.geometry();
  CO_ASSIGN(Bytes table, co_await session.read_table(geometry.region(first), count, lane));
  const std::set<RegionIndex> wanted = regions_wanted_by_peers(registry, session.self());
  Findings findings;
  findings.candidates.reserve(count);
  for (uint32_t step = 0; step < count; ++step) {
    const RegionIndex index = first + step;
    auto bytes = sector_at(table, step);
    auto region = decode<RegionRecord>(bytes, geometry, geometry.region(index));
    findings.free_elsewhere |= is_unreadable(bytes);
    if (!region) {
      findings.damaged = geometry.region(index);
      continue;
    }
    uint32_t free_blocks = geometry.region_blocks - region->record.used.count();
    if (auto ours = regions.all().find(index); ours != regions.all().end()) {
      findings.free_elsewhere |= !ours->second->is_owned() || ours->second->free_blocks() > 0;
    } else if (free_blocks > 0 && regions.is_claimable(index, region->record) &&
               !wanted.contains(index)) {
      findings.candidates.push_back({index, free_blocks, region->record.zeroed});
      std::ranges::copy(bytes, findings.candidates.back().bytes.begin());
    } else {
      findings.free_elsewhere |= free_blocks > 0;
    }
  }
  co_return findings;
}

Task<Result<Findings>> search_regions(HostSession& session, const Registry& registry,
                                      const Regions& regions, Reach reach, uint32_t least) {
  const uint32_t total = session.geometry().regions;
  const bool seeks_reserve = least > 0;
  Findings findings;
  RegionIndex next = reach.first;
  uint32_t stride = seeks_reserve ? first_read_for_reserve : first_read_regions;
  for (uint32_t done = 0; done < reach.regions && (findings.candidates.empty() || done < least);) {
    const uint32_t count = std::min({stride, reach.regions - done, total - next.value});
    CO_ASSIGN(const Findings part,
              co_await read_regions(session, registry, regions, next, count, Lane::metadata));
    findings.free_elsewhere |= part.free_elsewhere;
    if (part.damaged) findings.damaged = part.damaged;
    for (const Candidate& candidate : part.candidates) {
      if (findings.candidates.size() < max_candidates) findings.candidates.push_back(candidate);
    }
    if (auto zeroed = reserve_among(part.candidates, max_candidates);
        seeks_reserve && !zeroed.empty()) {
      findings.candidates = std::move(zeroed);
      break;
    }
    done += count;
    if (findings.candidates.empty()) findings.passed = done;
    next = {(next.value + count) % total};
    stride = std::min(seeks_reserve ? 4 * stride : 2 * stride, max_read_regions);
  }
  std::ranges::sort(findings.candidates, {}, &Candidate::free_blocks);
  co_return findings;
}

std::vector<Candidate> reserve_among(std::span<const Candidate> candidates, size_t most) {
  // Zeroed blocks are not worth a claim for each few, if a dirty region has many times as many.
  constexpr uint32_t worth_of_zeros = 8;
  uint32_t most_dirty = 0;
  for (const Candidate& candidate : candidates) {
    if (!candidate.is_zeroed) most_dirty = std::max(most_dirty, candidate.free_blocks);
  }
  std::vector<Candidate> reserve;
  for (const Candidate& candidate : candidates) {
    const bool is_worth_it = worth_of_zeros * candidate.free_blocks >= most_dirty;
    if (candidate.is_zeroed && is_worth_it && reserve.size() < most) reserve.push_back(candidate);
  }
  return reserve;
}

std::set<RegionIndex> regions_wanted_by_peers(const Registry& registry, Incarnation self) {
  std::set<RegionIndex> wanted;
  for (const Peer& peer : registry.peers()) {
    const std::vector<RegionIndex>& its = peer.record.bulletin.wanted;
    if (!its.empty() && may_ask(registry, self, peer)) wanted.insert(its.begin(), its.end());
  }
  return wanted;
}

bool is_any_peer_hungry(const Registry& registry, Incarnation self) {
  return hungry_peers(registry, self) > 0;
}

int hungry_peers(const Registry& registry, Incarnation self) {
  return std::ranges::count_if(registry.peers(), [&](const Peer& peer) {
    return peer.record.bulletin.hungry && may_ask(registry, self, peer);
  });
}

std::vector<RegionIndex> offered_regions(const Registry& registry, const Geometry& geometry) {
  std::set<RegionIndex> offered;
  for (const Peer& peer : registry.peers()) {
    if (!peer.is_live() || registry.is_past_its_grace(peer)) continue;
    for (const uint32_t offer : peer.record.bulletin.offered) {
      if (offer > 0 && offer <= geometry.regions) offered.insert({offer - 1});
    }
  }
  return {offered.begin(), offered.end()};
}

Outlook Outlook::of(const HostSession& session, const Registry& registry, const Bulletin& own) {
  constexpr int64_t regions_for_each_host = 4;
  const Geometry& geometry = session.geometry();
  Outlook outlook;
  outlook.free_blocks =
      int64_t(geometry.data_blocks() - used_blocks(registry, session.self(), own));
  outlook.unowned_blocks = outlook.free_blocks;
  for (const Peer& peer : registry.peers()) {
    outlook.is_sure &= peer.intact;
    if (!peer.is_live()) continue;
    ++outlook.live_hosts;
    const Bulletin& bulletin = peer.slot == session.self().slot ? own : peer.record.bulletin;
    outlook.unowned_blocks -= int64_t(bulletin.held_blocks);
  }
  outlook.is_scarce =
      outlook.unowned_blocks < regions_for_each_host * outlook.live_hosts * geometry.region_blocks;
  return outlook;
}

bool is_space_being_freed(const Registry& registry, Incarnation self) {
  return std::ranges::any_of(registry.peers(), [&](const Peer& peer) {
    return (peer.is_live() && peer.slot != self.slot && peer.record.bulletin.tidying) ||
           peer.record.state == SlotState::fencing || peer.record.sweep_due;
  });
}

bool may_space_return(const Registry& registry, Incarnation self) {
  auto is_silent = [&](const Peer& peer) { return registry.is_past_its_grace(peer); };
  const bool may_have_orphans =
      std::ranges::any_of(registry.peers(), is_silent) && guard("silent_host_may_have_orphans");
  return may_have_orphans || is_space_being_freed(registry, self);
}

int64_t sum_of_shares(const Registry& registry, Incarnation self, const Bulletin& own) {
  uint64_t sum = 0;
  for (const Peer& peer : registry.peers()) {
    sum += peer.slot == self.slot ? own.used : peer.record.bulletin.used;
  }
  return int64_t(sum);
}

uint64_t used_blocks(const Registry& registry, Incarnation self, const Bulletin& own) {
  const int64_t sum = sum_of_shares(registry, self, own);
  return is_uncounted(sum) ? 0 : std::max<int64_t>(sum, 0);
}

}  // namespace atsfs
