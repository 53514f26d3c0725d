// A host's share of the LUN's keys, and what its sessions cost the array at a reset.
#include "device/paths/key_budget.h"

#include "device/paths/path_keys.h"
#include "device/scsi/lun_traits.h"
#include "tests/support/device_fixture.h"

namespace atsfs {
namespace {

using enum san::Effect;
using san::Operation;

constexpr size_t crowd = 120;  // whose share is less than two keys

// One host with four paths, on an array whose preemption ends nothing.
class Host : public DeviceRig {
 public:
  explicit Host(san::Options options = {}) : DeviceRig(without_draining(options)) {}

  std::vector<uint16_t> portals_with_keys() {
    std::vector<uint16_t> portals;
    for (const auto& key : array.reservations().registrations) portals.push_back(key.nexus.portal);
    return portals;
  }

  void be_among(size_t hosts) {
    device.share_keys({hosts});
    world.run_for(5s);
  }

  Device& device = join("alpha", make_hosts_key(1, 0x100), 4);

 private:
  static san::Options without_draining(san::Options options) {
    options.volatile_cache = false;
    options.lio_preemption = true;
    return options;
  }
};

TEST(KeyBudget, SharesLeaveSixteenKeysOver) {
  EXPECT_EQ(share_of_keys(182, 1), max_paths);
  EXPECT_EQ(share_of_keys(182, 41), 4);
  EXPECT_EQ(share_of_keys(182, 42), 3);
  EXPECT_EQ(share_of_keys(182, 55), 3);
  EXPECT_EQ(share_of_keys(182, 56), 2);
}

TEST(KeyBudget, KeysGoAsHostsJoinAndReturnLongAfterTheyHaveLeft) {
  Host host;
  host.be_among(48);
  EXPECT_EQ(host.portals_with_keys().size(), 3);
  host.be_among(crowd);
  EXPECT_EQ(host.portals_with_keys().size(), 2);
  EXPECT_EQ(std::popcount(host.device.propose_paths()), 2);
  EXPECT_EQ(std::ranges::count(host.device.paths(), "spare", &PathState::state), 2);
  host.be_among(1);
  EXPECT_EQ(host.portals_with_keys().size(), 2);
  host.world.run_for(5min);
  host.be_among(1);
  EXPECT_EQ(DeviceRig::usable_paths(host.device), 4);
  EXPECT_EQ(host.count("alpha", Operation::management), 0);
}

TEST(KeyBudget, ASpareThatHasWokenKnowsAPeersPreemptionFromItsOwn) {
  expect_guarded("removed_key_explains_no_later_loss", [] {
    Host host;
    host.be_among(crowd);
    const std::vector<PathState> paths = host.device.paths();
    const size_t spare = std::ranges::find(paths, "spare", &PathState::state) - paths.begin();
    host.world.run_for(6min);
    host.be_among(1);
    // A peer has begun a takeover with that path's key.
    const uint64_t peers = DeviceRig::key_of(2).value;
    san::InProcessPath peer(host.world, host.array, {"iqn.2027-01.dev.atsfs:beta", 1, 1},
                            Naming::own);
    EXPECT_TRUE(host.world.run(peer.connect()));
    using enum scsi::ReservationAction;
    auto send = [&](const Command& command) {
      EXPECT_EQ(host.world.run(execute_patiently(host.world, peer, command)).outcome,
                Outcome::good);
    };
    send(scsi::reservation_out(register_key, 0, peers));
    send(scsi::reservation_out(preempt, peers, path_key(make_hosts_key(1, 0x100), spare)));
    host.world.run_for(10s);
    return failed_with(host.write(host.device, 5, 1), Code::fenced);
  });
}

TEST(KeyBudget, AHostAtRestChangesNoKey) {
  Host host({.alua = san::Alua::announced});
  host.array.inject({non_optimised, {}});
  host.be_among(crowd);
  host.cut_off("alpha", host.portals_with_keys().front());
  host.world.run_for(30s);
  const uint64_t before = host.count("alpha", Operation::reserve_out);
  host.world.run_for(2min);
  EXPECT_EQ(host.count("alpha", Operation::reserve_out), before);
  EXPECT_EQ(host.portals_with_keys().size(), 2);
}

TEST(KeyBudget, NoPathGivesItsKeyBackWithAWriteInsideTheArray) {
  expect_guarded("spare_path_has_nothing_in_flight", [] {
    Host host;
    host.array.inject(
        {.effect = hold_inside, .scope = {.operations = {Operation::write}}, .count = 4});
    std::vector<Pending<Status>> writes;
    writes.reserve(4);
    for (uint64_t sector = 0; sector < 4; ++sector) {
      writes.push_back(host.start(DeviceRig::fill(host.device, {{sector}, 1}, 1)));
    }
    host.be_among(crowd);
    // A write that has been answered may be overwritten, and its first copy would then undo that.
    const bool has_answered =
        std::ranges::any_of(writes, [](const auto& write) { return write->has_value(); });
    EXPECT_EQ(host.array.held().size(), 4);
    host.release_everything();
    EXPECT_EQ(host.portals_with_keys().size(), 2);
    return !has_answered;
  });
}

TEST(KeyBudget, SparePathsStandInForThoseThatFail) {
  for (const san::Effect failure : {cut_off, hold_in_fabric, standby}) {
    expect_guarded("spare_path_stands_in", [&] {
      Host host({.alua = san::Alua::announced});
      host.be_among(crowd);
      for (const uint16_t portal : host.portals_with_keys()) {
        host.array.inject({failure, {.portal = portal}});
      }
      const auto write = host.start(DeviceRig::fill(host.device, {{5}, 1}, 1));
      host.world.run_for(30s);
      return *write && **write && host.portals_with_keys().size() == 2;
    });
  }
}

TEST(KeyBudget, AKeyMovesToAPortThatTheArrayPrefers) {
  expect_guarded("spare_path_follows_the_preferred_port", [] {
    Host host({.alua = san::Alua::announced});
    host.be_among(crowd);
    const std::vector<uint16_t> before = host.portals_with_keys();
    for (const uint16_t portal : before) host.array.inject({non_optimised, {.portal = portal}});
    host.world.run_for(10s);
    const std::vector<uint16_t> after = host.portals_with_keys();
    return after.size() == 2 && after != before;
  });
}

// The last daemon was killed before it had heard of the others.
TEST(KeyBudget, ARestartReplacesEveryKeyOfItsPredecessor) {
  expect_guarded("restart_replaces_keys_beyond_its_share", [] {
    Host host;
    const PathBits used = host.device.propose_paths();
    host.device.abandon("killed");
    Device& next = host.open("alpha", 4, {.max_keys = 2});
    EXPECT_TRUE(host.world.run(next.registered_keys()));
    EXPECT_TRUE(host.world.run(next.register_key(make_hosts_key(1, 0x200))));
    const auto outcome = host.world.run(next.preempt(make_hosts_key(1, 0x100), used));
    host.world.run_for(1s);
    EXPECT_EQ(host.portals_with_keys().size(), 2);
    return outcome == Preemption::drained && host.count("alpha", Operation::management) == 0;
  });
}

TEST(Suspension, AHostThatReturnsReadsForNoGuestBeforeItsSlotNamesThePath) {
  expect_guarded("returned_host_reads_by_named_paths", [] {
    Host host;
    host.device.note_announced({1}, host.device.propose_paths());
    EXPECT_TRUE(
        host.device.outlive_the_keys({{{1}, [](Sector, const SectorBytes&) { return true; }}}));
    EXPECT_TRUE(
        host.world.run(host.join("beta", DeviceRig::key_of(2)).preempt(make_hosts_key(1, 0x100))));
    host.world.run_for(10s);
    const auto read = host.start(DeviceRig::first_byte(host.device, 5));
    const bool has_waited = !*read;
    host.device.note_announced({1}, host.device.propose_paths());
    host.world.run_for(1s);
    EXPECT_TRUE(*read && **read);
    return has_waited;
  });
}

TEST(KeyBudget, AReaderUnderTheDaemonsKeyFindsThePathThatHasIt) {
  expect_guarded("borrower_avoids_spare_paths", [] {
    DeviceRig rig;
    rig.join("alpha", DeviceRig::key_of(1)).abandon("only its key matters");
    Device& reader = rig.open("alpha", 3, {.borrows_key = true});
    bool has_read = true;
    for (int read = 0; read < 3; ++read) {
      has_read &= rig.world.run(DeviceRig::first_byte(reader, 5)).has_value();
    }
    return has_read;
  });
}

TEST(AfterAReset, AnAnsweredSessionNeedsNoLoginAndChangesNoKey) {
  for (const char* name : {"session_outlives_a_reset", "used_key_needs_no_probe"}) {
    expect_guarded(name, [] {
      Host host;
      const san::SessionId last_login = host.array.newest_session();
      const uint64_t changes = host.count("alpha", Operation::reserve_out);
      host.hold_next(Operation::write, hold_inside, "alpha");
      const auto write = host.start(DeviceRig::fill(host.device, {{5}, 1}, 1));
      host.array.meddle(san::Management::reset);
      host.world.run_for(3s);
      EXPECT_TRUE(*write && **write);
      EXPECT_EQ(DeviceRig::usable_paths(host.device), 4);
      return host.array.newest_session() == last_login &&
             host.count("alpha", Operation::reserve_out) == changes;
    });
  }
}

TEST(AfterAReset, AWriteThatEndedInSilenceIsSentAgainAfterALogin) {
  expect_guarded("unanswered_command_needs_a_login", [] {
    DeviceRig rig({.silent_aborts = true});
    Device& device = rig.join("alpha", DeviceRig::key_of(1));
    rig.hold_next(Operation::write, hold_inside, "alpha");
    const auto write = rig.start(DeviceRig::fill(device, {{5}, 1}, 1));
    rig.array.meddle(san::Management::reset);
    rig.start(DeviceRig::first_byte(device, 6));
    rig.world.run_for(500ms);
    return *write && **write;
  });
}

TEST(AfterAReset, ADeviceThatEndsMeanwhileDoesNotLogIn) {
  expect_guarded("ended_link_does_not_log_in", [] {
    DeviceRig rig({.silent_aborts = true});
    Device& device = rig.join("alpha", DeviceRig::key_of(1));
    rig.hold_next(Operation::write, hold_inside, "alpha");
    rig.start(DeviceRig::fill(device, {{5}, 1}, 1));
    rig.array.meddle(san::Management::reset);
    rig.start(DeviceRig::first_byte(device, 6));
    const san::SessionId last_login = rig.array.newest_session();
    device.abandon("it is fenced");
    rig.world.run_for(1s);
    return rig.array.newest_session() == last_login;
  });
}

// An array that keeps one notice tells a host of the reset, and not of the preemption before it.
TEST(AfterAReset, ASessionThatIsKeptFindsOutThatItsKeyIsGone) {
  DeviceRig rig({.lio_preemption = true, .one_notice = true});
  Device &victim = rig.join("alpha", DeviceRig::key_of(1), 2),
         &peer = rig.join("beta", DeviceRig::key_of(2));
  EXPECT_EQ(rig.world.run(peer.preempt(DeviceRig::key_of(1), victim.propose_paths())),
            Preemption::drained);
  EXPECT_TRUE(failed_with(rig.write(victim, 5, 1), Code::fenced));
  EXPECT_EQ(rig.array.reservations().registrations.size(), 1);
}

}  // namespace
}  // namespace atsfs
