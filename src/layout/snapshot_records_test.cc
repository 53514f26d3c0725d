// The limits of the table of snapshots and of a request.
#include <gtest/gtest.h>

#include "layout/snapshot_request.h"

namespace atsfs {
namespace {

const Geometry geometry(7, {.host_slots = 4, .files = 64, .region_blocks = 1});

size_t snapshots_that_fit(size_t name_bytes) {
  SnapshotTable table;
  while (table.fits(1)) table.snapshots.push_back({.name = std::string(name_bytes, 'n')});
  return table.snapshots.size() - 1;
}

TEST(SnapshotTable, HoldsFewerSnapshotsWithLongNames) {
  EXPECT_EQ(snapshots_that_fit(21), max_snapshots);
  EXPECT_EQ(snapshots_that_fit(40), 49);
  EXPECT_EQ(snapshots_that_fit(max_snapshot_name_bytes), 38);
}

TEST(SnapshotTable, RefusesWhatWouldMisleadItsReaders) {
  const SnapshotTable good{.epoch = {5},
                           .snapshots = {{.epoch = {0}, .name = "a"}, {.epoch = {2}, .name = "b"}},
                           .branches = {{{2}, {0}}, {{5}, {2}}}};
  EXPECT_TRUE(good.is_valid(geometry));
  const std::vector<void (*)(SnapshotTable&)> flaws{
      [](SnapshotTable& table) { table.snapshots[1].epoch = {0}; },
      [](SnapshotTable& table) { table.snapshots[1].epoch = {5}; },
      [](SnapshotTable& table) { table.snapshots[1].name = "a/b"; },
      [](SnapshotTable& table) { table.snapshots[1].size = 9 * TiB; },
      [](SnapshotTable& table) { table.snapshots[1].state = SnapshotState::closing; },
      [](SnapshotTable& table) { table.branches[0].parent = {2}; },
      [](SnapshotTable& table) { table.branches[1].first = {6}; },
      [](SnapshotTable& table) { std::swap(table.branches[0], table.branches[1]); }};
  for (const auto spoil : flaws) {
    SnapshotTable table = good;
    spoil(table);
    EXPECT_FALSE(table.is_valid(geometry));
  }
}

TEST(SnapshotRequest, TheLargestFitsInAnAttributeAndComesBack) {
  SnapshotRequest request{.name = std::string(max_snapshot_name_bytes, 'n'),
                          .files = std::vector<FileId>(max_files_per_request)};
  for (const Code code : {Code::exists, Code::fenced, Code::io}) {
    const std::string value = encode_request(request, geometry);
    EXPECT_TRUE(fits_in_sector(XattrRecord{.xattrs = {{request_xattr, value}}}));
    EXPECT_EQ(decode_request(value, geometry), request);
    EXPECT_FALSE(decode_request(value + "x", geometry));
    EXPECT_FALSE(decode_request(value.substr(1), geometry));
    request.fail_with({code, std::string(1000, 'm')});
    EXPECT_EQ(request.failure().code, code == Code::exists ? code : Code::io);
  }
}

}  // namespace
}  // namespace atsfs
