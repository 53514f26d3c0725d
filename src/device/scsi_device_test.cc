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

TEST(Cache, AFlushNeverVouchesForLostWrites) {
  expect_guarded("lost_writes_are_resent", [] {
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
    return rig.on_medium(4) == 1 && rig.on_medium(5) == 2 && rig.on_medium(6) == 0;
  });
}

TEST(Cache, NoReadOvertakesTheResentWrites) {
  expect_guarded("reads_wait_for_resent_writes", [] {
    DeviceRig rig;
    Device& device = rig.join("alpha", alpha_key);
    EXPECT_TRUE(rig.write(device, 5, 1));
    rig.array.power_cut(lose_everything);
    rig.hold_next(Operation::write, Effect::hold_in_fabric, "alpha");
    auto read = rig.start(rig.first_byte(device, 5, Lane::control));
    rig.world.run_for(1s);
    EXPECT_EQ(rig.world.run(rig.swap(device, 1, 0, 1), 10ms), true) << "a heartbeat goes on";
    rig.release_everything();
    return read->value() == 1;
  });
}

TEST(Cache, AResendNeverUndoesAClaim) {
  expect_guarded("claim_flushes_plain_write", [] {
    DeviceRig rig;
    Device& device = rig.join("alpha", alpha_key);
    EXPECT_TRUE(rig.write(device, 5, 1));
    EXPECT_EQ(rig.world.run(rig.swap(device, 5, 1, 2)), true);
    rig.array.power_cut(lose_everything);
    EXPECT_TRUE(rig.world.run(device.flush(Lane::data)));
    return rig.on_medium(5) == 2;
  });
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
  expect_guarded("claim_without_fua_is_flushed", [&] { return survives(false); });
}

TEST(Cache, WritesAreResentAfterAClaimsFlushFails) {
  DeviceRig rig({.force_unit_access = false});
  Device& device = rig.join("alpha", alpha_key);
  ASSERT_TRUE(rig.write(device, 5, 1));
  rig.array.inject(
      {.effect = Effect::medium_error, .scope = {"alpha", {}, {Operation::flush}}, .count = 1});
  ASSERT_FALSE(rig.world.run(DeviceRig::swap(device, 9, 0, 1)));
  ASSERT_TRUE(rig.world.run(device.flush(Lane::data)));
  EXPECT_EQ(rig.count("alpha", Operation::write), 2);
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
    DeviceRig rig;
    Device& device = rig.join("alpha", alpha_key);
    EXPECT_TRUE(rig.write(device, 5, 1));
    rig.hold_next(Operation::management, Effect::hold_reply, "alpha");
    auto reset = rig.start(device.reset());
    rig.array.poke({5}, SectorBytes{});
    auto flush = rig.start(device.flush(Lane::data));
    rig.release_everything();
    EXPECT_TRUE(reset->value() && flush->value());
    return rig.on_medium(5) == 1;
  });
}

TEST(Cache, WritesThatCannotBeResentFence) {
  DeviceRig rig;
  Device& device = rig.join("alpha", alpha_key);
  ASSERT_TRUE(rig.write(device, 5, 1));
  rig.array.power_cut(lose_everything);
  rig.array.inject({.effect = Effect::medium_error, .scope = {.operations = {Operation::write}}});
  EXPECT_TRUE(failed_with(rig.world.run(device.flush(Lane::data)), Code::fenced));
}

TEST(Cache, AResendWaitsUntilAThinArrayHasRoom) {
  expect_guarded("resend_waits_for_room", [] {
    DeviceRig rig;
    Device& device = rig.join("alpha", alpha_key);
    EXPECT_TRUE(rig.write(device, 5, 1));
    rig.array.power_cut(lose_everything);
    rig.array.inject({.effect = Effect::no_space, .scope = {.operations = {Operation::write}}});
    auto flush = rig.start(device.flush(Lane::data));
    rig.world.run_for(10min);
    if (*flush) {
      EXPECT_FALSE(**flush) << "a flush vouched for a lost write";
      return false;
    }
    EXPECT_EQ(rig.world.run(rig.swap(device, 1, 0, 1), 10ms), true) << "a heartbeat goes on";
    rig.array.clear_faults();
    rig.world.run_for(1s);
    return *flush && **flush && rig.on_medium(5) == 1;
  });
}

TEST(Cache, TheCopyIsBounded) {
  DeviceRig rig;
  Device& device = rig.join("alpha", alpha_key, 1, {.unflushed_limit_bytes = 4 * MiB});
  rig.array.inject({.effect = Effect::hold_inside, .scope = {.operations = {Operation::flush}}});
  for (uint64_t i = 0; i < 4; ++i)
    ASSERT_TRUE(rig.world.run(rig.fill(device, {{i * 2048}, 2048}, 1)));
  auto write = rig.start(rig.fill(device, {{0}, 1}, 2));
  EXPECT_FALSE(*write);
  rig.release_everything();
  EXPECT_TRUE(write->value());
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
