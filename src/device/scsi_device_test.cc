// Transfers, zeroing, lanes and the array's cache.
#include <numeric>

#include "device/scsi/lun_traits.h"
#include "tests/support/device_fixture.h"

namespace atsfs {
namespace {

using san::Effect;
using san::Operation;

constexpr Key alpha_key = DeviceRig::key_of(1), beta_key = DeviceRig::key_of(2);
constexpr san::PowerCut lose_everything{.loss = san::PowerCut::Loss::everything};

TEST(Transfer, AnySizeInAnyPieces) {
  DeviceRig rig;
  Device& device = rig.open("alpha");
  for (size_t piece_bytes : {5 * MiB, 4096UL, 100UL}) {
    Bytes sent(5 * MiB), received(5 * MiB);
    std::ranges::generate(sent, [&] { return uint8_t(rig.world.random()); });
    auto pieces_of = [&](std::span<uint8_t> bytes) {
      std::vector<iovec> pieces;
      for (size_t at = 0; at < bytes.size(); at += piece_bytes) {
        pieces.push_back(as_iovec(bytes.subspan(at, std::min(piece_bytes, bytes.size() - at))));
      }
      return pieces;
    };
    ASSERT_TRUE(rig.world.run(device.write({7}, pieces_of(sent), Lane::data)));
    ASSERT_TRUE(rig.world.run(device.read({7}, pieces_of(received), Lane::data)));
    EXPECT_TRUE(sent == received) << piece_bytes;
  }
}

TEST(Transfer, ErrorsOfTheArrayAreNotFinal) {
  DeviceRig rig;
  Device& device = rig.join("alpha", alpha_key);
  rig.array.inject({.effect = Effect::no_space, .count = 1});
  EXPECT_TRUE(failed_with(rig.write(device, 5, 1), Code::no_space));
  rig.array.inject({.effect = Effect::medium_error, .count = 1});
  EXPECT_TRUE(failed_with(rig.write(device, 5, 1), Code::io));
  rig.array.inject({.effect = Effect::busy, .duration = 90s});
  EXPECT_TRUE(rig.write(device, 5, 1));
}

TEST(Transfer, LargeSectorsAreRefused) {
  Bytes capacity(32);
  capacity[10] = 0x10;
  auto sectors = parse_capacity(capacity);
  ASSERT_TRUE(failed_with(sectors, Code::unsupported));
  EXPECT_THAT(sectors.error().message, testing::HasSubstr("4096-byte sectors"));
}

TEST(Transfer, PhysicalSectorsThatStraddlePagesAreRefused) {
  for (uint16_t lowest : {0, 1, 7}) {
    DeviceRig rig({.lowest_aligned_sector = lowest});
    std::vector<std::unique_ptr<Path>> paths;
    paths.push_back(
        std::make_unique<san::InProcessPath>(rig.world, rig.array, san::Nexus{"iqn:a"}));
    auto device = rig.world.run(open_paths(rig.world, std::move(paths)));
    ASSERT_EQ(device.has_value(), lowest == 0);
    if (device) rig.world.run((*device)->close());
    if (!device) EXPECT_THAT(device.error().message, testing::HasSubstr("no alignment offset"));
  }
}

TEST(Transfer, GrowthIsSeenAfterARefresh) {
  DeviceRig rig({.bytes = GiB});
  Device& device = rig.join("alpha", alpha_key);
  ASSERT_TRUE(rig.array.grow(2 * GiB));
  ASSERT_TRUE(rig.world.run(device.refresh_info()));
  EXPECT_EQ(device.info().sectors, 2 * GiB / sector_bytes);
}

TEST(Lanes, ControlPassesAFullDataLane) {
  DeviceRig rig;
  Device& device = rig.join("alpha", alpha_key);
  rig.array.inject({.effect = Effect::hold_inside, .scope = {.operations = {Operation::write}}});
  std::vector<Pending<Status>> writes;
  for (uint64_t i = 0; i < 300; ++i)
    writes.push_back(rig.start(rig.fill(device, {{100 + i}, 1}, 1)));
  EXPECT_LT(rig.count("alpha", Operation::write), 100u);
  EXPECT_EQ(rig.world.run(rig.swap(device, 1, 0, 1), 10ms), true);
  EXPECT_EQ(rig.world.run(rig.first_byte(device, 1, Lane::metadata), 10ms), 1);
  rig.release_everything();
  for (auto& write : writes) EXPECT_TRUE(write->value());
}

bool zeroes_exactly(DeviceRig& rig) {
  Device& device = rig.open("alpha");
  EXPECT_TRUE(rig.world.run(rig.fill(device, {{0}, 8192}, 9)));
  std::vector<Extent> extents{{{4096}, 2048}, {{3}, 2050}, {{3000}, 1}};
  EXPECT_TRUE(rig.world.run(device.zero(extents, Lane::background)));
  for (uint64_t sector = 0; sector < 8192; ++sector) {
    auto holds = [&](Extent extent) { return sector - extent.first.value < extent.sectors; };
    if (rig.on_medium(sector) != (std::ranges::any_of(extents, holds) ? 0 : 9)) return false;
  }
  return true;
}

bool zeroes_exactly(san::Options options) {
  DeviceRig rig(options);
  return zeroes_exactly(rig);
}

TEST(Zeroing, OnALunWhoseUnmapKeepsData) {
  expect_guarded("unmap_bit_needs_lbprz", [] { return zeroes_exactly({.unmap_zeroes = false}); });
}

TEST(Zeroing, OnALunThatIgnoresUnalignedUnmap) {
  EXPECT_TRUE(zeroes_exactly({.strict_unmap = true}));
}

TEST(Zeroing, OnALunThatIgnoresSomeUnmaps) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    DeviceRig rig({.advisory_unmap = true}, seed);
    EXPECT_TRUE(zeroes_exactly(rig)) << seed;
  }
}

