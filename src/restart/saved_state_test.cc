#include "restart/saved_state.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include "base/units.h"
#include "restart/memory_file.h"
#include "restart/spare_witness.h"

namespace atsfs {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class Saved : public testing::Test {
 protected:
  ~Saved() override {
    std::filesystem::remove(path_of_spare_witness(*lock_));
    std::filesystem::remove_all(directory_);
  }

  std::unique_ptr<SavedState> next_daemon(StoredFds inherited = {}) {
    return SavedState::open(loop_, directory_, *lock_, std::move(inherited)).value();
  }

  const std::filesystem::path directory_ = testing::TempDir() + fmt::format("run-{}", getpid());
  const std::unique_ptr<HostLock> lock_ = HostLock::acquire(directory_).value();
  EventLoop loop_;
};

TEST_F(Saved, ARecordThatCannotBeReplacedIsErased) {
  const RecordFiles records = next_daemon()->records(RecordKind::exports);
  ASSERT_TRUE(records.save("one", "old"));
  EXPECT_EQ(next_daemon()->records(RecordKind::exports).load("one"), "old");
  std::filesystem::create_directory(directory_ / "exports/draft");
  EXPECT_FALSE(records.save("one", "new"));
  EXPECT_THAT(records.names(), IsEmpty());
}

TEST_F(Saved, AnotherVersionKeepsOnlyTheGuestsFiles) {
  auto state = next_daemon();
  ASSERT_TRUE(state->records(RecordKind::exports).save("export", "text"));
  ASSERT_TRUE(state->records(RecordKind::guest_files).save("guest", ""));
  state->restart_record().bytes()[0] = 1;
  ASSERT_TRUE(lock_->set_saved_version(saved_state_version + 1));
  state = next_daemon();
  EXPECT_THAT(state->records(RecordKind::exports).names(), IsEmpty());
  EXPECT_THAT(state->records(RecordKind::guest_files).names(), ElementsAre("guest"));
  EXPECT_EQ(state->restart_record().bytes()[0], 0);
}

TEST_F(Saved, OnlyMemoryThatAFrontEndClaimsIsKept) {
  const StoredFdId claimed{1, 1}, unclaimed{2, 1};
  StoredFds kept;
  for (const StoredFdId id : {claimed, unclaimed}) {
    const auto file = MemoryFile::create("test", 4 * KiB).value();
    file->memory().as<uint64_t>() = id.owner;
    kept[id] = file->copy_of_descriptor().value();
  }
  const auto state = next_daemon(std::move(kept));
  const auto claim = [&](StoredFdId id, uint64_t bytes) {
    const auto closer = std::make_shared<BackgroundCloser>();
    return MemoryFile::inherit(state->descriptors().claim(id, closer), bytes);
  };
  EXPECT_FALSE(claim(claimed, 8 * KiB));
  state->end_restoring();
  EXPECT_EQ(claim(claimed, 4 * KiB).value()->memory().as<uint64_t>(), 1u);
  EXPECT_FALSE(claim(unclaimed, 4 * KiB));
}

}  // namespace
}  // namespace atsfs
