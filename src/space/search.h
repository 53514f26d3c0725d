// Looks through the region table for free blocks. Each search starts at a random place, so hosts
// rarely meet, and reads more at a time the longer it finds nothing.
#pragma once

#include "space/regions.h"

namespace atsfs {

struct Candidate {
  RegionIndex index;
  uint32_t free_blocks = 0;
  bool is_zeroed = false;
  SectorBytes bytes;
};

struct Findings {
  std::vector<Candidate> candidates;  // best last. None means that the whole table was read.
  bool free_elsewhere = false;        // a region that we cannot have may have free blocks
};

// If it `seeks_reserve`, it looks some way past the first dirty regions for zeroed ones.
Task<Result<Findings>> search_regions(HostSession& session, const Registry& registry,
                                      const Regions& regions, bool seeks_reserve);
// Every candidate in one part of the table, in the table's order.
Task<Result<Findings>> read_regions(HostSession& session, const Registry& registry,
                                    const Regions& regions, RegionIndex first, uint32_t count,
                                    Lane lane);
// The first so many of these that belong to the reserve.
std::vector<Candidate> reserve_among(std::span<const Candidate> candidates, size_t most = SIZE_MAX);

// What the slots say.
bool is_wanted_by_peer(const Registry& registry, Incarnation self, RegionIndex index);
bool is_any_peer_hungry(const Registry& registry, Incarnation self);
// Some host is freeing blocks, or has ended in a way that may yet free some.
bool is_space_being_freed(const Registry& registry, Incarnation self);
// That, or one is past its grace: its slot does not tell whether it has deleted files open, which
// its end would free.
bool may_space_return(const Registry& registry, Incarnation self);
uint64_t used_blocks(const Registry& registry, Incarnation self, const Bulletin& own);

}  // namespace atsfs