TEST(Zeroing, WithinLimitsThatAreStatedOrNot) {
  using enum san::WriteSame;
  for (san::WriteSame offer : {unmapping, no_unmap_bit, none}) {
    for (uint64_t limit : {64 * KiB, MiB + sector_bytes}) {
      for (bool terse : {false, true}) {
        EXPECT_TRUE(zeroes_exactly({.write_same = offer,
                                    .write_same_limit = limit,
                                    .transfer_limit = limit,
                                    .terse = terse}))
            << int(offer) << " " << limit << " " << terse;
      }
    }
  }
}

TEST(Zeroing, AfterAnyNumberOfRejectionsHalfway) {
  for (uint64_t count : {1, 3, 6, 1000}) {
    DeviceRig rig;
    rig.array.inject({.effect = Effect::reject_halfway, .count = count});
    EXPECT_TRUE(zeroes_exactly(rig)) << count;
  }
}

TEST(Zeroing, ARejectionIsForgottenAtTheNextLogin) {
  DeviceRig rig;
  Device& device = rig.open("alpha");
  const Extent extent{{0}, 8};
  rig.array.inject({.effect = Effect::reject_halfway, .count = 2});
  ASSERT_TRUE(rig.world.run(device.zero({&extent, 1}, Lane::background)));
  EXPECT_EQ(device.info().zeroing, Zeroing::plain_writes);
  rig.array.drop_connections({});
  ASSERT_TRUE(rig.write(device, 5, 1));
  EXPECT_EQ(device.info().zeroing, Zeroing::unmapping_write_same);
}

TEST(Zeroing, NeighboursShareACommand) {
  DeviceRig rig;
  Device& device = rig.open("alpha");
  std::vector<Extent> extents;
  for (uint64_t block = 0; block < 1024; ++block) extents.push_back({{block * 2048}, 2048});
  ASSERT_TRUE(rig.world.run(device.zero(extents, Lane::background)));
  EXPECT_EQ(rig.count("alpha", Operation::write_same), 4u);
  EXPECT_EQ(rig.count("alpha", Operation::unmap), 0u);
}

