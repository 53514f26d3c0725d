// `format --force` over a volume that has hosts: it refuses, or none of them writes again.
#include <gmock/gmock.h>

#include "layout/marks.h"
#include "tests/check/scene.h"

namespace atsfs::check {
namespace {

// The parameter is whether fencing is timed.
class Reformat : public testing::TestWithParam<bool> {};
INSTANTIATE_TEST_SUITE_P(Fencing, Reformat, testing::Bool(),
                         [](const auto& test) { return test.param ? "Timed" : "Reservations"; });

sim::ClusterOptions options_for(bool timed, bool mounted) {
  sim::ClusterOptions options{.hosts = 1, .mount_all = mounted};
  options.array.zeroing_per_mib = 20ms;  // so that no host is late enough to mount the new volume
  options.format.stale_window = 3s;
  options.format.timed_fencing = timed;
  options.format.max_io_delay = timed ? 5s : 0s;
  if (timed) options.array.reservations = san::Reservations::none;
  return options;
}

Task<Status> reformat(sim::SimulatedCluster& cluster, Device& device) {
  FormatOptions options = cluster.options().format;
  options.force = true;
  return format_volume(cluster.world(), device, options);
}

void expect_host_shut_out(sim::SimulatedCluster& cluster) {
  int changes = 0;
  cluster.audit = [&](sim::Life&, const san::AuditEvent& event) {
    changes += event.changed_medium;
  };
  cluster.run_for(2min);
  cluster.audit = nullptr;
  EXPECT_EQ(changes, 0);
  EXPECT_FALSE(cluster.life(0).is_serving());
}

TEST_P(Reformat, ShutsOutAHostThatMountsAtAnyMomentOfIt) {
  int refused = 0, shut_out = 0;
  for (Duration delay = 0us;; delay += 50us) {
    SCOPED_TRACE(format_duration(delay));
    sim::SimulatedCluster cluster(options_for(GetParam(), false));
    Device& device = cluster.open_device("reformat");
    if (delay == 0us) must(cluster.mount(0));
    TaskGroup format(cluster.world());
    format.spawn(reformat(cluster, device));
    cluster.run_for(delay);
    SectorBytes superblock;
    cluster.array().peek(superblock_address, superblock);
    if (delay > 0us && !is_all_zeros(superblock)) cluster.start(0);
    const Status status = cluster.run(format.join());
    if (!cluster.has_started(0)) break;
    ASSERT_TRUE(status || failed_with(status, Code::busy));
    ++(status ? shut_out : refused);
    if (status) expect_host_shut_out(cluster);
  }
  EXPECT_GT(refused, 0);
  EXPECT_GT(shut_out, 10);
}

TEST_P(Reformat, ShutsOutAHostThatWasCutOffThroughout) {
  sim::SimulatedCluster cluster(options_for(GetParam(), true));
  cluster.array().inject({san::Effect::cut_off, {.host = "h0"}, 1min});
  must(cluster.run(reformat(cluster, cluster.open_device("reformat"))));
  // As when the new volume has fewer slots.
  cluster.array().poke(cluster.geometry().slot_table, Bytes(sector_bytes));
  expect_host_shut_out(cluster);
}

TEST_P(Reformat, RefusesLiveHostsThoughTheSuperblockIsZeros) {
  for (uint64_t sectors : {1, 128}) {
    sim::SimulatedCluster cluster(options_for(GetParam(), true));
    cluster.array().poke(superblock_address, Bytes(sectors * sector_bytes));
    const Status status = cluster.run(reformat(cluster, cluster.open_device("reformat")));
    ASSERT_TRUE(failed_with(status, Code::busy));
    EXPECT_THAT(status.error().message, testing::HasSubstr("in use by h0"));
    EXPECT_TRUE(cluster.life(0).is_serving());
  }
}

// The LUN then looks blank, and a write of the old volume may still be on its way.
TEST_P(Reformat, OutlastsTheWritesOfHostsWhoseSlotsAreZerosToo) {
  for (bool force : {true, false}) {
    sim::SimulatedCluster cluster(options_for(GetParam(), true));
    const auto image = must(cluster.run(cluster.volume(0).create_unnamed({}))).handle;
    const Bytes data(page_bytes, 1);
    const iovec buffer = as_iovec(data);
    must(cluster.run(image->write(0, {&buffer, 1})));
    const san::Scope writes{.host = "h0", .operations = {san::Operation::write}};
    cluster.array().inject({san::Effect::hold_in_fabric, writes, 4s});
    TaskGroup writing(cluster.world());
    writing.spawn(image->write(0, {&buffer, 1}));
    cluster.run_for(1ms);
    cluster.crash(0);
    cluster.array().poke(superblock_address, Bytes(2 * MiB));

    FormatOptions options = cluster.options().format;
    options.force = force;
    must(cluster.run(format_volume(cluster.world(), cluster.open_device("reformat"), options)));
    expect_host_shut_out(cluster);
    std::ignore = cluster.run(writing.join());
  }
}

// The old host's key is what kept its write out, and the new volume has no reservation.
TEST(ReformatForTimedFencing, OutlastsTheWritesThatAReservationKeptOut) {
  for (bool was_taken_over : {false, true}) {
    sim::ClusterOptions before = options_for(false, true);
    before.hosts = 2;
    sim::SimulatedCluster cluster(before);
    const auto image = must(cluster.run(cluster.volume(0).create_unnamed({}))).handle;
    const Bytes data(page_bytes, 1);
    const iovec buffer = as_iovec(data);
    must(cluster.run(image->write(0, {&buffer, 1})));
    const san::Scope writes{.host = "h0", .operations = {san::Operation::write}};
    cluster.array().inject({san::Effect::hold_in_fabric, writes, 59s});
    TaskGroup writing(cluster.world());
    for (uint64_t page = 0; page < 8; ++page) {  // unit attentions stop the first few
      writing.spawn(image->write(page * page_bytes, {&buffer, 1}));
    }
    cluster.run_for(1ms);
    cluster.crash(0);
    if (was_taken_over) cluster.run_for(10s);
    must(cluster.unmount(1));

    FormatOptions options = options_for(true, false).format;
    options.force = true;
    options.max_io_delay = 60s;
    must(cluster.run(format_volume(cluster.world(), cluster.open_device("reformat"), options)));
    expect_host_shut_out(cluster);
    std::ignore = cluster.run(writing.join());
  }
}

// The parameter is about the volume that is made meanwhile.
TEST_P(Reformat, SparesAVolumeThatIsMadeWhileItIsStalled) {
  sim::ClusterOptions options = options_for(GetParam(), false);
  options.array.reservations = san::Options{}.reservations;
  sim::SimulatedCluster cluster(options);
  Device& eraser = cluster.open_device("eraser");
  if (!GetParam()) {
    FormatOptions timed = options_for(true, false).format;  // which ends the reservation
    timed.force = true;
    must(cluster.run(format_volume(cluster.world(), eraser, timed)));
  }
  cluster.array().poke(superblock_address, Bytes(2 * MiB));

  Device& slow = cluster.open_device("slow");
  const san::Scope registration{.host = "slow", .operations = {san::Operation::reserve_out}};
  const auto stall = cluster.array().inject({san::Effect::hold_in_fabric, registration});
  TaskGroup format(cluster.world());
  FormatOptions late = options_for(false, false).format;
  late.new_lun = true;
  late.has_no_rival = !GetParam();  // so that only the keys can tell
  format.spawn(format_volume(cluster.world(), slow, late));
  ASSERT_TRUE(cluster.world().run_until([&] { return !cluster.array().held().empty(); }, 1min));
  options.format.new_lun = true;
  must(cluster.run(format_volume(cluster.world(), cluster.open_device("quick"), options.format)));
  SectorBytes made, found;
  cluster.array().peek(superblock_address, made);
  const size_t keys = cluster.array().reservations().registrations.size();

  cluster.array().clear(stall);
  EXPECT_TRUE(failed_with(cluster.run(format.join()), Code::busy));
  cluster.array().peek(superblock_address, found);
  EXPECT_TRUE(found == made);
  EXPECT_EQ(cluster.array().reservations().registrations.size(), keys);
}

// It is cut off for longer than any write may take, and its device would send each one again.
TEST_P(Reformat, SendsNothingMoreOnceAnotherFormatHasTakenItsPlace) {
  sim::SimulatedCluster cluster(options_for(GetParam(), false));
  TaskGroup format(cluster.world());
  format.spawn(reformat(cluster, cluster.open_device("slow")));
  SectorBytes found;
  auto has_begun = [&] {
    return cluster.array().peek(superblock_address, found), is_all_zeros(found);
  };
  ASSERT_TRUE(cluster.world().run_until(has_begun, 1min));
  const auto outage = cluster.array().inject({san::Effect::cut_off, {.host = "slow"}});

  FormatOptions timed = options_for(true, false).format;
  Device& quick = cluster.open_device("quick");
  EXPECT_TRUE(failed_with(cluster.run(format_volume(cluster.world(), quick, timed)), Code::exists));
  timed.force = true;
  must(cluster.run(format_volume(cluster.world(), cluster.open_device("forced"), timed)));
  auto start_of_the_lun = [&] {
    Bytes bytes(first_sector(cluster.geometry().first_data_block).value * sector_bytes);
    cluster.array().peek(superblock_address, bytes);
    return bytes;
  };
  const Bytes made = start_of_the_lun();
  cluster.array().clear(outage);
  EXPECT_FALSE(cluster.run(format.join()));
  EXPECT_TRUE(start_of_the_lun() == made);
}

TEST_P(Reformat, GoesOnThoughTheSectorOfItsMarkCannotBeRead) {
  sim::SimulatedCluster cluster(options_for(GetParam(), false));
  cluster.array().poke(format_mark_address, Bytes(sector_bytes, 1));
  const auto flaw = cluster.array().inject(
      {san::Effect::medium_error,
       {.operations = {san::Operation::read}, .sectors = {{format_mark_address.value, 1}}}});
  TaskGroup format(cluster.world());
  format.spawn(reformat(cluster, cluster.open_device("reformat")));
  auto is_mended = [&] {
    SectorBytes found;
    cluster.array().peek(format_mark_address, found);
    return is_all_zeros(found);
  };
  EXPECT_TRUE(cluster.world().run_until(is_mended, 10min));
  cluster.array().clear(flaw);
  EXPECT_TRUE(cluster.run(format.join()));
}

TEST(RemainsOfAVolume, AreFoundHoweverFewItsFiles) {
  for (uint64_t lun_bytes : {GiB, 100 * GiB}) {
    for (uint32_t hosts : {0, 2, 3}) {
      sim::ClusterOptions options = options_for(true, false);
      options.array.bytes = lun_bytes;
      options.format.max_files = 2;
      options.format.max_hosts = hosts;
      sim::SimulatedCluster cluster(options);
      cluster.array().poke(superblock_address, Bytes(2 * MiB));
      const Status status =
          cluster.run(refuse_remains_of_a_volume(cluster.world(), cluster.open_device("look"), {}));
      EXPECT_TRUE(failed_with(status, Code::exists)) << lun_bytes << " bytes, " << hosts;
    }
  }
}

TEST_P(Reformat, GoesOnOverDeadHostsThoughTheSuperblockIsZeros) {
  sim::SimulatedCluster cluster(options_for(GetParam(), true));
  cluster.crash(0);
  cluster.array().poke(superblock_address, Bytes(128 * sector_bytes));
  must(cluster.run(reformat(cluster, cluster.open_device("reformat"))));
}

}  // namespace
}  // namespace atsfs::check
