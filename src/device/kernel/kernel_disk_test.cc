// The parts of the kernel back end that need no kernel. tests/storage/ has the rest, in a guest.
#include "device/kernel/kernel_disk.h"

#include <gmock/gmock.h>
#include <liburing.h>

#include <fstream>
#include <latch>

#include "base/hooks.h"
#include "device/kernel/blocking_calls.h"
#include "device/kernel/iscsi_portals.h"
#include "device/kernel/multipath_config.h"
#include "device/kernel/notice_watch.h"
#include "device/kernel/pass_through.h"
#include "device/kernel/path_lock.h"
#include "device/scsi/scsi.h"

namespace atsfs {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

template <typename T>
std::string refusal(const Result<T>& result) {
  return result ? "" : result.error().message;
}

// The root directory of a machine with one map, 254:0, of two iSCSI disks.
class KernelDiskTest : public testing::Test {
 protected:
  KernelDiskTest() {
    std::string pattern = testing::TempDir() + "atsfs-sysfs-XXXXXX";
    root_ = fs::canonical(mkdtemp(pattern.data()));
    put("sys/dm-0/dm/uuid", "mpath-3600abc");
    link("sys/dev/block/254:0", "sys/dm-0");
    add_disk("sdb", 2);
    add_disk("sda", 3);
  }
  ~KernelDiskTest() override { fs::remove_all(root_); }

  void put(const fs::path& file, const std::string& text) {
    fs::create_directories((root_ / file).parent_path());
    std::ofstream(root_ / file) << text << "\n";
  }
  void link(const fs::path& from, const fs::path& to) {
    fs::create_directories((root_ / from).parent_path());
    fs::create_symlink(root_ / to, root_ / from);
  }
  static fs::path device(int host) {
    return fmt::format("sys/host{0}/session{0}/target{0}:0:0/{0}:0:0:0", host);
  }
  void add_disk(const std::string& name, int host) {
    fs::path block = device(host) / "block" / name;
    put(device(host) / "scsi_disk", "");
    put(device(host) / "ioerr_cnt", "0x9");
    put(block / "queue/max_hw_sectors_kb", "32767");
    put(block / "queue/max_segments", "64");
    put(fmt::format("sys/class/iscsi_session/session{}/targetname", host), "iqn.target");
    put(fmt::format("sys/class/iscsi_connection/connection{}:0/local_port", host), "40000");
    link(block / "device", device(host));
    link(fmt::format("sys/class/scsi_device/{}:0:0:0/device", host), device(host));
    link("sys/dm-0/slaves/" + name, block);
  }
  std::string refusal_under(const std::string& config) {
    put("etc/multipath.conf", config);
    return refusal(disks_behind("254:0", root_));
  }
  std::shared_ptr<PathLock> lock() {
    auto made = std::make_shared<PathLock>(KernelDisk{.address = "2:0:0:0"}, root_ / "run");
    EXPECT_EQ(made->try_to_take(), true);
    return made;
  }
  NoticeWatch& settled_watch() {
    EXPECT_FALSE(watch_.emplace(*disk_at("2:0:0:0", root_)).has_news());
    return *watch_;
  }
  std::optional<NoticeWatch> watch_;
  void count_failures(int count) { put(device(2) / "ioerr_cnt", fmt::format("{:#x}", 9 + count)); }