// Sixteen sectors with gaps between them. `upset` may act while the first flush is held.
bool scattered_zeros_are_durable(DeviceRig& rig, const std::function<void()>& upset) {
  Device& device = rig.join("alpha", alpha_key);
  EXPECT_TRUE(rig.world.run(rig.fill(device, {{10}, 32}, 9)));
  std::vector<Extent> extents;
  for (uint64_t sector = 10; sector < 42; sector += 2) extents.push_back({{sector}, 1});
  rig.hold_next(Operation::flush, Effect::hold_inside, "alpha");
  const auto zeroed = rig.start(device.zero(extents, Lane::background));
  upset();
  rig.release_everything();
  rig.world.run_for(1s);
  EXPECT_TRUE(zeroed->value());
  rig.array.drop_cache();
  return std::ranges::all_of(extents, [&](Extent extent) {
    return rig.on_medium(extent.first.value) == 0 && rig.on_medium(extent.first.value + 1) == 9;
  });
}

TEST(Zeroing, ScatteredBlocksShareAFlush) {
  expect_guarded("change_without_fua_is_flushed", [] {
    DeviceRig rig;
    return scattered_zeros_are_durable(rig, [] {}) && rig.count("alpha", Operation::flush) == 2;
  });
}

TEST(Zeroing, ABatchThatIsLostBeforeItsFlushIsSentAgain) {
  expect_guarded("flush_must_cover_its_change", [] {
    DeviceRig rig({.login_attention = false});
    return scattered_zeros_are_durable(rig, [&] { rig.array.power_cut(lose_everything); });
  });
}

TEST(Zeroing, ABatchFailsIfOneOfItsCommandsKeepsFailing) {
  DeviceRig rig;
  Device& device = rig.join("alpha", alpha_key);
  rig.array.inject(
      {.effect = Effect::medium_error,
       .scope = {.operations = {Operation::write_same}, .sectors = san::SectorRange{12, 1}}});
  const std::vector<Extent> extents{{{10}, 1}, {{12}, 1}, {{14}, 1}};
  EXPECT_FALSE(rig.world.run(device.zero(extents, Lane::background)));
}

TEST(Unmapping, ScatteredBlocksShareOneCommand) {
  DeviceRig rig;
  Device& device = rig.open("alpha");
  std::vector<Extent> extents;
  for (uint64_t block = 0; block < 200; ++block) extents.push_back({{block * 4096}, 2048});
  ASSERT_TRUE(rig.world.run(device.unmap(extents, Lane::background)));
  EXPECT_EQ(rig.count("alpha", Operation::unmap), 1u);
}

TEST(Transfer, ALimitThatIsNotStatedIsFound) {
  expect_guarded("rejected_transfer_is_split", [] {
    DeviceRig rig({.transfer_limit = 100 * KiB, .terse = true});
    Bytes bytes(MiB);
    const iovec piece = as_iovec(bytes);
    return rig.world.run(rig.fill(rig.open("alpha"), {{0}, 2048}, 7)) &&
           rig.world.run(rig.open("beta").read({0}, {&piece, 1}, Lane::data)) &&
           bytes == Bytes(MiB, 7);
  });
}

// On any array, whatever it says of its cache.
bool changes_outlast_the_cache(bool has_fua, bool is_switched_on_in_silence) {
  DeviceRig rig({.volatile_cache = !is_switched_on_in_silence, .force_unit_access = has_fua});
  Device& device = rig.join("alpha", alpha_key);
  rig.array.reconfigure({true, MiB, MiB, /*notice=*/false});
  const Extent zeroed{{6}, 1};
  auto leaves = [&](uint64_t sector, int value) {
    rig.array.drop_cache();
    return rig.on_medium(sector) == value;
  };
  return rig.world.run(rig.fill(device, {{4}, 3}, 1)) && leaves(4, 1) &&
         rig.world.run(rig.swap(device, 5, 1, 2)) == true && leaves(5, 2) &&
         rig.world.run(device.zero({&zeroed, 1}, Lane::data)) && leaves(6, 0);
}

