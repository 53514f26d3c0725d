#include "tests/check/damage.h"

#include "layout/bucket.h"
#include "layout/locks.h"
#include "layout/slot.h"
#include "layout/unused.h"

namespace atsfs::check {
namespace {

using enum Problem;
using enum Damage::Fate;
using List = std::vector<Damage>;

Sector lease_of_a(Scene& s) { return s.geometry().lease(s.a.index); }
Sector inode_of_a(Scene& s) { return s.geometry().inode(s.a.index); }
Sector root_bucket(Scene& s) { return s.geometry().directory(root_directory.index); }
Block last_block(Scene& s) {
  return s.geometry().first_data_block + (s.geometry().data_blocks() - 1);
}

void edit_root_of_a(Scene& s, auto change) { s.edit<RootPage>(s.root_of(s.a), change); }
void map_in_a(Scene& s, Block block) {
  edit_root_of_a(s, [&](RootPage& root) {
    root.entries[7] = MapEntry::live(block);
    ++root.live_blocks;
  });
}

void lock_a(Scene& s, LockRecord locks) {
  locks.generation += s.a.generation;
  s.edit<LockRecord>(s.geometry().directory(s.a.index), [&](LockRecord& old) { old = locks; });
}

// As a restore of some sectors from an early copy of the volume would.
void make_unused(Scene& s, Sector first, uint64_t sectors = 1) {
  for (Sector address = first; address < first + sectors; ++address) {
    SectorBytes bytes;
    encode_unused(s.geometry(), address, bytes);
    s.array().poke(address, bytes);
  }
}

List records_made_unused() {
  return {
      {"UnusedLease", [](Scene& s) { make_unused(s, lease_of_a(s)); }, damaged_record},
      {"UnusedInode", [](Scene& s) { make_unused(s, inode_of_a(s)); }, bad_name, moved},
      {"UnusedLeaseAndInode", [](Scene& s) { make_unused(s, lease_of_a(s), 2); }, leak, moved},
      {"UnusedRootDirectory", [](Scene& s) { make_unused(s, s.geometry().file_table, 2); },
       bad_name},
      {"UnusedDirectory", [](Scene& s) { make_unused(s, s.geometry().lease(s.dir.index), 2); },
       bad_name, kept, true},
      {"UnusedBucket", [](Scene& s) { make_unused(s, s.geometry().directory(s.many.index)); },
       bad_name},
  };
}

List destroyed_records() {
  return {
      {"Superblock", [](Scene& s) { s.garble(superblock_address); }, damaged_record},
      {"SuperblockCopy", [](Scene& s) { s.wipe(superblock_copy_address); }, damaged_record},
      {"Slot", [](Scene& s) { s.garble(s.geometry().slot_table); }, damaged_record},
      {"AllSlots", [](Scene& s) { s.wipe(s.geometry().slot_table, s.geometry().slot_count()); },
       damaged_record},
      {"Event", [](Scene& s) { s.garble(s.geometry().event_table); }, damaged_event},
      {"Region", [](Scene& s) { s.garble(s.region_of(s.first_block_of(s.a))); }, damaged_record},
      {"AllRegions", [](Scene& s) { s.wipe(s.geometry().region_table, s.geometry().regions); },
       damaged_record},
      {"Lease", [](Scene& s) { s.garble(lease_of_a(s)); }, damaged_record},
      {"WipedLease", [](Scene& s) { s.wipe(lease_of_a(s)); }, damaged_record},
      {"Inode", [](Scene& s) { s.garble(inode_of_a(s)); }, damaged_record, moved},
      {"WipedInode", [](Scene& s) { s.wipe(inode_of_a(s)); }, damaged_record, moved},
      {"LeaseAndInode", [](Scene& s) { s.garble(lease_of_a(s), 2); }, damaged_record, moved},
      {"WipedLeaseAndInode", [](Scene& s) { s.wipe(lease_of_a(s), 2); }, damaged_record, moved},
      {"RootDirectory", [](Scene& s) { s.garble(s.geometry().file_table, 2); }, damaged_record},
      {"WipedRootDirectory", [](Scene& s) { s.wipe(s.geometry().file_table, 2); }, damaged_record},
      {"Directory", [](Scene& s) { s.garble(s.geometry().inode(s.dir.index)); }, damaged_record,
       kept, true},
      {"WipedDirectory", [](Scene& s) { s.wipe(s.geometry().lease(s.dir.index), 2); },
       damaged_record, kept, true},
      {"Xattrs", [](Scene& s) { s.garble(s.geometry().xattrs(s.a.index), 4); }, damaged_record},
      {"Bucket", [](Scene& s) { s.garble(root_bucket(s)); }, damaged_record},
      {"WipedBucket", [](Scene& s) { s.wipe(s.geometry().directory(s.many.index)); },
       damaged_record},
      {"SharedBuckets",
       [](Scene& s) { s.garble(s.geometry().name_table, s.geometry().name_buckets()); },
       damaged_record},
      {"WipedMapBlock", [](Scene& s) { s.wipe(s.first_leaf_of(s.a).copies[0], block_sectors); },
       degraded_mirror},
      {"WipedLeafPage", [](Scene& s) { s.wipe(s.first_leaf_of(s.a)); }, damaged_map,
       moved_with_holes},
      {"WipedRootCopy", [](Scene& s) { s.wipe(s.root_of(s.a).copies[1], page_sectors); },
       degraded_mirror},
      {"OneRootCopy", [](Scene& s) { s.garble(s.root_of(s.a).copies[0]); }, degraded_mirror},
      {"OneLeafCopy", [](Scene& s) { s.garble(s.first_leaf_of(s.a).copies[1]); }, degraded_mirror},
      {"RootPage", [](Scene& s) { s.garble(s.root_of(s.a)); }, damaged_map, emptied},
      {"WipedRootPage", [](Scene& s) { s.wipe(s.root_of(s.a)); }, damaged_map, emptied},
      {"WipedAndGarbledRootPage",
       [](Scene& s) { s.wipe(s.root_of(s.a)), s.garble(s.root_of(s.a).copies[1]); }, damaged_map,
       emptied},
      {"LeafPage", [](Scene& s) { s.garble(s.first_leaf_of(s.a)); }, damaged_map, moved_with_holes},
  };
}

List wrong_space() {
  return {
      {"Overlap",
       [](Scene& s) { map_in_a(s, s.first_block_of(s.b)); },
       overlap,
       moved,
       false,
       {"/a.raw"}},
      {"OverlapWithAMap",
       [](Scene& s) { map_in_a(s, s.peek<RootPage>(s.root_of(s.b).copies[0]).map_blocks[0]); },
       overlap,
       moved,
       false,
       {"a.raw"}},
      {"OverlapInOneFile",
       [](Scene& s) { map_in_a(s, s.first_block_of(s.a)); },
       overlap,
       moved_with_holes,
       false,
       {"a.raw"}},
      {"MarkedFree", [](Scene& s) { s.set_bit(s.first_block_of(s.a), false); }, marked_free, moved},
      {"Leak", [](Scene& s) { s.set_bit(last_block(s), true); }, leak},
      {"PastTheEnd", [](Scene& s) { map_in_a(s, last_block(s) + 1); }, out_of_range, moved},
      {"LiveCount", [](Scene& s) { edit_root_of_a(s, [](RootPage& root) { --root.live_blocks; }); },
       wrong_counter},
      // Nothing tells this from a leaf that has gone back in time.
      {"HighLiveCount",
       [](Scene& s) { edit_root_of_a(s, [](RootPage& root) { ++root.live_blocks; }); },
       wrong_counter, moved},
      {"MappedEnd",
       [](Scene& s) { edit_root_of_a(s, [](RootPage& root) { root.mapped_end = {301}; }); },
       wrong_counter},
      {"UsedCount",
       [](Scene& s) {
         s.edit<SlotRecord>(s.geometry().slot({1}), [](SlotRecord& slot) { ++slot.bulletin.used; });
       },
       wrong_counter},
      {"MirrorsDisagree",
       [](Scene& s) {
         s.edit<RootPage>(s.root_of(s.a).copies[0], [](RootPage& root) { ++root.size; });
       },
       mirrors_disagree, moved},
      {"ForgottenDiscard",
       [](Scene& s) {
         s.set_bit(last_block(s), true);
         edit_root_of_a(s, [&](RootPage& root) {
           root.entries[7] = MapEntry::discarded(last_block(s));
           ++root.discarded_blocks;
         });
       },
       stranded},
  };
}

void edit_inode(Scene& s, FileId file, auto change) {
  s.edit<InodeRecord>(s.geometry().inode(file.index), change);
}

List wrong_claims_and_names() {
  return {
      {"LeaseFromTheFuture",
       [](Scene& s) {
         s.edit<LeaseRecord>(lease_of_a(s), [](LeaseRecord& lease) { lease.writer = {{0}, 9}; });
       },
       bad_claim},
      {"RegionFromTheFuture",
       [](Scene& s) {
         s.edit<RegionRecord>(s.geometry().region_table, [](RegionRecord& region) {
           region.owner = {{0}, 9};
           region.zeroed = false;
         });
       },
       bad_claim},
      {"GarbledLocks", [](Scene& s) { s.garble(s.geometry().directory(s.a.index)); },
       damaged_record},
      {"LockOfALaterLife",
       [](Scene& s) { lock_a(s, {0, {{{every_byte, true}, false, 1}}, {{{0}, 99}}}); }, bad_claim},
      {"LocksOfALaterFile", [](Scene& s) { lock_a(s, {.generation = 5}); }, bad_claim},
      {"FailedReplay",
       [](Scene& s) {
         s.edit<LeaseRecord>(lease_of_a(s), [](LeaseRecord& lease) { lease.damaged = true; });
       },
       damaged_map, moved},
      {"NameTwiceInIndex",
       [](Scene& s) {
         s.edit<BucketRecord>(root_bucket(s), [](BucketRecord& bucket) {
           bucket.entries.push_back(bucket.entries[0]);
         });
       },
       bad_name},
      {"EntryWithoutFile",
       [](Scene& s) {
         s.edit<BucketRecord>(root_bucket(s),
                              [](BucketRecord& bucket) { bucket.entries.push_back({{42}, 0, 1}); });
       },
       bad_name},
      {"ParentIsAFile",
       [](Scene& s) { edit_inode(s, s.a, [&](InodeRecord& inode) { inode.parent = s.b; }); },
       bad_name, moved},
      {"EmptyName",
       [](Scene& s) { edit_inode(s, s.a, [](InodeRecord& inode) { inode.name = ""; }); }, bad_name,
       moved},
      {"Cycle",
       [](Scene& s) { edit_inode(s, s.dir, [&](InodeRecord& inode) { inode.parent = s.dir; }); },
       bad_name, kept, true},
      {"UnfinishedRepair",
       [](Scene& s) {
         s.edit<Superblock>(superblock_address,
                            [](Superblock& block) { block.under_repair = true; });
       },
       unfinished_repair},
  };
}

}  // namespace

const List& all_damage() {
  static const List all = [] {
    List list;
    for (const List& part :
         {destroyed_records(), records_made_unused(), wrong_space(), wrong_claims_and_names()}) {
      list.insert(list.end(), part.begin(), part.end());
    }
    return list;
  }();
  return all;
}

}  // namespace atsfs::check