  fs::path root_;
};

TEST_F(KernelDiskTest, AMapGivesItsMembersByAddress) {
  auto disks = disks_behind("254:0", root_);
  ASSERT_EQ(refusal(disks), "");
  ASSERT_EQ(disks->size(), 2u);
  EXPECT_EQ(disks->front().name, "sdb");
  EXPECT_EQ(disks->front().nexus, "session2");
  EXPECT_EQ(disks->front().max_transfer_bytes, 256 * KiB);
}

TEST_F(KernelDiskTest, AFibreChannelPathIsKnownByItsPort) {
  put("sys/host5/rport-5:0-1/target5:0:1/5:0:1:7/block/sdq/size", "1");
  link("sys/class/scsi_device/5:0:1:7/device", "sys/host5/rport-5:0-1/target5:0:1/5:0:1:7");
  put("sys/class/fc_transport/target5:0:1/port_name", "0x5001");
  EXPECT_EQ(disk_at("5:0:1:7", root_)->nexus, "0x5001");
}

TEST_F(KernelDiskTest, AMapOfPartitionsIsRefused) {
  put(device(3) / "block/sda/partition", "1");
  EXPECT_THAT(refusal_under(""), HasSubstr("sda is a partition"));
}

TEST_F(KernelDiskTest, PathsThatLioTakesForOneAreRefused) {
  for (int host : {2, 3}) put(device(host) / "vendor", "LIO-ORG ");
  EXPECT_EQ(refusal_under(""), "");  // our own sessions have names of their own
  setenv("ATSFS_TEST_KERNEL_PATHS", "1", true);
  EXPECT_THAT(refusal_under(""), HasSubstr("give each path its own"));
  put("sys/class/iscsi_session/session3/initiatorname", "iqn.second");
  EXPECT_EQ(refusal_under(""), "");
  unsetenv("ATSFS_TEST_KERNEL_PATHS");
}

TEST_F(KernelDiskTest, AnIscsiDiskTellsHowToLogInToItsPortal) {
  auto disks = disks_behind("254:0", root_).value();
  EXPECT_TRUE(failed_with(portals_of(disks, root_), Code::not_ready));
  put("sys/class/iscsi_session/session3/initiatorname", "iqn.host");
  put("sys/class/iscsi_session/session3/password", "(null)");
  put("sys/class/iscsi_connection/connection3:0/persistent_address", "fd00::1");
  put("sys/class/iscsi_connection/connection3:0/persistent_port", "3261");
  put("sys/class/iscsi_host/host3/netdev", "eth7");
  put("sys/class/net/eth7/mtu", "9000");
  const IscsiLogin login = portals_of(disks, root_).value().at(0);
  EXPECT_EQ(login.portal, "[fd00::1]:3261");
  EXPECT_EQ(login.initiator, "iqn.host");
  EXPECT_EQ(login.chap_secret, "");
  EXPECT_EQ(login.interface, "eth7");

  disks[0].needs_own_login = false;  // as on Fibre Channel
  EXPECT_THAT(refusal(portals_of(disks, root_)), HasSubstr("one kind of path"));
  disks.pop_back();
  EXPECT_TRUE(portals_of(disks, root_).value().empty());
}

TEST_F(KernelDiskTest, OnlyAKeyForThisLunIsRefused) {
  auto entry = [](const std::string& wwid) {
    return "multipaths {\n multipath {\n reservation_key 0x1\n wwid \"" + wwid + "\"\n }\n" +
           " multipath{\n wwid 3600abc\n alias vms\n }\n}";
  };
  EXPECT_EQ(refusal_under("defaults {\n no_path_retry queue\n # reservation_key 0x1\n}"), "");
  EXPECT_EQ(refusal_under(entry("3600other")), "");
  EXPECT_THAT(refusal_under(entry("3600abc")), HasSubstr("reservation_key"));
  EXPECT_THAT(refusal_under("defaults\n{\n\treservation_key 0x1 }"), HasSubstr("reservation_key"));

  put("etc/multipath/conf.d/keys.conf", "defaults {\n reservation_key file\n}");
  put("etc/multipath/prkeys", "#x0000000000000001 3600abc\n0x0000000000000001 3600other");
  EXPECT_EQ(refusal_under(""), "");
  put("etc/multipath/prkeys", "0x0000000000000001 3600abc");
  EXPECT_THAT(refusal_under(""), HasSubstr("prkeys"));
}

TEST_F(KernelDiskTest, ALockHasOneHolder) {
  auto first = lock();
  PathLock second({.address = "2:0:0:0"}, root_ / "run");
  EXPECT_EQ(second.try_to_take(), false);
  first.reset();
  EXPECT_EQ(second.try_to_take(), true);
}

TEST_F(KernelDiskTest, AnAddressThatPassesToAnotherLunHasAnotherLock) {
  auto lock_of = [&](std::string wwid) {
    return PathLock({.address = "2:0:0:0", .wwid = std::move(wwid)}, root_ / "run");
  };
  {
    PathLock first = lock_of("naa.1");
    EXPECT_EQ(first.try_to_take(), true);
    EXPECT_EQ(lock_of("naa.1").try_to_take(), false);
    EXPECT_EQ(lock_of("naa.2").try_to_take(), true);
    EXPECT_EQ(lock_of("").try_to_take(), false);
  }
  const auto as_an_older_program = lock();
  EXPECT_EQ(lock_of("naa.1").try_to_take(), false);
}

// A lock whose LUN has no name uses the file that an older program does.
TEST_F(KernelDiskTest, AnOwedResetOutlastsAnUpgradeAndARollback) {
  auto taken = [&](std::string wwid) {
    auto made = std::make_unique<PathLock>(
        KernelDisk{.address = "2:0:0:0", .wwid = std::move(wwid)}, root_ / "run");
    EXPECT_EQ(made->try_to_take(), true);
    return made;
  };
  for (const auto& [last, next] : {std::pair{"", "naa.1"}, std::pair{"naa.1", ""}}) {
    for (const auto leave : {&PathLock::note_change_sent, &PathLock::note_reset_owed}) {
      SCOPED_TRACE(fmt::format("from '{}' to '{}'", last, next));
      fs::remove_all(root_ / "run");
      (*taken(last).*leave)();
      EXPECT_TRUE(taken(next)->is_reset_owed());
      EXPECT_TRUE(taken(next)->is_reset_owed());  // to look pays nothing
      taken(next)->note_reset_done();
      EXPECT_FALSE(taken(next)->is_reset_owed());
    }
  }
  fs::remove_all(root_ / "run");
  auto orderly = taken("naa.1");
  orderly->note_change_sent();
  orderly->note_change_back();
  orderly.reset();
  EXPECT_FALSE(taken("")->is_reset_owed());
  EXPECT_FALSE(taken("naa.1")->is_reset_owed());
}

TEST_F(KernelDiskTest, AFailureIsNewsOnce) {
  NoticeWatch& seen = settled_watch();
  count_failures(2);
  EXPECT_TRUE(seen.has_news());
  EXPECT_FALSE(seen.has_news());
#ifdef ATSFS_TEST_HOOKS
  remove_guard("kernel_failures_are_counted");
  count_failures(3);
  EXPECT_FALSE(seen.has_news());
  remove_guard("");
#endif
}

TEST_F(KernelDiskTest, ALoginByTheKernelIsNews) {
  NoticeWatch& seen = settled_watch();
  put("sys/class/iscsi_connection/connection2:0/local_port", "40001");
  EXPECT_TRUE(seen.has_news());
  EXPECT_FALSE(seen.has_news());
#ifdef ATSFS_TEST_HOOKS
  remove_guard("kernel_logins_are_noticed");
  put("sys/class/iscsi_connection/connection2:0/local_port", "40002");
  EXPECT_FALSE(seen.has_news());
  remove_guard("");
#endif
}

TEST(PassThroughTest, OnlyTheArraysOwnAnswerEndsACommand) {
  auto decode = [](uint8_t status, uint16_t host_status, Bytes sense = {}) {
    return decode_reply({}, {.sbp = sense.data(),
                             .status = status,
                             .sb_len_wr = uint8_t(sense.size()),
                             .host_status = host_status});
  };
  EXPECT_EQ(decode(0x00, 0).outcome, Outcome::good);
  for (uint16_t host_status = 1; host_status <= 0x14; ++host_status) {
    EXPECT_EQ(decode(0x00, host_status).outcome, Outcome::lost) << host_status;
  }
  EXPECT_EQ(decode(0x18, 0x11).outcome, Outcome::reservation_conflict);
  EXPECT_EQ(decode(0x02, 0).outcome, Outcome::lost);
  EXPECT_EQ(decode(0x02, 0x10, {0x72, 0x0E, 0x1D, 0}).sense.key, 0x0E);
  EXPECT_EQ(decode(0x02, 0, {0xF0, 0, 6, 0, 0, 0, 0, 10, 0, 0, 0, 0, 0x29, 1}).sense.code, 0x2901);
  // A deferred error means that a write is gone. It is sent again if it still awaits its flush.
  EXPECT_EQ(decode(0x02, 0, {0xF1, 0, 3, 0, 0, 0, 0, 10, 0, 0, 0, 0, 0x0C, 0}).outcome,
            Outcome::lost);
  EXPECT_EQ(decode(0x02, 0, {0x73, 0x03, 0x0C, 0}).outcome, Outcome::lost);
}

TEST(BounceBufferTest, AnyPageThatWasNotFilledShows) {
  constexpr size_t bytes = 8 * KiB + sector_bytes;
  for (size_t missing : {4 * KiB - sector_bytes, 8 * KiB - sector_bytes, 8 * KiB, bytes}) {
    BounceBuffer buffer(bytes);
    buffer.mark();
    for (size_t at = 0; at < bytes; at += sector_bytes) {
      if (at != missing) std::ranges::fill(buffer.bytes().subspan(at, sector_bytes), 7);
    }
    EXPECT_EQ(buffer.has_a_mark(), missing < bytes) << missing;
    buffer.recycle();
  }
}

TEST(PassThroughTest, AReadThatMovedNoDataIsNoSuccessWhateverTheDriverSays) {
  SectorBytes sector{};
  const iovec into = as_iovec(sector);
  const Command command = scsi::read({0}, {&into, 1});
  PassThrough request(command);
  const std::array<io_uring_cqe, 2> success{};
  request.take(success[0]);
  const Reply reply = request.reply(command);
  EXPECT_EQ(reply.outcome, Outcome::check_condition);
  request.deliver(reply, command.data_in);
  EXPECT_TRUE(is_all_zeros(sector));
}

TEST(BlockingCallsTest, AbandonedWorkIsBusyUntilItEnds) {
  EventLoop loop;
  BlockingCalls calls(loop);
  auto began = std::make_shared<std::latch>(1), may_end = std::make_shared<std::latch>(1);
  loop.schedule(0ms, [&] {
    began->wait();
    calls.abandon();
  });
  EXPECT_FALSE(loop.run(calls.run([began, may_end] {
    began->count_down();
    may_end->wait();
  })));
  EXPECT_TRUE(loop.run(calls.run([] {})));
  EXPECT_TRUE(calls.is_busy());
  may_end->count_down();
  while (calls.is_busy()) std::this_thread::sleep_for(1ms);
}

}  // namespace
}  // namespace atsfs