TEST(Cache, EveryChangeIsDurableWhenItIsAnswered) {
  for (bool is_silent : {false, true}) {
    expect_guarded("changes_carry_fua", [&] { return changes_outlast_the_cache(true, is_silent); });
    for (bool has_fua : {true, false}) {
      expect_guarded("change_without_fua_is_flushed",
                     [&] { return changes_outlast_the_cache(has_fua, is_silent); });
    }
  }
}

TEST(Cache, AFlushNeverVouchesForLostWrites) {
  DeviceRig rig;
  Device& device = rig.join("alpha", alpha_key);
  EXPECT_TRUE(rig.write(device, 6, 6));
  EXPECT_TRUE(rig.world.run(device.flush(Lane::data)));
  EXPECT_TRUE(rig.world.run(rig.fill(device, {{4}, 2}, 1)));
  EXPECT_TRUE(rig.write(device, 5, 2));
  Extent zeroed{{6}, 1};
  EXPECT_TRUE(rig.world.run(device.zero({&zeroed, 1}, Lane::data)));
  rig.array.power_cut(lose_everything);
  EXPECT_TRUE(rig.world.run(device.flush(Lane::data)));
  rig.array.power_cut(lose_everything);
  EXPECT_TRUE(rig.on_medium(4) == 1 && rig.on_medium(5) == 2 && rig.on_medium(6) == 0);
}

TEST(Cache, AChangeThatIsLostBeforeItsFlushIsSentAgain) {
  for (bool is_zeroing : {false, true}) {
    expect_guarded("flush_must_cover_its_change", [&] {
      DeviceRig rig({.force_unit_access = is_zeroing, .login_attention = false});
      Device& device = rig.join("alpha", alpha_key);
      EXPECT_TRUE(rig.write(device, 5, 1));
      rig.hold_next(Operation::flush, Effect::hold_inside, "alpha");
      const Extent extent{{5}, 1};
      auto change = rig.start(is_zeroing ? device.zero({&extent, 1}, Lane::data)
                                         : rig.fill(device, extent, 0));
      rig.array.power_cut(lose_everything);
      rig.world.run_for(1s);
      EXPECT_TRUE(change->value());
      rig.array.drop_cache();
      return rig.on_medium(5) == 0;
    });
  }
}

TEST(Cache, APathThatFlapsHoldsUpNoChange) {
  expect_guarded("change_in_doubt_is_read_back", [] {
    DeviceRig rig({.force_unit_access = false});
    Device& device = rig.join("alpha", alpha_key, 2);
    rig.array.inject(
        {.effect = Effect::slow, .scope = {.operations = {Operation::flush}}, .delay = 1500ms});
    auto write = rig.start(rig.fill(device, {{5}, 1}, 1));
    for (int flaps = 0; flaps < 30 && !*write; ++flaps) {
      rig.array.drop_connections({"alpha", 2});
      for (int path = 0; path < 2; ++path) rig.start(rig.first_byte(device, 0));
      rig.world.run_for(600ms);
    }
    return *write && **write;
  });
}

TEST(Cache, APortThatFailsOtherCommandsHoldsUpNoChange) {
  expect_guarded("failing_port_fails_no_write_out", [] {
    DeviceRig rig({.force_unit_access = false});
    Device& device = rig.join("alpha", alpha_key, 2);
    rig.array.inject(
        {.effect = Effect::slow, .scope = {.operations = {Operation::flush}}, .delay = 1500ms});
    auto write = rig.start(rig.fill(device, {{5}, 1}, 1));
    rig.array.inject(
        {.effect = Effect::target_failure, .scope = {.operations = {Operation::read}}, .count = 1});
    rig.start(rig.first_byte(device, 0));
    rig.world.run_for(30s);
    return *write && **write && rig.count("alpha", Operation::write) == 1;
  });
}

