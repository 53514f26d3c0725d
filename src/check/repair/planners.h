// The parts of a repair's plan, in the order in which they are worked out. Inodes and map pages are
// the truth; regions, buckets and counters are rebuilt from them.
#pragma once

#include "check/block_set.h"
#include "check/reading/name_index.h"
#include "check/repair/plan.h"
#include "check/repair/salvage.h"

namespace atsfs::check {

// The volume as it was found.
struct Wreck {
  const Reader& reader;
  Registry registry;
  Catalog catalog;
  NameIndex names;
  std::map<SlotIndex, SalvagedJournal> journals;

  const Geometry& geometry() const { return reader.geometry(); }
};

// Which files exist, and which of those were being deleted.
Task<Result<Fates>> find_files(const Wreck& wreck);

// A step of plan_maps(), and its two parts. `found` is what a walk over the maps makes of `fates`.
Task<Status> decide_on_origins(const Wreck& wreck, Fates& fates, const BlockSet& to_give_up);
Task<Result<Fates>> origins_in_maps(const Wreck& wreck, Fates fates, const BlockSet& to_give_up);
void plan_origins(Fates found, Fates& fates);

// Applies the journals, drops what cannot be kept, and returns the blocks that remain in use.
// Code::damaged if a block would still have two claimants.
Task<Result<BlockSet>> plan_maps(const Wreck& wreck, Fates& fates, Plan& plan);

// Makes one new file of the blocks that a lost map page may have named, for plan_names() to set
// aside. Its map takes blocks of `free`. All that it keeps are added to `used`.
void keep_unclaimed_blocks(const Wreck& wreck, const BlockSet& unclaimed, const BlockSet& free,
                           BlockSet& used, Fates& fates, Plan& plan);

// The blocks that plan_maps() would keep, whoever else claims them.
Task<Result<BlockSet>> blocks_in_maps(const Wreck& wreck, Fates fates);

// Gives every file that stays a name that leads to it. It may add lost+found to `fates`.
Status plan_names(const Wreck& wreck, Fates& fates, Plan& plan);

// Erases the notes of what is written anew, and finds which files may have been protected.
Task<Status> plan_notes(const Wreck& wreck, Fates& fates, Plan& plan);

// Leases, regions, slots, and the records that are simply cleared.
Task<Status> plan_claims(const Wreck& wreck, const Fates& fates, const BlockSet& used, Plan& plan);

}  // namespace atsfs::check
