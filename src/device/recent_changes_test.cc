#include "device/recent_changes.h"

#include "tests/support/device_fixture.h"

namespace atsfs {
namespace {

using san::Effect;
using san::Operation;

constexpr uint64_t slot = 8, claim = 16, data = 64;

struct Memory {
  Bytes memory = Bytes(2 * KiB);  // for 35 entries
};

// A host for which the first byte of a sector before `data` is its record's version.
class Rig : public Memory, public DeviceRig {
 public:
  Rig() {
    host.set_rollback_mark(mark());
    host.leave_a_trail(memory, key_of(1));
    EXPECT_TRUE(write(host, data, 1));
  }

  static RollbackMark mark() {
    return {.sector = {slot},
            .has_gone_back = [](const SectorBytes&) { return false; },
            .keeps_claims = [](const SectorBytes& bytes) { return bytes[0] < 100; },
            .version_of =
                [](Sector at, const SectorBytes& bytes) {
                  return at.value < data ? std::optional<uint64_t>(bytes[0]) : std::nullopt;
                }};
  }

  // As a rollback would, or a peer.
  void put(uint64_t sector, uint8_t value) {
    SectorBytes bytes;
    bytes.fill(value);
    array.poke({sector}, bytes);
  }

  bool outlasts_a_new_session() {
    cut_off("a");
    world.run_for(1s);
    release_everything();
    return world.run(first_byte(host, 0)).has_value();
  }

  // As the next daemon would, had this one been killed just now.
  bool outlasts_a_restart() {
    Device& next = join("next", key_of(3));
    auto read = [&](Sector first, std::span<uint8_t> into) { return read_by(next, first, into); };
    const auto trail = ChangeTrail::find(memory, key_of(1));
    return world.run(RecentChanges::is_one_missing_from(world, *trail, mark(), read)) == false;
  }
  static Task<Result<bool>> read_by(Device& device, Sector first, std::span<uint8_t> bytes) {
    const iovec into = as_iovec(bytes);
    const Status read = co_await device.read(first, {&into, 1}, Lane::data);
    co_return read.has_value();
  }