// Two known issues, so these expect the failure. Whoever mends one turns the expectation round.
TEST(Cache, AChangeThatIsDroppedInSilenceBeforeItsFlushIsStillLost) {
  DeviceRig rig({.force_unit_access = false});
  Device& device = rig.join("alpha", alpha_key);
  rig.hold_next(Operation::flush, Effect::hold_in_fabric, "alpha");
  auto write = rig.start(rig.fill(device, {{5}, 1}, 1));
  rig.array.drop_cache();
  rig.release_everything();
  EXPECT_TRUE(write->value());
  EXPECT_EQ(rig.on_medium(5), 0);
}

TEST(Cache, ASlotIsNotReadBesideAPathThatFlapsWithoutFua) {
  DeviceRig rig({.force_unit_access = false});
  Device& device = rig.join("alpha", alpha_key, 2);
  rig.array.inject(
      {.effect = Effect::slow, .scope = {.operations = {Operation::flush}}, .delay = 1500ms});
  auto read = rig.start(rig.first_byte(device, 5, Lane::control));
  for (int flaps = 0; flaps < 30; ++flaps) {
    rig.array.drop_connections({"alpha", 2});
    for (int path = 0; path < 2; ++path) rig.start(rig.first_byte(device, 0));
    rig.world.run_for(600ms);
  }
  EXPECT_FALSE(*read);
}

TEST(Cache, AReadAfterALossFindsWhatWasWritten) {
  DeviceRig rig;
  Device& device = rig.join("alpha", alpha_key);
  EXPECT_TRUE(rig.write(device, 5, 1));
  rig.array.power_cut(lose_everything);
  rig.hold_next(Operation::write, Effect::hold_in_fabric, "alpha");
  auto read = rig.start(rig.first_byte(device, 5, Lane::control));
  rig.world.run_for(1s);
  EXPECT_EQ(rig.world.run(rig.swap(device, 1, 0, 1), 10ms), true) << "a heartbeat goes on";
  rig.release_everything();
  EXPECT_EQ(read->value(), 1);
}

TEST(Cache, ALossNeverUndoesAClaim) {
  DeviceRig rig;
  Device& device = rig.join("alpha", alpha_key);
  EXPECT_TRUE(rig.write(device, 5, 1));
  EXPECT_EQ(rig.world.run(rig.swap(device, 5, 1, 2)), true);
  rig.array.power_cut(lose_everything);
  EXPECT_TRUE(rig.world.run(device.flush(Lane::data)));
  EXPECT_EQ(rig.on_medium(5), 2);
}

TEST(Cache, AClaimIsDurableWithOrWithoutFua) {
  auto survives = [](bool force_unit_access) {
    DeviceRig rig({.force_unit_access = force_unit_access});
    Device& device = rig.join("alpha", alpha_key);
    rig.hold_next(Operation::flush, Effect::hold_inside, "alpha");
    auto claim = rig.start(rig.swap(device, 5, 0, 1));
    rig.array.power_cut(lose_everything);
    rig.world.run_for(1s);
    EXPECT_EQ(claim->value(), true);
    rig.array.power_cut(lose_everything);
    return rig.on_medium(5) == 1;
  };
  EXPECT_TRUE(survives(true));
  expect_guarded("change_without_fua_is_flushed", [&] { return survives(false); });
}

