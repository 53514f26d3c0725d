#include "restart/kept_records.h"

#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>

#include "base/file_descriptor.h"
#include "base/units.h"
#include "fuse/admitted_writes.h"
#include "fuse/nodes.h"

namespace atsfs::fuse {
namespace {

constexpr uint64_t keys = 50;

class Records : public testing::Test {
 protected:
  Records() {
    constexpr uint64_t bytes = 2 * MiB;
    EXPECT_EQ(ftruncate(file_.number(), bytes), 0);
    void* start = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file_.number(), 0);
    bytes_ = {static_cast<uint8_t*>(start), bytes};
  }
  ~Records() override { munmap(bytes_.data(), bytes_.size()); }

  SharedMemory memory() const { return {file_.number(), 0, bytes_}; }

 private:
  FileDescriptor file_{memfd_create("records", MFD_CLOEXEC)};
  std::span<uint8_t> bytes_;
};

// Step n leaves n % 100 + 1 copies of n under the key n % keys.
void take_step(KeptRecords& records, uint64_t step) {
  records.put_all<uint64_t>(Shelf::locks, step % keys, std::vector(step % 100 + 1, step));
}

TEST_F(Records, ShelvesAreApartAndWhatIsErasedStaysSo) {
  KeptRecords first(memory());
  first.put(Shelf::openings, 7, 1);
  first.put(Shelf::locks, 7, 2);
  first.put(Shelf::locks, 8, 3);
  first.erase(Shelf::locks, 8);
  const std::vector<std::pair<uint64_t, int>> left{{7, 2}};
  EXPECT_EQ(KeptRecords(memory()).all<int>(Shelf::locks), left);
}

TEST_F(Records, AFieldThatTheLastVersionLackedHasItsDefault) {
  struct Earlier {
    uint64_t kept;
  };
  struct Later {
    uint64_t kept = 0, added = 7;
  };
  KeptRecords(memory()).put_all<Earlier>(Shelf::locks, 1, std::vector<Earlier>{{1}, {2}});
  const auto later = KeptRecords(memory()).all<Later>(Shelf::locks);
  ASSERT_EQ(later.size(), 2u);
  EXPECT_EQ(later[1].second.kept, 2u);
  EXPECT_EQ(later[1].second.added, 7u);

  KeptRecords(memory()).put_all<Later>(Shelf::locks, 1, std::vector<Later>{{3, 9}, {4, 9}});
  const auto earlier = KeptRecords(memory()).all<Earlier>(Shelf::locks);
  ASSERT_EQ(earlier.size(), 2u);
  EXPECT_EQ(earlier[1].second.kept, 4u);
}

TEST_F(Records, TheNextDaemonKnowsThatAFileHasShrunkUnderItsNode) {
  const FileId file = FileId::from_inode_number(7);
  KeptRecords records(memory());
  Nodes nodes(records);
  const uint64_t node = nodes.look_up(1, file, {.bytes = 8});
  nodes.check(node, {.bytes = 4});
  KeptRecords inherited(memory());
  Nodes next(inherited);
  EXPECT_TRUE(next.at(node).has_shrunk());
  EXPECT_NE(next.look_up(2, file, {.bytes = 4}), node);
}

TEST_F(Records, AnAppendThatHasLostItsPlaceIsNotGivenItBackByALaterDaemon) {
  const FileId file = FileId::from_inode_number(7);
  KeptRecords records(memory());
  Nodes nodes(records);
  const uint64_t node = nodes.look_up(1, file, {.bytes = 8});
  std::vector<KeptRequests::Buffer> writes(2);
  for (uint64_t offset = 7; KeptRequests::Buffer & write : writes) {
    write.header = {.opcode = FUSE_WRITE, .nodeid = node};
    write.note.is_admitted = true;
    reinterpret_cast<fuse_write_in*>(write.body)->offset = offset++;
  }
  for (uint64_t size : {8, 16}) {
    AdmittedWrites inherited(nodes);
    for (KeptRequests::Buffer& write : writes) inherited.add(write);
    inherited.note_size(FileId::from_inode_number(6), 0);
    inherited.note_size(file, size);
  }
  EXPECT_TRUE(writes[0].note.is_admitted);
  EXPECT_FALSE(writes[1].note.is_admitted);
}

TEST_F(Records, AKillLeavesEveryStepUpToSomePoint) {
  uint64_t next = 0;
  for (KeptRecords records(memory()); next < keys; ++next) take_step(records, next);
  for (int round = 0; round < 200; ++round) {
    const pid_t child = fork();
    if (child == 0) {
      for (KeptRecords records(memory());; ++next) take_step(records, next);
    }
    usleep(500 + round * 10);
    kill(child, SIGKILL);
    waitpid(child, nullptr, 0);

    std::map<uint64_t, uint64_t> copies;
    for (auto [key, step] : KeptRecords(memory()).all<uint64_t>(Shelf::locks)) ++copies[step];
    ASSERT_EQ(copies.size(), keys);
    ASSERT_GE(copies.rbegin()->first + 1, next);
    next = copies.rbegin()->first + 1;
    ASSERT_EQ(copies.begin()->first, next - keys);
    for (auto [step, count] : copies) ASSERT_EQ(count, step % 100 + 1);
  }
}

}  // namespace
}  // namespace atsfs::fuse