  Device& host = join("a", key_of(1));
};

TEST(RecentChanges, ALostWriteIsNoticed) {
  expect_guarded("new_session_looks_for_recent_changes", [] {
    Rig rig;
    EXPECT_TRUE(rig.outlasts_a_new_session());
    rig.put(data, 0);
    return !rig.outlasts_a_new_session();
  });
}

TEST(RecentChanges, SoIsALostClaim) {
  Rig rig;
  for (uint8_t version = 0; version < 5; ++version) {
    EXPECT_EQ(rig.world.run(Rig::swap(rig.host, claim, version, version + 1)), true);
  }
  EXPECT_EQ(rig.world.run(Rig::swap(rig.host, claim, 5, 5)), true);
  EXPECT_TRUE(rig.outlasts_a_new_session());
  rig.put(claim, 6);
  EXPECT_TRUE(rig.outlasts_a_new_session());
  rig.put(claim, 1);
  EXPECT_FALSE(rig.outlasts_a_new_session());
}

TEST(RecentChanges, APeerMayOverwriteWhatAClaimHasGivenAway) {
  expect_guarded("claim_ends_a_witness", [] {
    Rig rig;
    EXPECT_EQ(rig.world.run(Rig::swap(rig.host, claim, 0, 1)), true);
    rig.put(data, 2);
    return rig.outlasts_a_new_session();
  });
}

TEST(RecentChanges, AnUnansweredClaimCountsOnlyIfItHasLanded) {
  for (const bool has_landed : {false, true}) {
    Rig rig;
    rig.array.inject({Effect::busy, {.operations = {Operation::compare_and_write}}});
    rig.start(Rig::swap(rig.host, claim, 0, 1));
    if (has_landed) rig.put(claim, 1);
    rig.put(data, 2);
    EXPECT_EQ(rig.outlasts_a_new_session(), has_landed);
  }
}

TEST(RecentChanges, ATakeoverIsNoRollback) {
  Rig rig;
  rig.put(slot, 100);
  rig.put(data, 2);
  EXPECT_TRUE(rig.outlasts_a_new_session());
}

TEST(RecentChanges, NorIsALaterChangeOfItsOwn) {
  Rig unanswered;
  unanswered.hold_next(Operation::write, Effect::hold_in_fabric, "a");
  unanswered.start(Rig::fill(unanswered.host, {{data}, 1}, 2));
  unanswered.put(data, 2);
  EXPECT_TRUE(unanswered.outlasts_a_new_session());

  Rig zeroed;
  const Extent extent{{data}, 8};
  EXPECT_TRUE(zeroed.world.run(zeroed.host.zero({&extent, 1}, Lane::data)));
  EXPECT_TRUE(zeroed.outlasts_a_new_session());
}

TEST(RecentChanges, NorIsMemoryThatAGuestChangesInFlight) {
  expect_guarded("witness_is_sent_from_a_copy", [] {
    Rig rig;
    Bytes memory(16 * sector_bytes, 2);
    const iovec piece = as_iovec(memory);
    const auto busy = rig.array.inject({Effect::busy, {.operations = {Operation::write}}});
    const auto written = rig.start(rig.host.write({data}, {&piece, 1}, Lane::data));
    std::ranges::fill(memory, 3);
    rig.array.clear(busy);
    const auto held = rig.hold_next(Operation::write, Effect::hold_reply, "a");
    rig.world.run_for(200ms);
    std::ranges::fill(memory, 2);
    rig.array.clear(held);
    rig.world.run_for(200ms);
    EXPECT_TRUE(*written && **written);
    EXPECT_EQ(rig.on_medium(data + 15), 3);
    return rig.outlasts_a_new_session();
  });
}

TEST(RecentChanges, NoReadGetsPastTheNoticeOfARollbackThatKeepsItsSession) {
  expect_guarded("reply_behind_a_reset_is_not_believed", [] {
    Rig rig;
    rig.put(data, 0);
    EXPECT_TRUE(rig.world.run(rig.join("b", Rig::key_of(2)).reset()));
    const auto notice = rig.hold_next(Operation::read, Effect::hold_reply, "a");
    rig.start(Rig::first_byte(rig.host, data));
    rig.hold_next(Operation::read, Effect::hold_reply, "a");
    const auto behind = rig.start(Rig::first_byte(rig.host, data));
    rig.array.clear(notice);
    rig.world.run_for(1ms);
    rig.release_everything();
    return failed_with(behind->value(), Code::fenced);
  });
}

TEST(ChangeTrail, ShowsALostWriteOrClaimUntilTheNextHeartbeat) {
  for (const uint64_t sector : {data, claim}) {
    Rig rig;
    for (uint8_t turn = 0; turn < 100; ++turn) EXPECT_TRUE(rig.write(rig.host, data, turn));
    if (sector == claim) EXPECT_EQ(rig.world.run(Rig::swap(rig.host, claim, 0, 1)), true);
    rig.put(sector, 0);
    EXPECT_FALSE(rig.outlasts_a_restart());
    EXPECT_FALSE(ChangeTrail::find(rig.memory, Rig::key_of(2)));
  }
  Rig rig;
  EXPECT_EQ(rig.world.run(Rig::swap(rig.host, slot, 0, 1)), true);
  rig.put(data, 0);
  EXPECT_TRUE(rig.outlasts_a_restart());
}

TEST(ChangeTrail, AWriteThatHadNoAnswerIsNoRollback) {
  for (const uint64_t others : {0, 40}) {  // so many leave it no room
    auto outlasts_it = [&] {
      Rig rig;
      rig.array.inject({Effect::hold_reply, {.operations = {Operation::write}}});
      for (uint64_t other = 1; other <= others; ++other)
        rig.start(Rig::fill(rig.host, {{data + 8 * other}, 1}, 2));
      rig.start(Rig::fill(rig.host, {{data}, 1}, 2));
      rig.put(data, 2);
      return rig.outlasts_a_restart();
    };
    if (others == 0) expect_guarded("dead_daemons_change_may_land", outlasts_it);
    EXPECT_TRUE(outlasts_it());
  }
}

TEST(ChangeTrail, NorIsWhatAPeerDoesAfterAClaim) {
  for (const bool is_answered : {false, true}) {
    Rig rig;
    if (!is_answered)
      rig.array.inject({Effect::hold_reply, {.operations = {Operation::compare_and_write}}});
    rig.start(Rig::swap(rig.host, claim, 0, 1));
    rig.world.run_for(10ms);
    rig.put(data, 2);
    EXPECT_TRUE(rig.outlasts_a_restart());
  }
}

TEST(ChangeTrail, NorIsDamageToOneCopyOfAPage) {
  for (const uint64_t lost : {1, 2}) {
    Rig rig;
    const SectorBytes page{7};
    const iovec from = as_iovec(page);
    for (const uint64_t copy : {0, 1})
      EXPECT_TRUE(rig.world.run(rig.host.write({data + 8 + 8 * copy}, {&from, 1}, Lane::metadata)));
    for (uint64_t copy = 0; copy < lost; ++copy) rig.put(data + 8 + 8 * copy, 0);
    EXPECT_EQ(rig.outlasts_a_restart(), lost == 1);
  }
}

TEST(RecentChanges, AHeartbeatRelievesTheWitnesses) {
  Rig rig;
  EXPECT_EQ(rig.world.run(Rig::swap(rig.host, slot, 0, 1)), true);
  rig.put(data, 0);
  EXPECT_TRUE(rig.outlasts_a_new_session());
}

TEST(RecentChanges, AWitnessThatCannotBeReadKeepsNoPathDown) {
  for (const Effect effect : {Effect::medium_error, Effect::hold_in_fabric}) {
    Rig rig;
    rig.cut_off("a");
    rig.world.run_for(1s);
    rig.array.clear_faults();
    rig.array.inject({effect, {.operations = {Operation::read}, .sectors = {{data, 1}}}});
    rig.world.run_for(5min);
    EXPECT_EQ(Rig::usable_paths(rig.host), 1);
  }
}

}  // namespace
}  // namespace atsfs