// The array may go on showing it to reads, and never write it out.
TEST(Cache, AWriteThatAwaitsItsFlushIsResentAfterAClaimsFlushFails) {
  expect_guarded("failed_write_out_is_not_read_away", [] {
    DeviceRig rig({.force_unit_access = false});
    Device& device = rig.join("alpha", alpha_key);
    rig.hold_next(Operation::flush, Effect::hold_in_fabric, "alpha");
    auto write = rig.start(rig.fill(device, {{5}, 1}, 1));
    rig.array.inject(
        {.effect = Effect::medium_error, .scope = {"alpha", {}, {Operation::flush}}, .count = 1});
    EXPECT_FALSE(rig.world.run(DeviceRig::swap(device, 9, 0, 1)));
    rig.release_everything();
    EXPECT_TRUE(write->value());
    return rig.count("alpha", Operation::write) == 2;
  });
}

TEST(Cache, AWriteWhoseFlushFailsFences) {
  DeviceRig rig({.force_unit_access = false});
  Device& device = rig.join("alpha", alpha_key);
  rig.array.inject({.effect = Effect::medium_error, .scope = {.operations = {Operation::flush}}});
  EXPECT_TRUE(failed_with(rig.write(device, 5, 1), Code::fenced));
}

TEST(Cache, FlushedWritesAreNotResentOverAnotherHosts) {
  DeviceRig rig;
  Device &alpha = rig.join("alpha", alpha_key), &beta = rig.join("beta", beta_key);
  ASSERT_TRUE(rig.write(alpha, 5, 1));
  ASSERT_TRUE(rig.world.run(alpha.flush(Lane::data)));
  ASSERT_TRUE(rig.write(beta, 5, 2));
  rig.array.drop_connections({"alpha"});
  ASSERT_TRUE(rig.world.run(alpha.flush(Lane::data)));
  EXPECT_EQ(rig.on_medium(5), 2);
}

// No array is known to drop its cache in a reset, but nothing promises that one will not.
TEST(Cache, NoFlushSlipsInBeforeTheReplyToOurOwnReset) {
  expect_guarded("reset_may_lose_the_cache", [] {
    DeviceRig rig({.force_unit_access = false});
    Device& device = rig.join("alpha", alpha_key);
    const san::FaultId busy =
        rig.array.inject({.effect = Effect::busy, .scope = {.operations = {Operation::flush}}});
    auto write = rig.start(rig.fill(device, {{5}, 1}, 1));
    rig.hold_next(Operation::management, Effect::hold_reply, "alpha");
    auto reset = rig.start(device.reset());
    rig.array.drop_cache();
    rig.array.clear(busy);
    rig.world.run_for(200ms);
    rig.release_everything();
    EXPECT_TRUE(reset->value() && write->value());
    return rig.on_medium(5) == 1;
  });
}

TEST(Cache, AnArrayThatRefusesWritesAfterALossHasLostNone) {
  for (Effect refusal : {Effect::medium_error, Effect::no_space}) {
    DeviceRig rig;
    Device& device = rig.join("alpha", alpha_key);
    ASSERT_TRUE(rig.write(device, 5, 1));
    rig.array.power_cut(lose_everything);
    rig.array.inject({.effect = refusal, .scope = {.operations = {Operation::write}}});
    EXPECT_TRUE(rig.world.run(device.flush(Lane::data)));
    EXPECT_EQ(rig.world.run(rig.swap(device, 1, 0, 1), 10ms), true) << "a heartbeat goes on";
    EXPECT_EQ(rig.on_medium(5), 1);
  }
}

TEST(Cache, AProtectedCacheCostsNothing) {
  DeviceRig rig({.volatile_cache = false});
  Device& device = rig.join("alpha", alpha_key);
  ASSERT_TRUE(rig.write(device, 5, 1));
  rig.array.power_cut();
  ASSERT_TRUE(rig.world.run(device.flush(Lane::data)));
  EXPECT_EQ(rig.world.run(rig.first_byte(device, 5)), 1);
  EXPECT_EQ(rig.count("alpha", Operation::write), 1u);
  EXPECT_EQ(rig.count("alpha", Operation::flush), 0u);
}

}  // namespace
}  // namespace atsfs
