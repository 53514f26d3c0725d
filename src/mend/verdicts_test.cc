// The two tables of decisions, row by row.
#include <gtest/gtest.h>

#include "mend/file_verdict.h"
#include "mend/slot_verdict.h"

namespace atsfs::mend {
namespace {

const Geometry geometry(7, Shape{.host_slots = 4,
                                 .journal_capacity = 4,
                                 .files = 64,
                                 .region_blocks = 4,
                                 .max_regions = 4,
                                 .regions = 4}
                               .make_room_for_journals());
constexpr FileIndex its_index{9};

SlotRecord copy_of(SlotState state, uint32_t number) {
  return {.state = state, .number = number, .name = "h", .bulletin = {.journal_tail = {40}}};
}

TEST(SlotVerdict, ReplaysTheLastLifeUnlessSomethingShowsItsEnd) {
  using enum SlotState;
  const struct {
    SlotEvidence evidence;
    SlotState state;
    uint32_t number;
    uint64_t tail;
  } rows[] = {
      {{}, left, 1024, 0},
      {{copy_of(empty, 0)}, left, 1024, 0},
      {{copy_of(left, 3), 3, {7}, 3}, left, 1027, 0},
      {{copy_of(recovered, 3), 3, {7}, 0}, recovered, 1027, 0},
      {{copy_of(live, 3), 3, {7}, 3}, left, 1027, 0},
      {{copy_of(live, 3), 3, {7}, 2}, fencing, 3, 40},
      {{copy_of(live, 3), 3, {90}, 2}, fencing, 3, 90},
      {{copy_of(live, 3), 2, {90}, 2}, fencing, 3, 40},
      {{copy_of(fencing, 3), 3, {7}, 2}, fencing, 3, 40},
      {{copy_of(left, 3), 4, {7}, 3}, fencing, 4, 7},
      {{copy_of(live, 3), 4, {7}, 4}, left, 1028, 0},
      {{std::nullopt, 4, {7}, 3}, fencing, 4, 7},
      {{std::nullopt, 4, {7}, 5}, left, 1029, 0},
  };
  for (const auto& row : rows) {
    SCOPED_TRACE(&row - rows);
    const SlotRecord slot = slot_after(row.evidence);
    EXPECT_TRUE(slot.is_valid(geometry));
    EXPECT_EQ(slot.state, row.state);
    EXPECT_EQ(slot.number, row.number);
    EXPECT_EQ(slot.bulletin.journal_tail.value, row.tail);
    EXPECT_TRUE(slot.state == fencing ? slot.drained && !slot.recoverer : slot.sweep_due);
  }
}

enum class Copy { none, named, renamed_since, unlinked, of_an_earlier_file };
enum class Lease { lost, held, free };

FileEvidence evidence_of(Copy copy, Lease lease, bool has_entry, bool has_blocks) {
  FileEvidence evidence{.index = its_index, .last_generation = 5};
  evidence.root =
      RootPage{.file = {its_index, 5}, .live_blocks = has_blocks, .applied_tenure = {30}};
  if (lease != Lease::lost) {
    evidence.lease = LeaseRecord{.generation = 5, .in_use = lease == Lease::held, .tenure = {31}};
    if (lease == Lease::held) evidence.lease->writer = {{1}, 1};
  }
  if (copy != Copy::none) {
    evidence.copy = InodeRecord{.generation = copy == Copy::of_an_earlier_file ? 4u : 5u,
                                .linked = copy != Copy::unlinked,
                                .name = copy == Copy::renamed_since ? "old" : "name"};
  }
  if (has_entry) evidence.entries = {{hash_name(geometry, root_directory, "name"), 0, 9}};
  return evidence;
}

void expect_right_lease(const FileEvidence& evidence, const InodeRecord& inode, bool has_blocks) {
  const LeaseRecord lease = lease_after(evidence, inode, 0);
  EXPECT_EQ(lease.in_use, evidence.lease || inode.linked || has_blocks);
  EXPECT_EQ(lease.has_root, lease.in_use);
  EXPECT_EQ(lease.writer, evidence.lease ? evidence.lease->writer : Incarnation{});
  // A holder's journal goes on in its tenure, and nobody else's may ever count again.
  EXPECT_TRUE(lease.writer ? lease.tenure == Tenure{31} : lease.tenure > Tenure{31});
  EXPECT_TRUE(lease.in_use ? lease.generation == 5 && lease.reuse_count != 0
                           : lease.generation > 5);
}

TEST(FileVerdict, KeepsOnlyANameThatAnEntryProvesAndDropsNoData) {
  using enum Copy;
  for (Copy copy : {none, named, renamed_since, unlinked, of_an_earlier_file}) {
    for (Lease lease : {Lease::lost, Lease::held, Lease::free}) {
      for (int bits = 0; bits < 4; ++bits) {
        const bool has_entry = bits & 1, has_blocks = bits & 2;
        SCOPED_TRACE(testing::Message() << int(copy) << " " << int(lease) << " " << bits);
        const FileEvidence evidence = evidence_of(copy, lease, has_entry, has_blocks);
        const std::optional<InodeRecord> inode = inode_after(evidence, geometry);
        const bool keeps_its_name = lease != Lease::free && copy == named && has_entry;
        const bool is_gone =
            lease == Lease::free || (!has_entry && (copy == unlinked || !has_blocks));
        ASSERT_EQ(inode.has_value(), keeps_its_name || is_gone);
        if (!inode) continue;
        EXPECT_EQ(inode->linked, keeps_its_name);
        if (lease != Lease::free) expect_right_lease(evidence, *inode, has_blocks);
      }
    }
  }
}

TEST(FileVerdict, TheRootDirectoryNeedsOnlyACopy) {
  EXPECT_FALSE(inode_after({}, geometry));
  const InodeRecord root{.kind = FileKind::directory, .linked = true, .ownership = {.mode = 0751}};
  EXPECT_EQ(inode_after({.copy = root}, geometry)->ownership.mode, 0751u);
  const LeaseRecord lease = lease_after({}, root, 0);
  EXPECT_TRUE(lease.in_use && lease.generation == 0 && !lease.has_root);
}

TEST(FileVerdict, AClonesLeaseKeepsItsOriginWithOrWithoutANameOrAHolder) {
  for (const Copy copy : {Copy::named, Copy::unlinked}) {
    for (const Lease was : {Lease::lost, Lease::held}) {
      FileEvidence evidence = evidence_of(copy, was, copy == Copy::named, true);
      evidence.root->origin = {{{3}, 1}, {2}};
      evidence.root->is_flattening = true;
      const LeaseRecord lease = lease_after(evidence, evidence.copy, 0);
      EXPECT_TRUE(lease.in_use && lease.origin == evidence.root->origin);
      EXPECT_TRUE(lease.writer || lease.tidy_due);
    }
  }
}

}  // namespace
}  // namespace atsfs::mend
