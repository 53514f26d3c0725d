// Small versions share blocks once a snapshot has sealed them. Pure functions.
// journal/packing.md has the steps, and what a crash leaves after each.
//
// - A version is packed by a merge down into its *twin*, a packed version of the same epoch. The
//   twin is hidden, and so garbage, until the version is shed.
// - A packed version never gains a page after that, and no guest writes to it.
// - Only the batch that opens a pack puts versions into it. So one that is found unused stays so.
#pragma once

#include <map>
#include <set>

#include "layout/versions.h"

namespace atsfs {

// So packing saves at least three quarters of a version's block.
inline constexpr uint32_t most_pages_to_pack = pages_per_block / 4;

struct PlacedVersion {
  LogicalBlock logical;
  Version version;
};

// The oldest that is small, sealed and not pinned, in a MiB where the collector has no other work.
// The version at the bottom keeps its block, so that the others can be merged into it for free.
std::optional<Version> version_to_pack(const Versions& versions, const Viewers& viewers);

// Whether clones may be reading it, or soon.
bool is_pinned(const Version& version, const Viewers& viewers);

// How many of the first `members` fit into one pack.
size_t members_of_a_pack(std::span<const PlacedVersion> members);

// What a walk of all wide leaves has met.
class PackCensus {
 public:
  void note_owner(PlacedVersion owner) { owners_[owner.version.entry.block()] = owner; }
  void note_versions(const Versions& versions);
  // The entries of the packs in which no version lies.
  std::vector<PlacedVersion> unused() const;

 private:
  std::map<Block, PlacedVersion> owners_;
  std::set<Block> used_;
};

}  // namespace atsfs
