#include "qualify/qualify.h"

#include "device/scsi/scsi.h"
#include "layout/slot.h"
#include "layout/superblock.h"
#include "qualify/trial.h"
#include "tests/support/device_fixture.h"

namespace atsfs::qualify {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// Rewrites a command, or answers it in the array's place. A reset comes as an empty command.
using Lie = std::function<std::optional<Reply>(Command&)>;

class LyingPath final : public Path {
 public:
  LyingPath(DeviceRig& rig, san::Nexus nexus, Lie lie)
      : path_(rig.world, rig.array, std::move(nexus)), lie_(std::move(lie)) {}

  std::string name() const override { return path_.name(); }
  Task<Status> connect() override { return path_.connect(); }
  void disconnect() override { path_.disconnect(); }
  bool is_connected() const override { return path_.is_connected(); }
  Task<Reply> reset_unit() override {
    Command none;
    if (auto reply = lie_ ? lie_(none) : std::nullopt) co_return *reply;
    co_return co_await path_.reset_unit();
  }
  Task<Reply> execute(const Command& command) override {
    Command altered = command;
    if (auto reply = lie_ ? lie_(altered) : std::nullopt) co_return *reply;
    co_return co_await path_.execute(altered);
  }

 private:
  san::InProcessPath path_;
  Lie lie_;
};

Result<Report> attempt(DeviceRig& rig, Options options, const Lie& lie = {},
                       bool stable_isid = true) {
  uint64_t logins = 0;
  auto make_path = [&](uint32_t identity, uint32_t) -> Result<std::unique_ptr<Path>> {
    san::Nexus nexus{fmt::format("iqn:qualify:{}", identity), stable_isid ? 1 : ++logins};
    return std::make_unique<LyingPath>(rig, nexus, lie);
  };
  return rig.world.run(qualify(rig.world, make_path, options));
}

Report run(DeviceRig& rig, Options options = {}, const Lie& lie = {}, bool stable_isid = true) {
  return attempt(rig, options, lie, stable_isid).value();
}

std::vector<std::string> failures(const Report& report) {
  std::vector<std::string> names;
  for (const Finding& finding : report.findings) {
    if (finding.verdict == Verdict::failed) names.push_back(finding.check);
  }
  return names;
}

TEST(Qualify, PassesSoundArraysAndLeavesNoTrace) {
  for (san::Options array :
       {san::Options{},
        {.volatile_cache = false, .unmap_zeroes = false},
        {.advisory_unmap = true, .write_same = san::WriteSame::no_unmap_bit},
        {.write_same = san::WriteSame::none, .transfer_limit = 32 * KiB, .terse = true},
        {.reservations = san::Reservations::by_name, .silent_aborts = true}}) {
    DeviceRig rig(array);
    Report report = run(rig);
    EXPECT_THAT(failures(report), IsEmpty());
    EXPECT_EQ(report.verdict(), Verdict::passed);
    EXPECT_THAT(rig.array.reservations().registrations, IsEmpty());
    EXPECT_EQ(run(rig, {.essentials_only = true}).occupancy, Occupancy::free);
  }
}

// Its window then takes over two minutes to fill, although every command is answered in 0.3 s.
TEST(Qualify, PassesASoundArrayBehindASlowLink) {
  DeviceRig rig({.bytes = GiB});
  rig.array.intercept([&](const san::CommandView& command) {
    if (command.operation != san::Operation::write || !command.nexus.initiator.ends_with(":0")) {
      return san::Treatment{};
    }
    rig.world.schedule(300ms, [&, id = command.id] { rig.array.release(id); });
    return san::Treatment{san::Effect::hold_in_fabric};
  });
  const Report report = run(rig);
  EXPECT_THAT(failures(report), IsEmpty());
  EXPECT_EQ(report.verdict(), Verdict::passed);
}

TEST(Qualify, GivesUpOnAnArrayThatFallsSilentInTheMidstOfTheWindow) {
  DeviceRig rig({.bytes = GiB});
  int writes = 0;
  rig.array.intercept([&](const san::CommandView& command) {
    const bool is_held = command.operation == san::Operation::write && ++writes == 100;
    return is_held ? san::Treatment{san::Effect::hold_in_fabric} : san::Treatment{};
  });
  const Instant start = rig.world.now();
  EXPECT_THAT(failures(run(rig)), ElementsAre("zeroing"));
  EXPECT_LT(rig.world.now() - start, 3min);
}

TEST(Qualify, PassesAnArrayWithTheHabitsOfScst) {
  for (auto wait : {san::LoginWait::commands, san::LoginWait::medium_access}) {
    DeviceRig rig({.login_wait = wait,
                   .old_session_lingers = 300ms,
                   .key_handover = 35ms,
                   .vague_resets = true});
    EXPECT_THAT(failures(run(rig)), IsEmpty());
  }
}

TEST(Qualify, CountsRegistrations) {
  DeviceRig rig({.max_registrations = 20});
  Report report = run(rig);
  auto finding = std::ranges::find(report.findings, "registrations", &Finding::check);
  EXPECT_THAT(finding->detail, testing::StartsWith("only 20 fit"));
}

TEST(Qualify, RefusesWhatIsOnlyAdvertised) {
  DeviceRig rig({.compare_and_write = false});
  EXPECT_THAT(failures(run(rig)), ElementsAre("compare and write", "race after fencing"));
}

TEST(Qualify, NeedsReservationsUnlessFencingIsTimed) {
  DeviceRig rig({.reservations = san::Reservations::none});
  EXPECT_THAT(failures(run(rig)), ElementsAre("reservation"));
  EXPECT_EQ(run(rig, {.reservations = false}).verdict(), Verdict::passed);
}

TEST(Qualify, FindsWhatANoticeDoesToCompareAndWriteUnderTimedFencing) {
  expect_guarded("timed_trial_races_after_a_notice", [] {
    DeviceRig rig({.refusal_ends_atomicity = true});
    return failures(run(rig, {.essentials_only = true, .reservations = false})) ==
           std::vector<std::string>{"race after a notice"};
  });
}

TEST(Qualify, CallsScstFitOnlyOnceItHasBeenProvoked) {
  expect_guarded("scst_is_not_fit_unprovoked", [] {
    DeviceRig rig({.vendor = "SCST_BIO"});
    EXPECT_EQ(run(rig, {.essentials_only = true, .provoke = true}).verdict(), Verdict::passed);
    return run(rig, {.essentials_only = true}).verdict() == Verdict::not_tested;
  });
}

// It never answers a COMPARE AND WRITE that is sent along with a change of keys and a READ.
TEST(Qualify, ProvokesADeadlockUnderAnyName) {
  DeviceRig rig;
  std::map<san::Operation, Instant> sent;
  rig.array.intercept([&](const san::CommandView& command) {
    using enum san::Operation;
    const Instant now = sent[command.operation] = rig.world.now();
    const bool hangs =
        command.operation == compare_and_write && sent[reserve_out] == now && sent[read] == now;
    return hangs ? san::Treatment{san::Effect::hold_inside} : san::Treatment{};
  });
  EXPECT_THAT(failures(run(rig, {.essentials_only = true})), IsEmpty());
  EXPECT_THAT(failures(run(rig, {.essentials_only = true, .provoke = true})),
              ElementsAre("deadlock"));
}

// It looks like the first in all but its name.
TEST(Qualify, WritesThroughNoSessionThatLeadsToAnotherLun) {
  expect_guarded("trials_session_is_shown_its_lun", [] {
    DeviceRig rig;
    san::Array other(rig.world, {.serial = 2});
    auto make_path = [&](uint32_t identity, uint32_t) -> Result<std::unique_ptr<Path>> {
      return std::make_unique<san::InProcessPath>(
          rig.world, identity == 1 ? other : rig.array,
          san::Nexus{fmt::format("iqn:trial:{}", identity)});
    };
    std::ignore = rig.world.run(qualify(rig.world, make_path, {.essentials_only = true}));
    return other.counters()["trial"][size_t(san::Operation::compare_and_write)].commands == 0;
  });
}

TEST(Qualify, WaitsForAPortInTransition) {
  DeviceRig rig({.alua = san::Alua::announced});
  rig.array.inject({.effect = san::Effect::transitioning, .duration = 20s});
  EXPECT_EQ(run(rig, {.essentials_only = true}).verdict(), Verdict::passed);
}

TEST(Qualify, CatchesARaceWithTwoWinners) {
  DeviceRig rig;
  int swaps = 0;
  Lie lie = [&](Command& command) {
    return command.cdb[0] == 0x89 && ++swaps == 100 ? std::optional(Reply{}) : std::nullopt;
  };
  EXPECT_THAT(failures(run(rig, {.reservations = false}, lie)), ElementsAre("compare and write"));
}

TEST(Qualify, CatchesARaceThatBreaksOnlyAfterFencing) {
  DeviceRig rig;
  bool fenced = false;
  Lie lie = [&](Command& command) {
    fenced |= scsi::is_reservation_out(command) && command.cdb[1] == 5;
    bool racing =
        command.cdb[0] == 0x89 && *static_cast<uint8_t*>(command.data_out[0].iov_base) == 0;
    return fenced && racing ? std::optional(Reply{}) : std::nullopt;
  };
  EXPECT_THAT(failures(run(rig, {}, lie)), ElementsAre("race after fencing"));
}

TEST(Qualify, CatchesAWriteSameThatIsIgnoredOnceInAHundredTimes) {
  for (bool essentials_only : {false, true}) {
    DeviceRig rig;
    int seen = 0;
    Lie lie = [&](Command& command) {
      return command.cdb[0] == 0x93 && ++seen == 100 ? std::optional(Reply{}) : std::nullopt;
    };
    EXPECT_THAT(failures(run(rig, {.essentials_only = essentials_only}, lie)),
                ElementsAre("zeroing"));
  }
}

TEST(Qualify, CatchesAnUnmapBitThatSkipsPartsOfAGranule) {
  DeviceRig rig;
  Lie lie = [](Command& command) {
    const bool skips = command.cdb[0] == 0x93 && command.cdb[1] == 0x08 && command.cdb[9] % 8 != 0;
    return skips ? std::optional(Reply{}) : std::nullopt;
  };
  EXPECT_THAT(failures(run(rig, {.reservations = false}, lie)), ElementsAre("zeroing"));
}

TEST(Qualify, CatchesAnUnmapBitThatDoesNothingAndPassesAnyReservation) {
  DeviceRig rig;
  Lie lie = [](Command& command) {
    return command.cdb[0] == 0x93 && command.cdb[1] == 0x08 ? std::optional(Reply{}) : std::nullopt;
  };
  EXPECT_THAT(failures(run(rig, {}, lie)),
              ElementsAre("zeroing", "reservation", "preempt and abort"));
}

// The subject's writes linger inside the array, as they would behind a slow disk.
void slow_down_writes(DeviceRig& rig) {
  rig.array.intercept([&](const san::CommandView& command) {
    bool late = command.operation == san::Operation::write &&
                command.nexus.initiator.ends_with(":1") && command.request.data[0] >= 0x22;
    if (!late) return san::Treatment{};
    rig.world.schedule(100ms, [&, id = command.id] { rig.array.release(id); });
    return san::Treatment{san::Effect::hold_inside};
  });
}

TEST(Qualify, ShowsThatAPreemptionDrains) {
  DeviceRig rig;
  const uint64_t shown = run(rig, {.essentials_only = true}).drains_on;
  EXPECT_NE(shown, 0u);
  EXPECT_EQ(shown, rig.open("alpha").info().fingerprint);
}

// From outside, an array that aborts in silence looks like a slow one that aborts nothing.
TEST(Qualify, AWriteWithNoAnswerShowsNothing) {
  for (bool aborts : {true, false}) {
    DeviceRig rig({.lio_preemption = !aborts, .silent_aborts = aborts});
    rig.array.intercept([&](const san::CommandView& command) {
      const bool is_slow = !aborts && command.operation == san::Operation::write &&
                           command.nexus.initiator.ends_with(":1") &&
                           command.request.data.size() == 64 * sector_bytes &&
                           command.request.data[0] == 0x23;
      if (!is_slow) return san::Treatment{};
      rig.world.schedule(2s, [&, id = command.id] { rig.array.release(id); });
      return san::Treatment{san::Effect::hold_inside};
    });
    const Report report = run(rig, {.essentials_only = true});
    EXPECT_EQ(report.verdict(), Verdict::passed);
    EXPECT_EQ(report.drains_on, 0u);
  }
}

TEST(Qualify, CatchesAPreemptionThatDoesNotAbort) {
  const Lie only_preempts = [](Command& command) {
    if (scsi::is_reservation_out(command) && command.cdb[1] == 5) command.cdb[1] = 4;
    return std::nullopt;
  };
  for (bool is_lio : {true, false}) {
    DeviceRig rig({.lio_preemption = is_lio});
    slow_down_writes(rig);
    if (!is_lio) EXPECT_NE(run(rig).drains_on, 0u);  // slow writes alone are no cause for doubt
    const Report report = run(rig, {}, is_lio ? Lie() : only_preempts);
    EXPECT_EQ(report.verdict(), Verdict::passed);
    EXPECT_EQ(report.drains_on, 0u);
    EXPECT_THAT(std::ranges::find(report.findings, "preempt and abort", &Finding::check)->detail,
                testing::HasSubstr("landed afterwards, so each takeover will also reset"));
  }
}

TEST(Qualify, CatchesKernelPathsThatTheArrayTakesForOne) {
  for (bool by_name : {false, true}) {
    DeviceRig rig(by_name ? san::Options{.reservations = san::Reservations::by_name}
                          : san::Options{});
    auto make_path = [&](uint32_t identity, uint32_t) -> Result<std::unique_ptr<Path>> {
      return std::make_unique<san::InProcessPath>(rig.world, rig.array,
                                                  san::Nexus{"iqn:one-name", 1 + identity});
    };
    const Options options{.essentials_only = true, .kernel_paths = 2};
    const Report report = rig.world.run(qualify(rig.world, make_path, options)).value();
    EXPECT_EQ(report.verdict(), by_name ? Verdict::failed : Verdict::passed);
  }
}

TEST(Qualify, ADiskTooFastToCatchAWriteShowsNothing) {
  expect_guarded("draining_needs_a_catch", [] {
    VirtualTime world(1);
    san::Array array(world, {.fabric_delay = {50us, 50us}, .lio_preemption = true});
    auto make_path = [&](uint32_t identity, uint32_t) -> Result<std::unique_ptr<Path>> {
      return std::make_unique<san::InProcessPath>(world, array,
                                                  san::Nexus{std::to_string(identity)});
    };
    const Report report = world.run(qualify(world, make_path, {.essentials_only = true})).value();
    EXPECT_EQ(report.verdict(), Verdict::passed);
    return report.drains_on == 0;
  });
}

TEST(Qualify, CatchesAResetThatDoesNotDrain) {
  for (bool preemption_drains : {false, true}) {
    DeviceRig rig({.lio_preemption = !preemption_drains});
    slow_down_writes(rig);
    Lie lie = [](Command& command) {
      return command.cdb_bytes == 0 ? std::optional(Reply{}) : std::nullopt;
    };
    EXPECT_THAT(failures(run(rig, {}, lie)), ElementsAre("reset"));
  }
}

TEST(Qualify, CatchesAReadThatOvertakesTheOldSession) {
  DeviceRig rig({.login_wait = san::LoginWait::medium_access, .old_session_lingers = 300ms});
  slow_down_writes(rig);
  Lie lie = [](Command& command) {
    const bool is_the_proof = command.cdb[0] == 0x88 && scsi::get_number(command.cdb, 2, 8) == 0 &&
                              total_bytes(command.data_in) == sector_bytes;
    return is_the_proof ? std::optional(Reply{}) : std::nullopt;
  };
  EXPECT_THAT(failures(run(rig)), IsEmpty());
  EXPECT_THAT(failures(run(rig, {}, lie)), ElementsAre("rejoin"));
}

TEST(Qualify, RefusesAnArrayWhoseErrorsSpread) {
  for (auto [offset, bits] : {std::pair(3, 0x02), {3, 0x06}, {4, 0x20}}) {
    DeviceRig rig;
    Lie lie = [&](Command& command) -> std::optional<Reply> {
      if (command.cdb[0] != 0x5A || command.cdb[2] != 0x0A) return {};
      static_cast<uint8_t*>(command.data_in[0].iov_base)[8 + offset] = uint8_t(bits);
      return Reply{};
    };
    EXPECT_THAT(failures(run(rig, {.essentials_only = true}, lie)), ElementsAre("error handling"));
  }
}

TEST(Qualify, CatchesALoginThatLeavesTheOldSession) {
  DeviceRig rig({.reservations = san::Reservations::by_name});
  EXPECT_THAT(failures(run(rig, {}, {}, false)), ElementsAre("rejoin"));
}

TEST(Qualify, OnlyReadsALunThatIsInUse) {
  expect_guarded("qualify_spares_a_lun_in_use", [] {
    DeviceRig rig;
    ATSFS_ASSERT(rig.world.run(rig.open("alpha").register_key(rig.key_of(1))));
    const Result<Report> report = attempt(rig, {.force = true});
    const bool has_only_read = rig.count("qualify", san::Operation::write) == 0 &&
                               rig.count("qualify", san::Operation::compare_and_write) == 0 &&
                               rig.count("qualify", san::Operation::reserve_out) == 0;
    EXPECT_EQ(report && report->verdict() == Verdict::not_tested, has_only_read);
    return has_only_read;
  });
}

// Whichever of its commands is held up meanwhile.
TEST(Qualify, LeavesAloneAVolumeThatIsMadeWhileItIsStalled) {
  for (auto operation : {san::Operation::write, san::Operation::reserve_out}) {
    DeviceRig rig({.bytes = GiB});
    const uint64_t middle = GiB / sector_bytes / 2;
    std::optional<san::CommandId> stalled;
    rig.array.intercept([&](const san::CommandView& command) {
      if (stalled || command.operation != operation) return san::Treatment{};
      stalled = command.id;
      return san::Treatment{san::Effect::hold_in_fabric};
    });
    auto make_path = [&](uint32_t identity, uint32_t) -> Result<std::unique_ptr<Path>> {
      return std::make_unique<LyingPath>(
          rig, san::Nexus{fmt::format("iqn:qualify:{}", identity), 1}, Lie());
    };
    auto run_it = [](Task<Result<Report>> checks) -> Task<Status> {
      CO_TRY(co_await checks);
      co_return ok();
    };
    TaskGroup qualifying(rig.world);
    qualifying.spawn(run_it(qualify(rig.world, make_path, {.essentials_only = true})));
    ASSERT_TRUE(rig.world.run_until([&] { return stalled.has_value(); }, 1min));
    rig.join("alpha", rig.key_of(1));
    const size_t keys = rig.array.reservations().registrations.size();
    for (uint64_t sector : {uint64_t(0), middle}) rig.array.poke({sector}, Bytes(sector_bytes, 7));
    rig.array.release(*stalled);
    EXPECT_TRUE(failed_with(rig.world.run(qualifying.join()), Code::busy));
    EXPECT_EQ(rig.on_medium(middle), 7);
    EXPECT_EQ(rig.array.reservations().registrations.size(), keys);
  }
}

// With timed fencing it has no keys either.
TEST(Qualify, OnlyReadsAMountedVolumeWhoseSuperblockIsZeros) {
  DeviceRig rig({.bytes = GiB});
  const Geometry geometry(1, {.host_slots = 1});
  Bytes slot(sector_bytes);
  encode(SlotRecord{.state = SlotState::live, .number = 1}, geometry, geometry.slot({}), {1}, slot);
  rig.array.poke(geometry.slot({}), slot);
  EXPECT_EQ(run(rig, {.force = true}).occupancy, Occupancy::holds_volume);
  EXPECT_EQ(rig.count("qualify", san::Operation::write), 0u);
}

TEST(Qualify, SparesAVolumeOfAnotherFormat) {
  DeviceRig rig({.bytes = GiB});
  SectorBytes bytes{};
  const Envelope envelope{.magic = Superblock::magic};
  const uint32_t format = 1;
  Encoder{bytes}(envelope, format);
  seal(bytes);
  rig.array.poke(superblock_address, bytes);
  EXPECT_EQ(run(rig, {.force = true}).occupancy, Occupancy::holds_volume);
}

TEST(Qualify, TouchesDataOnlyByForceAndPutsItBack) {
  DeviceRig rig({.bytes = GiB});
  uint64_t middle = GiB / sector_bytes / 2;
  rig.array.poke({middle}, Bytes(sector_bytes, 7));
  EXPECT_EQ(run(rig).occupancy, Occupancy::holds_data);
  EXPECT_EQ(rig.count("qualify", san::Operation::write), 0u);
  EXPECT_EQ(run(rig, {.force = true}).verdict(), Verdict::passed);
  EXPECT_EQ(rig.on_medium(middle), 7);
}

// The array goes away at some command, for longer than any step is waited for.
TEST(Qualify, PutsTheDataBackAfterAnOutage) {
  class Unplugged final : public Path {
   public:
    Unplugged(DeviceRig& rig, san::Nexus nexus, std::function<bool()> is_away)
        : path_(rig.world, rig.array, std::move(nexus)), is_away_(std::move(is_away)) {}

    std::string name() const override { return path_.name(); }
    Task<Status> connect() override {
      if (is_away_()) co_return fail(Code::io, "cannot log in");
      co_return co_await path_.connect();
    }
    void disconnect() override { path_.disconnect(); }
    bool is_connected() const override { return path_.is_connected(); }
    Task<Reply> reset_unit() override { return path_.reset_unit(); }
    Task<Reply> execute(const Command& command) override {
      if (is_away_()) path_.disconnect();
      co_return co_await path_.execute(command);
    }

   private:
    san::InProcessPath path_;
    std::function<bool()> is_away_;
  };
  for (uint64_t moment = 1;; moment += 1 + moment / 16) {
    SCOPED_TRACE(moment);
    DeviceRig rig({.bytes = 16 * MiB});
    const Bytes data(8 * MiB, 7);
    const Sector first{4 * MiB / sector_bytes};
    rig.array.poke(first, data);
    uint64_t calls = 0;
    Instant back_at = Instant::min();
    auto is_away = [&] {
      if (++calls == moment) back_at = rig.world.now() + 10min;
      return rig.world.now() < back_at;
    };
    auto make_path = [&](uint32_t identity, uint32_t) -> Result<std::unique_ptr<Path>> {
      return std::make_unique<Unplugged>(rig, san::Nexus{fmt::format("iqn:q:{}", identity), 1},
                                         is_away);
    };
    std::ignore = rig.world.run(qualify(rig.world, make_path, {.force = true, .registrations = 4}));
    Bytes found(data.size());
    rig.array.peek(first, found);
    ASSERT_TRUE(found == data);
    EXPECT_THAT(rig.array.reservations().registrations, IsEmpty());
    if (calls < moment) break;
  }
}

Task<Status> qualify_as(DeviceRig& rig, std::string name, Options options) {
  auto make_path = [&](uint32_t identity, uint32_t) -> Result<std::unique_ptr<Path>> {
    return std::make_unique<LyingPath>(rig, san::Nexus{fmt::format("iqn:{}:{}", name, identity), 1},
                                       Lie());
  };
  CO_ASSIGN(const Report report, co_await qualify(rig.world, make_path, options));
  EXPECT_THAT(failures(report), IsEmpty());
  co_return ok();
}

// The second begins at some command of the first, which may stall there for longer than is watched.
TEST(Qualify, TwoAtOncePutTheDataBackAndBlameNoArray) {
  for (bool reservations : {true, false}) {
    for (Duration stall : {1ms, 10'100ms, 11'000ms, 15'000ms, 21'000ms, 25'000ms, 60'000ms}) {
      const bool may_wake_in_the_midst = stall > 1ms && stall < 60s;
      for (uint64_t moment = 8;; moment = moment * 3 / 2) {
        SCOPED_TRACE(fmt::format("{} {} {}", reservations, format_duration(stall), moment));
        DeviceRig rig({.bytes = 16 * MiB});
        const Bytes data(8 * MiB, 7);
        const Sector first{4 * MiB / sector_bytes};
        rig.array.poke(first, data);
        uint64_t commands = 0;
        rig.array.intercept([&](const san::CommandView& command) {
          if (!command.nexus.initiator.starts_with("iqn:first") || ++commands != moment) {
            return san::Treatment{};
          }
          rig.world.schedule(stall, [&, id = command.id] { rig.array.release(id); });
          return san::Treatment{san::Effect::hold_in_fabric};
        });
        const Options options{.essentials_only = true, .reservations = reservations, .force = true};
        TaskGroup one(rig.world), other(rig.world);
        one.spawn(qualify_as(rig, "first", options));
        rig.world.run_until([&] { return commands >= moment || one.running() == 0; }, 10min);
        other.spawn(qualify_as(rig, "second", options));
        const Status early = rig.world.run(one.join()), late = rig.world.run(other.join());
        if (may_wake_in_the_midst && !early && !late) {  // each has stopped the other
          EXPECT_TRUE(rig.world.run(qualify_as(rig, "third", options)));
        } else {
          EXPECT_TRUE(early || late);
        }
        Bytes found(data.size());
        rig.array.peek(first, found);
        EXPECT_TRUE(found == data);
        if (commands < moment) break;
      }
    }
  }
}

TEST(Qualify, OneThatWakesUnderAnothersReservationPutsItsTagsSectorBack) {
  DeviceRig rig({.bytes = 16 * MiB});
  const uint64_t middle = 8 * MiB / sector_bytes;
  rig.array.poke({middle - 1}, Bytes(sector_bytes, 7));
  std::function<void()> wake;
  bool has_stalled = false, has_keys = false;
  rig.array.intercept([&](const san::CommandView& command) {
    const bool is_first = command.nexus.initiator.starts_with("iqn:first");
    std::array<uint8_t, sector_bytes> tag;
    rig.array.peek({middle - 1}, tag);
    if (is_first && tag[0] != 7 && !std::exchange(has_stalled, true)) {
      wake = [&, id = command.id] { rig.array.release(id); };
      return san::Treatment{san::Effect::hold_in_fabric};
    }
    has_keys |= command.operation == san::Operation::reserve_out;
    if (wake && has_keys && command.operation == san::Operation::compare_and_write) {
      rig.world.schedule(0s, std::exchange(wake, nullptr));
    }
    return san::Treatment{};
  });
  const Options options{.essentials_only = true, .force = true};
  TaskGroup one(rig.world), other(rig.world);
  one.spawn(qualify_as(rig, "first", options));
  rig.world.run_until([&] { return has_stalled; }, 1min);
  other.spawn(qualify_as(rig, "second", options));
  EXPECT_FALSE(rig.world.run(one.join()));
  std::ignore = rig.world.run(other.join());
  EXPECT_FALSE(wake);
  EXPECT_EQ(rig.on_medium(middle - 1), 7);
}

TEST(Qualify, TakesItsTagOffIfItCannotBegin) {
  DeviceRig rig({.bytes = GiB});
  const uint64_t middle = GiB / sector_bytes / 2;
  rig.array.poke({middle - 1}, Bytes(sector_bytes, 7));
  rig.array.inject({san::Effect::hold_in_fabric, {.sectors = san::SectorRange{middle, 1}}});
  EXPECT_TRUE(
      failed_with(rig.world.run(qualify_as(rig, "slow", {.force = true})), Code::not_ready));
  EXPECT_EQ(rig.on_medium(middle - 1), 7);
}

TEST(Qualify, ByForceRemovesTheKeysOfARunThatWasKilled) {
  DeviceRig rig;
  rig.join("killed", {judge_key});
  EXPECT_EQ(run(rig).occupancy, Occupancy::abandoned_trial);
  EXPECT_EQ(run(rig, {.force = true}).verdict(), Verdict::passed);
}

}  // namespace
}  // namespace atsfs::qualify
