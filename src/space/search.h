// Looks through the region table for free blocks. A search reads more at a time the longer it finds
// nothing.
#pragma once

#include <set>

#include "space/regions.h"

namespace atsfs {

struct Candidate {
  RegionIndex index;
  uint32_t free_blocks = 0;
  bool is_zeroed = false;
  SectorBytes bytes;
};

struct Findings {
  std::vector<Candidate> candidates;  // best last. None means that the whole reach was read.
  bool free_elsewhere = false;        // a region that we cannot have may have free blocks
  std::optional<Sector> damaged;      // a record that could not be decoded
  uint32_t passed = 0;  // regions before the last read of a search, or all if it found nothing
};

// So many cost no more to read than the slots do.
inline constexpr uint32_t regions_in_a_glance = 128;

struct Reach {
  RegionIndex first;
  uint32_t regions = 0;  // they wrap round
};

// What the slots' counts say of the region table. They lag by a heartbeat or two.
struct Outlook {
  int64_t free_blocks = 0, unowned_blocks = 0;
  uint32_t live_hosts = 0;
  bool is_scarce = false;  // searches of several hosts would compete for the last regions
  bool is_sure = true;     // every slot could be read

  static Outlook of(const HostSession& session, const Registry& registry, const Bulletin& own);
};

// It goes on past dirty regions until it finds zeroed ones, or has read the `least`.
Task<Result<Findings>> search_regions(HostSession& session, const Registry& registry,
                                      const Regions& regions, Reach reach, uint32_t least);
// Every candidate in one part of the table, in the table's order.
Task<Result<Findings>> read_regions(HostSession& session, const Registry& registry,
                                    const Regions& regions, RegionIndex first, uint32_t count,
                                    Lane lane);
// The first so many of these that belong to the reserve.
std::vector<Candidate> reserve_among(std::span<const Candidate> candidates, size_t most = SIZE_MAX);

// What the slots say.
std::set<RegionIndex> regions_wanted_by_peers(const Registry& registry, Incarnation self);
bool is_any_peer_hungry(const Registry& registry, Incarnation self);
int hungry_peers(const Registry& registry, Incarnation self);
std::vector<RegionIndex> offered_regions(const Registry& registry, const Geometry& geometry);
// Some host is freeing blocks, or has ended in a way that may yet free some.
bool is_space_being_freed(const Registry& registry, Incarnation self);
// That, or one is past its grace: its slot does not tell whether it has deleted files open, which
// its end would free.
bool may_space_return(const Registry& registry, Incarnation self);
int64_t sum_of_shares(const Registry& registry, Incarnation self, const Bulletin& own);
uint64_t used_blocks(const Registry& registry, Incarnation self, const Bulletin& own);

}  // namespace atsfs
