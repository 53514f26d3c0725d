// Paths that come and go, and paths that share a registration or an initiator name.
#include <deque>

#include "tests/support/device_fixture.h"

namespace atsfs {
namespace {

using san::Effect;
using san::Operation;
using san::Reservations;

struct Port {
  uint16_t portal;
  uint64_t isid = 1;
};

// Every session of the host "alpha" has one initiator name.
class OneName : public DeviceRig {
 public:
  explicit OneName(san::Options options = {}) : DeviceRig(options) {}
  ~OneName() {
    for (auto& device : hosts_) world.run(device->close());
  }

  std::unique_ptr<Path> make(Port port, Naming naming = Naming::machines) {
    auto path = std::make_unique<san::InProcessPath>(
        world, array, san::Nexus{"iqn.2027-01.dev.atsfs:alpha", port.isid, port.portal}, naming);
    at[port.portal] = path.get();
    return path;
  }

  Result<Device*> mount(Sessions sessions, DeviceOptions options = {}) {
    ASSIGN(auto opened, world.run(open_sessions(world, std::move(sessions), options)));
    Device& device = *hosts_.emplace_back(std::move(opened));
    TRY(world.run(device.register_key(key_of(10 + hosts_.size()))));
    TRY(world.run(device.reserve()));
    device.trust_preemption_on(device.info().fingerprint);
    return &device;
  }

  Result<Device*> mount(std::initializer_list<Port> ports, DeviceOptions options = {}) {
    Sessions sessions{.source = std::make_unique<Source>(waiting_)};
    for (Port port : ports) sessions.paths.push_back(make(port));
    return mount(std::move(sessions), options);
  }

  void plug_in(Port port) {
    waiting_.push_back(make(port));
    world.run_for(4s);
  }

  void pull_out(uint16_t portal) {
    at[portal]->remove();
    world.run_for(4s);
  }

  // Writes of 1 to sector 5 stay in the fabric, on that portal. The first to arrive after a
  // preemption is only told the news, so there are two.
  Pending<Status> strand_a_write(Device& device, uint16_t portal,
                                 Effect place = Effect::hold_in_fabric) {
    array.inject({.effect = place, .scope = {"alpha", portal, {Operation::write}}, .count = 2});
    Pending<Status> writes = start(many_writes(device));
    EXPECT_EQ(array.held().size(), 2);
    return writes;
  }

  Task<Status> many_writes(Device& device) {
    TaskGroup writes(world);
    for (int write = 0; write < 16; ++write) writes.spawn(fill(device, {{5}, 1}, 1));
    co_return co_await writes.join();
  }

  void release_commands() {
    for (const san::HeldCommand& held : array.held()) array.release(held.id);
    world.run_for(1s);
  }

  size_t keys() const { return array.reservations().registrations.size(); }

  std::map<uint16_t, san::InProcessPath*> at;

 private:
  struct Source final : PathSource {
    explicit Source(std::deque<std::unique_ptr<Path>>& paths) : waiting(paths) {}
    Task<std::unique_ptr<Path>> find_new() override {
      if (waiting.empty()) co_return nullptr;
      std::unique_ptr<Path> path = std::move(waiting.front());
      waiting.pop_front();
      co_return path;
    }
    void stop() override {}

    std::deque<std::unique_ptr<Path>>& waiting;
  };

  std::deque<std::unique_ptr<Path>> waiting_;
  std::deque<std::unique_ptr<Device>> hosts_;
};

TEST(LatePath, CarriesNoChangeUntilTheSlotNamesIt) {
  OneName rig;
  Device& host = **rig.mount({{1}});
  host.note_announced({1}, host.propose_paths());
  rig.plug_in({2});
  rig.pull_out(1);
  const auto write = rig.start(rig.fill(host, {{5}, 1}, 1));
  rig.world.run_for(5s);
  EXPECT_FALSE(*write);
  EXPECT_EQ(host.propose_paths(), 0b10);
  host.note_announced({1}, 0b10);
  rig.world.run_for(1s);
  EXPECT_TRUE(*write && **write);
}

TEST(LatePath, FindsAPlaceAfterSixteenHaveGone) {
  expect_guarded("removed_path_makes_room", [] {
    OneName rig;
    Device& host = **rig.mount({{1}});
    for (uint16_t portal = 2; portal <= max_paths; ++portal) rig.plug_in({portal});
    const san::FaultId outage = rig.cut_off("alpha");
    rig.world.run_for(4s);
    for (const auto& [portal, path] : rig.at) path->remove();
    rig.world.run_for(4s);
    rig.array.clear(outage);
    rig.plug_in({1, 2});
    const auto write = rig.start(rig.fill(host, {{5}, 1}, 1));
    rig.world.run_for(30s);
    return *write && **write;
  });
}

// Whether writes end although paths go while each has some in flight, all but `surviving`.
bool do_writes_outlast_sixteen_paths(std::optional<uint16_t> surviving) {
  OneName rig;
  Device& host = **rig.mount({{1}});
  for (uint16_t portal = 2; portal <= max_paths; ++portal) rig.plug_in({portal});
  const san::FaultId stall = rig.array.inject(
      {.effect = Effect::hold_in_fabric, .scope = {.operations = {Operation::write}}});
  const auto writes = rig.start(rig.many_writes(host));
  for (const auto& [portal, path] : rig.at) {
    if (portal != surviving) path->remove();
  }
  rig.world.run_for(4s);
  rig.array.clear(stall);
  if (!surviving) rig.plug_in({1, 2});
  rig.world.run_for(60s);
  const bool have_ended = *writes && **writes;
  host.abandon("the test is over");
  rig.world.run_for(1s);
  return have_ended;
}

TEST(LatePath, FindsAPlaceAfterSixteenHaveGoneWithWrites) {
  expect_guarded("one_of_sixteen_paths_loses_no_change",
                 [] { return do_writes_outlast_sixteen_paths(std::nullopt); });
}

TEST(LatePath, AnyOneOfSixteenCarriesOnAlone) {
  for (uint16_t portal = 1; portal <= max_paths; ++portal)
    EXPECT_TRUE(do_writes_outlast_sixteen_paths(portal)) << portal;
}

TEST(LatePath, GetsNoKeyOnceItsHostHasBeenTakenOver) {
  OneName rig;
  Device &peer = rig.join("beta", DeviceRig::key_of(2)), &host = **rig.mount({{1}});
  rig.pull_out(1);
  ASSERT_TRUE(rig.world.run(peer.preempt(DeviceRig::key_of(11))));
  rig.plug_in({2});
  EXPECT_EQ(rig.keys(), 1);
  EXPECT_TRUE(failed_with(rig.write(host, 5, 1), Code::fenced));
}

TEST(LatePath, FreesAWriteThatWaitsForTheOnlyOtherOne) {
  DeviceRig rig;
  Device& host = rig.join("alpha", DeviceRig::key_of(1));
  rig.hold_next(Operation::write, Effect::hold_in_fabric, "alpha");
  const auto write = rig.start(rig.fill(host, {{5}, 1}, 1));
  rig.cut_off("alpha", 1);
  rig.world.run_for(5s);
  ASSERT_TRUE(host.add_path(std::move(san::in_process_paths(rig.world, rig.array, "alpha", 2)[1])));
  rig.world.run_for(5s);
  EXPECT_TRUE(*write && **write);
}

struct NarrowPath final : san::InProcessPath {
  using InProcessPath::InProcessPath;
  uint64_t max_transfer_bytes() const override { return 64 * KiB; }
  Task<Reply> execute(const Command& command) override {
    if (total_bytes(command.data_out) > max_transfer_bytes()) disconnect();
    co_return co_await InProcessPath::execute(command);
  }
};

TEST(LatePath, IsGivenNoWaitingWriteThatIsTooLongForIt) {
  expect_guarded("command_fits_its_path", [] {
    OneName rig;
    Device& host = **rig.mount({{1}});
    rig.pull_out(1);
    const auto write = rig.start(rig.fill(host, {{0}, 512}, 1));
    EXPECT_TRUE(host.add_path(std::make_unique<NarrowPath>(
        rig.world, rig.array, san::Nexus{"iqn.2027-01.dev.atsfs:alpha", 1, 2})));
    rig.world.run_for(5s);
    return *write && **write && rig.on_medium(511) == 1;
  });
}

bool outlasts_a_path_to_a_copy(bool has_its_key) {
  OneName rig;
  san::Array copy(rig.world, rig.array.options());
  auto path_to_copy = [&](uint16_t portal) {
    return std::make_unique<san::InProcessPath>(
        rig.world, copy, san::Nexus{"iqn.2027-01.dev.atsfs:alpha", 1, portal});
  };
  if (has_its_key) {
    Sessions sessions;
    sessions.paths.push_back(path_to_copy(1));
    const auto earlier = rig.world.run(open_sessions(rig.world, std::move(sessions))).value();
    EXPECT_TRUE(rig.world.run(earlier->register_key(DeviceRig::key_of(11))));
    EXPECT_TRUE(rig.world.run(earlier->reserve()));
    rig.world.run(earlier->close());
  }
  Device& host = **rig.mount({{1}});
  EXPECT_TRUE(rig.write(host, 1, 1));
  host.set_rollback_mark({{1}, [](const SectorBytes& bytes) { return bytes[0] != 1; }});
  EXPECT_TRUE(host.add_path(path_to_copy(2)));
  rig.world.run_for(5s);
  const bool is_turned_away = host.paths().size() == 1 && rig.write(host, 5, 1);
  (void)host.add_path(rig.make({2}));
  rig.world.run_for(5s);
  const bool has_taken_its_place = rig.usable_paths(host) == 2;
  host.abandon("the copy goes first");
  rig.world.run_for(1s);
  return is_turned_away && has_taken_its_place;
}

TEST(LatePath, ToACopyOfTheLunIsTurnedAway) {
  for (bool has_its_key : {false, true}) {
    expect_guarded("copy_fails_only_its_trial",
                   [=] { return outlasts_a_path_to_a_copy(has_its_key); });
  }
}

TEST(LatePath, IsAvoidedIfItIsSlow) {
  OneName rig;
  Device& host = **rig.mount({{1}});
  rig.plug_in({2});
  rig.array.inject({.effect = Effect::slow, .scope = {"alpha", 2}, .delay = 200ms});
  rig.world.run_for(10s);
  EXPECT_EQ(host.paths().at(1).trouble, "slow");
}

TEST(RemovedPath, IsShownUntilAnotherComesAndKeepsNoKeyOrPlace) {
  OneName rig;
  Device& host = **rig.mount({{1}, {2}});
  for (uint64_t isid = 2; isid < 3 * max_paths; ++isid) {
    const uint16_t portal = 1 + isid % 2;
    rig.pull_out(portal);
    ASSERT_EQ(std::ranges::count_if(host.paths(), &PathState::is_gone), 1);
    ASSERT_EQ(rig.keys(), 1);
    rig.plug_in({portal, isid});
    ASSERT_EQ(host.paths().size(), 2);
    ASSERT_EQ(rig.usable_paths(host), 2);
    ASSERT_TRUE(rig.write(host, 5, 1));
  }
}

TEST(RemovedPath, CostsNoResetIfItHasLostNothing) {
  OneName rig;
  Device& host = **rig.mount({{1}, {2}});
  host.trust_preemption_on(0);
  ASSERT_TRUE(rig.world.run(rig.many_writes(host)));
  rig.pull_out(1);
  EXPECT_EQ(rig.keys(), 1);
  EXPECT_EQ(host.info().resets_noticed, 0);
}

TEST(RemovedPath, LosesItsKeyThoughTheArrayTurnsThePreemptionAway) {
  OneName rig;
  (void)rig.mount({{1}, {2}});
  rig.array.inject(
      {.effect = Effect::notice, .scope = {"alpha", 2, {Operation::reserve_out}}, .count = 1});
  rig.pull_out(1);
  EXPECT_EQ(rig.keys(), 1);
}

bool outlasts_the_loss_of_all_paths(uint64_t next_isid, Effect place = Effect::hold_in_fabric) {
  OneName rig;
  Device& host = **rig.mount({{1}, {2}});
  const auto write = rig.strand_a_write(host, 1, place);
  rig.at[2]->remove();
  rig.pull_out(1);
  rig.plug_in({1, next_isid});
  const bool has_gone_on = *write && **write && rig.write(host, 5, 2);
  rig.release_commands();
  const bool has_first_key =
      rig.keys() == 1 && uint8_t(rig.array.reservations().registrations[0].key) == 0;
  return has_gone_on && rig.on_medium(5) == 2 && rig.keys() == 1 &&
         (has_first_key || next_isid != 1);
}

TEST(RemovedPath, ItsWriteIsEndedFromANewNexus) {
  EXPECT_TRUE(outlasts_the_loss_of_all_paths(2));
  expect_guarded("removed_path_is_buried",
                 [] { return outlasts_the_loss_of_all_paths(2, Effect::hold_inside); });
}

TEST(RemovedPath, TheSameNexusInheritsItsKey) {
  expect_guarded("path_keeps_a_key_of_its_host", [] { return outlasts_the_loss_of_all_paths(1); });
}

bool outlasts_the_loss_of_its_only_path(san::Options options, Effect place = Effect::hold_inside) {
  OneName rig(options);
  Device& host = **rig.mount({{1}});
  const auto write = rig.strand_a_write(host, 1, place);
  rig.pull_out(1);
  rig.plug_in({1, 2});
  rig.world.run_for(5s);
  EXPECT_TRUE(*write && **write && rig.write(host, 5, 2));
  rig.release_commands();
  return rig.on_medium(5) == 2;
}

TEST(RemovedPath, TheOnlyOnesWriteIsEndedToo) {
  expect_guarded("only_path_is_buried", [] { return outlasts_the_loss_of_its_only_path({}); });
}

TEST(RemovedPath, AnotherNexusThatInheritsItsKeyHasEndedNothing) {
  expect_guarded("inherited_key_proves_nothing", [] {
    return outlasts_the_loss_of_its_only_path({.reservations = Reservations::by_initiator});
  });
}

// A known issue, so this expects the failure. Whoever mends it turns the expectation round.
TEST(RemovedPath, ItsWriteInTheFabricStillLandsUnderAnInheritedKey) {
  EXPECT_FALSE(outlasts_the_loss_of_its_only_path({.reservations = Reservations::by_initiator},
                                                  Effect::hold_in_fabric));
}

TEST(KernelPath, DoesNotReplaceTheKeyOfAHostWithAnotherName) {
  auto as = [](std::string name) {
    auto names_in = [](std::span<const uint8_t>) {
      return std::map<Key, std::string>{{DeviceRig::key_of(11), "original"}};
    };
    return DeviceOptions{.key_owners = KeyOwners{name, {{128}, 258}, names_in}};
  };
  expect_guarded("strangers_key_stays", [&] {
    OneName rig;
    rig.mount({{1}, {2}}).value()->abandon("it is frozen");
    const bool is_refused = !rig.mount({{1}, {2}}, as("clone"));
    EXPECT_TRUE(rig.mount({{1}, {2}}, as("original")));
    return is_refused;
  });
}

struct PathOfTheKernel final : san::InProcessPath {
  using InProcessPath::InProcessPath;
  bool can_end_commands() const override { return false; }
  bool may_have_missed_a_notice() override { return std::exchange(has_logged_in_unseen, false); }

  bool has_logged_in_unseen = false;
};

TEST(KernelPath, SendsNoOldWriteToALunThatHasGoneBackUnseen) {
  bool has_gone_back = false;
  OneName rig;
  auto path = std::make_unique<PathOfTheKernel>(rig.world, rig.array,
                                                san::Nexus{"iqn.2027-01.dev.atsfs:alpha", 1, 1});
  bool& has_logged_in_unseen = path->has_logged_in_unseen;
  Sessions sessions;
  sessions.paths.push_back(std::move(path));
  Device& host = **rig.mount(std::move(sessions));
  host.set_rollback_mark({{1}, [&](const SectorBytes&) { return has_gone_back; }});
  EXPECT_TRUE(rig.world.run(rig.fill(host, {{5}, 1}, 1)));
  rig.array.inject({.effect = Effect::hold_in_fabric, .scope = {"alpha", 1, {Operation::write}}});
  has_gone_back = has_logged_in_unseen = true;
  rig.start(rig.first_byte(host, 0));
  rig.world.run_for(1s);
  EXPECT_TRUE(rig.array.held().empty());
}

// Whether a read returns, after the kernel has logged in again to a LUN that may lack our last
// write.
bool reads_after_an_unseen_login(bool is_rolled_back) {
  OneName rig;
  auto path = std::make_unique<PathOfTheKernel>(rig.world, rig.array,
                                                san::Nexus{"iqn.2027-01.dev.atsfs:alpha", 1, 1});
  bool& has_logged_in_unseen = path->has_logged_in_unseen;
  Sessions sessions;
  sessions.paths.push_back(std::move(path));
  Device& host = **rig.mount(std::move(sessions));
  host.set_rollback_mark({.sector = {1},
                          .has_gone_back = [](const SectorBytes&) { return false; },
                          .keeps_claims = [](const SectorBytes&) { return true; },
                          .version_of = [](Sector, const SectorBytes&) { return std::nullopt; }});
  EXPECT_TRUE(rig.write(host, 5, 1));
  rig.world.run_for(100ms);
  if (is_rolled_back) rig.array.poke({5}, SectorBytes{});
  has_logged_in_unseen = true;
  return rig.world.run(rig.first_byte(host, 5)).has_value();
}

TEST(KernelPath, NoticesARollbackToAfterTheLastHeartbeatBeforeItAnswers) {
  expect_guarded("missed_notice_has_witnesses_read",
                 [] { return !reads_after_an_unseen_login(true); });
  EXPECT_TRUE(reads_after_an_unseen_login(false));
}

// News is ceaseless where the kernel counts a busy array's refusals.
bool zeroes_despite_a_missed_notice(bool is_ceaseless) {
  OneName rig;
  auto path = std::make_unique<PathOfTheKernel>(rig.world, rig.array,
                                                san::Nexus{"iqn.2027-01.dev.atsfs:alpha", 1, 1});
  bool& has_news = path->has_logged_in_unseen;
  Sessions sessions;
  sessions.paths.push_back(std::move(path));
  Device& host = **rig.mount(std::move(sessions));
  EXPECT_TRUE(rig.write(host, 5, 1));
  rig.array.inject(
      {.effect = Effect::slow, .scope = {.operations = {Operation::flush}}, .delay = 100ms});
  const Extent extent{{5}, 1};
  const auto zeroed = rig.start(host.zero({&extent, 1}, Lane::data));
  rig.array.drop_cache();
  for (int step = 0; step < 100 && !*zeroed; ++step) {
    has_news |= step == 0 || is_ceaseless;
    rig.world.run_for(10ms);
  }
  rig.array.drop_cache();
  return *zeroed && **zeroed && rig.on_medium(5) == 0;
}

TEST(KernelPath, NoFlushCoversAChangeAcrossANoticeThatWentElsewhere) {
  expect_guarded("missed_notice_disturbs", [] { return zeroes_despite_a_missed_notice(false); });
}

TEST(KernelPath, CeaselessNewsHoldsUpNoChange) {
  EXPECT_TRUE(zeroes_despite_a_missed_notice(true));
}

// Paths with one `adapter` carry nothing while either carries a reset.
struct PathOfAnAdapter final : san::InProcessPath {
  struct Adapter {
    Runtime& runtime;
    Instant held_until{};
    int resets = 0;
  };

  PathOfAnAdapter(OneName& rig, uint16_t portal, Adapter& adapter)
      : InProcessPath(rig.world, rig.array, {"iqn.2027-01.dev.atsfs:alpha", 1, portal}),
        adapter(adapter) {}
  bool can_end_commands() const override { return false; }
  Task<> wait_for_adapter() {
    while (is_connected() && adapter.runtime.now() < adapter.held_until) {
      co_await adapter.runtime.sleep(10ms);
    }
  }
  Task<Reply> execute(const Command& command) override {
    co_await wait_for_adapter();
    co_return co_await InProcessPath::execute(command);
  }
  Task<Reply> reset_unit() override {
    ++adapter.resets;
    adapter.held_until = adapter.runtime.now() + 20s;
    co_await wait_for_adapter();
    co_return co_await InProcessPath::reset_unit();
  }

  Adapter& adapter;
};

TEST(KernelPath, ASlowResetIsSentOnceAndHoldsUpNoOtherAdapter) {
  expect_guarded("kernels_reset_is_waited_for", [] {
    std::deque<PathOfAnAdapter::Adapter> adapters;
    OneName rig;
    rig.join("beta", DeviceRig::key_of(2));
    Sessions sessions;
    for (uint16_t portal = 1; portal <= 4; ++portal) {
      if (portal % 2 == 1) adapters.push_back({rig.world});
      sessions.paths.push_back(std::make_unique<PathOfAnAdapter>(rig, portal, adapters.back()));
    }
    Device& host = **rig.mount(std::move(sessions));
    host.trust_preemption_on(0);
    const auto takeover = rig.start(host.preempt(DeviceRig::key_of(2), 1));
    rig.world.run_for(15s);
    const auto writes = rig.start(rig.many_writes(host));
    const bool has_gone_on = *writes && **writes && rig.usable_paths(host) == 4;
    rig.world.run_for(10s);
    return has_gone_on && *takeover && **takeover && adapters[0].resets + adapters[1].resets == 1;
  });
}

const san::Options by_port{.reservations = Reservations::by_port};
const DeviceOptions shared{.shared_registrations = true};

TEST(SharedRegistration, TheOperatorIsToldToSaySo) {
  OneName rig(by_port);
  const Result<Device*> host = rig.mount({{1}, {2}});
  ASSERT_FALSE(host);
  EXPECT_THAT(host.error().message, testing::HasSubstr("--shared-registrations"));
}

TEST(SharedRegistration, AllPathsWorkAndATakeoverNeedsNoReset) {
  OneName rig(by_port);
  Device& peer = rig.join("beta", DeviceRig::key_of(2));
  Device& host = **rig.mount({{1}, {2}, {3, 2}, {4, 2}}, shared);
  EXPECT_EQ(rig.usable_paths(host), 4);
  EXPECT_EQ(rig.keys(), 3);
  EXPECT_EQ(rig.world.run(peer.preempt(DeviceRig::key_of(11), host.propose_paths())),
            Preemption::drained);
  EXPECT_FALSE(rig.write(host, 5, 1));
}

TEST(SharedRegistration, AHealthyPathDoesNotLetItsSiblingsLostWriteIn) {
  expect_guarded("shared_key_waits_for_every_path", [] {
    OneName rig(by_port);
    Device& host = **rig.mount({{1}, {2}, {3, 2}, {4, 2}}, shared);
    const auto write = rig.strand_a_write(host, 1);
    rig.cut_off("alpha", 1);
    rig.world.run_for(5s);
    EXPECT_TRUE(*write && **write && rig.write(host, 5, 2));
    rig.release_commands();
    const bool held = rig.on_medium(5) == 2;
    rig.release_everything();
    EXPECT_EQ(rig.usable_paths(host), 4);
    return held;
  });
}

TEST(SharedRegistration, NorDoesTheNextIncarnation) {
  expect_guarded("shared_key_waits_for_every_path", [] {
    OneName rig(by_port);
    Device &peer = rig.join("beta", DeviceRig::key_of(2)), &host = **rig.mount({{1}, {2}}, shared);
    rig.strand_a_write(host, 1);
    host.abandon("it is fenced");
    rig.cut_off("alpha", 1);
    EXPECT_TRUE(rig.world.run(peer.preempt(DeviceRig::key_of(11))) && rig.write(peer, 5, 2));
    (void)rig.mount({{1}, {2}}, shared);
    rig.release_commands();
    return rig.on_medium(5) == 2;
  });
}

TEST(SharedRegistration, NorDoesALatePathThatMeetsATakeover) {
  expect_guarded("shared_key_is_looked_for_again", [] {
    OneName rig(by_port);
    Device &peer = rig.join("beta", DeviceRig::key_of(2)), &host = **rig.mount({{1}}, shared);
    rig.strand_a_write(host, 1);
    rig.hold_next(Operation::reserve_out, Effect::hold_in_fabric, "alpha");
    EXPECT_TRUE(host.add_path(rig.make({2})));
    rig.world.run_for(100ms);
    EXPECT_EQ(rig.array.held().size(), 3);
    EXPECT_TRUE(rig.world.run(peer.preempt(DeviceRig::key_of(11))) && rig.write(peer, 5, 2));
    rig.array.release(rig.array.held().back().id);
    rig.world.run_for(100ms);
    rig.release_commands();
    return rig.on_medium(5) == 2;
  });
}

TEST(SharedRegistration, NorDoesANewPathInThePlaceOfOneThatWasApart) {
  expect_guarded("new_path_may_share_any_key", [] {
    OneName rig(by_port);
    Device& host = **rig.mount({{1}, {3, 2}, {4, 2}}, shared);
    rig.pull_out(4);
    const auto write = rig.strand_a_write(host, 1);
    rig.cut_off("alpha", 1);
    rig.world.run_for(5s);
    EXPECT_TRUE(*write && **write && rig.write(host, 5, 2));
    rig.plug_in({2});
    rig.release_commands();
    return rig.on_medium(5) == 2;
  });
}

TEST(SharedRegistration, AKeyThatOnePathReplacedIsNotCalledDrained) {
  expect_guarded("shared_key_is_not_drained_by_one", [] {
    OneName rig(by_port);
    // Only a path with the old key's number can tell that it has replaced it.
    rig.array.inject({.effect = Effect::slow, .scope = {"alpha", 2}, .delay = 20ms});
    Device& first = **rig.mount({{1}, {2}}, shared);
    const PathBits used = first.propose_paths();
    first.abandon("it was killed");
    Device& second = **rig.mount({{1}, {2}}, shared);
    return rig.world.run(second.preempt(DeviceRig::key_of(11), used)) == Preemption::key_missing;
  });
}

Result<Device*> mount_with_extra_sessions(OneName& rig) {
  Sessions sessions;
  sessions.paths.push_back(rig.make({1, 1}, Naming::hosts));
  for (uint64_t isid : {2, 3}) sessions.extra.push_back(rig.make({1, isid}, Naming::hosts));
  return rig.mount(std::move(sessions));
}

Result<Device*> observe(OneName& rig) {
  Sessions sessions;
  sessions.paths.push_back(rig.make({1, 99}, Naming::borrowed));
  return rig.mount(std::move(sessions));
}

TEST(OneInitiatorName, DoesWhereSessionsAreToldApart) {
  OneName rig;
  Device& host = **mount_with_extra_sessions(rig);
  EXPECT_TRUE(rig.world.run(observe(rig).value()->unregister_key()));
  EXPECT_EQ(host.paths().at(0).sessions, 3);
  EXPECT_TRUE(rig.write(host, 5, 1));
}

TEST(OneInitiatorName, ElsewhereOnlyOneSessionRegisters) {
  for (Reservations kind : {Reservations::by_name, Reservations::by_initiator}) {
    expect_guarded("sessions_of_one_name_are_told_apart", [kind] {
      OneName rig({.reservations = kind});
      rig.join("beta", DeviceRig::key_of(2));
      Device& host = **mount_with_extra_sessions(rig);
      const Result<Device*> observer = observe(rig);
      return !observer && observer.error().message.contains("NAME:observer") && rig.keys() == 2 &&
             host.paths().at(0).refusals.size() == 2 && rig.write(host, 5, 1);
    });
  }
}

TEST(OneInitiatorName, ACommandOnAFencedHostLetsNoLateWriteIn) {
  auto mount = [](OneName& rig) {
    Sessions sessions;
    sessions.paths.push_back(rig.make({1, 1}, Naming::hosts));
    sessions.of_commands.push_back(rig.make({1, 98}, Naming::borrowed));
    return rig.mount(std::move(sessions));
  };
  for (Reservations kind : {Reservations::by_name, Reservations::by_initiator}) {
    expect_guarded("writer_tests_its_commands_name", [&] {
      OneName rig({.reservations = kind});
      Device& peer = rig.join("beta", DeviceRig::key_of(2));
      const Result<Device*> host = mount(rig);
      if (!host) return host.error().message.contains("NAME:observer");
      rig.strand_a_write(**host, 1);
      (*host)->abandon("it was killed");
      EXPECT_TRUE(rig.world.run(peer.preempt(DeviceRig::key_of(11))) && rig.write(peer, 5, 2));
      (void)observe(rig);
      rig.release_commands();
      return rig.on_medium(5) == 2;
    });
  }
  OneName ordinary;
  ordinary.join("beta", DeviceRig::key_of(2));
  EXPECT_TRUE(mount(ordinary));
}

TEST(OneInitiatorName, AHostWhoseCommandsAreHungUpOnMounts) {
  OneName rig;
  Sessions sessions;
  sessions.paths.push_back(rig.make({1}, Naming::hosts));
  sessions.of_commands.push_back(rig.make({2}, Naming::borrowed));
  rig.cut_off("alpha", 2);
  EXPECT_TRUE(rig.mount(std::move(sessions)));
}

TEST(OneInitiatorName, TheHolderOfTheReservationOnLioIsToldWhyItCannotMount) {
  OneName rig({.reservations = Reservations::by_name});
  Sessions alone;
  alone.paths.push_back(rig.make({1, 1}, Naming::hosts));
  rig.mount(std::move(alone)).value()->abandon("it was killed");
  const Result<Device*> host = mount_with_extra_sessions(rig);
  ASSERT_FALSE(host);
  EXPECT_THAT(host.error().message, testing::HasSubstr("NAME:path2"));
}

TEST(ExtraSessions, OneThatIsOnlyEverHungUpOnIsGivenUp) {
  expect_guarded("refused_session_is_done_without", [] {
    OneName rig;
    Sessions sessions;
    sessions.paths.push_back(rig.make({1}, Naming::own));
    sessions.extra.push_back(rig.make({2}, Naming::own));
    rig.cut_off("alpha", 2);
    Device& host = **rig.mount(std::move(sessions));
    rig.world.run_for(1min);
    rig.array.clear_faults();
    rig.world.run_for(2min);
    return host.paths().at(0).sessions == 1;
  });
}

struct PathToLio final : san::InProcessPath {
  using InProcessPath::InProcessPath;
  Task<Reply> execute(const Command& command) override {
    const Reply reply = co_await InProcessPath::execute(command);
    if (command.cdb[0] == 0x12 && command.cdb[1] == 0) {
      std::ranges::copy(std::string_view("LIO-ORG "),
                        static_cast<char*>(command.data_in[0].iov_base) + 8);
    }
    co_return reply;
  }
};

TEST(LinuxLio, APreemptionWaitsForItsSessionsCommands) {
  expect_guarded("lio_is_preempted_in_quiet", [] {
    OneName rig;
    rig.join("beta", DeviceRig::key_of(2));
    Sessions sessions;
    sessions.paths.push_back(std::make_unique<PathToLio>(
        rig.world, rig.array, san::Nexus{"iqn.2027-01.dev.atsfs:alpha", 1, 1}));
    Device& host = **rig.mount(std::move(sessions));
    rig.hold_next(Operation::write, Effect::hold_inside, "alpha");
    const auto write = rig.start(rig.fill(host, {{5}, 1}, 1));
    const auto preemption = rig.start(host.preempt(DeviceRig::key_of(2), 1));
    rig.world.run_for(500ms);
    const bool has_waited = rig.keys() == 2;
    rig.release_commands();
    EXPECT_TRUE(*write && **write && *preemption && **preemption);
    return has_waited;
  });
}

TEST(LinuxLio, WorkersKeepOffASessionThatWaitsForQuiet) {
  OneName rig;
  rig.join("beta", DeviceRig::key_of(2));
  Sessions sessions;
  sessions.paths.push_back(std::make_unique<PathToLio>(
      rig.world, rig.array, san::Nexus{"iqn.2027-01.dev.atsfs:alpha", 1, 1}));
  sessions.workers = {&rig.world};
  Device& host = **rig.mount(std::move(sessions));
  auto is_lent = [&] { return host.channel({1}).takes_reads(sector_bytes); };
  rig.hold_next(Operation::write, Effect::hold_inside, "alpha");
  const auto write = rig.start(rig.fill(host, {{5}, 1}, 1));
  rig.world.run_for(100ms);
  EXPECT_TRUE(is_lent());
  const auto preemption = rig.start(host.preempt(DeviceRig::key_of(2), 1));
  rig.world.run_for(500ms);
  EXPECT_FALSE(is_lent());
  rig.release_commands();
  EXPECT_TRUE(*write && **write && *preemption && **preemption);
  EXPECT_TRUE(is_lent());
}

TEST(KeyList, IsAskedForWithLittleRoomAndThenWithEnough) {
  DeviceRig small({.max_room_for_keys = 8 * KiB});
  EXPECT_TRUE(small.world.run(small.join("alpha", DeviceRig::key_of(1)).registered_keys()));

  constexpr uint64_t hosts = 80;
  DeviceRig rig({.max_room_for_keys = 16 * KiB});
  for (uint64_t host = 1; host < hosts; ++host) {
    rig.join(fmt::format("h{}", host), DeviceRig::key_of(host), max_paths);
  }
  Device& last = rig.join("last", DeviceRig::key_of(hosts));
  EXPECT_EQ(rig.world.run(last.registered_keys()).value().size(), hosts);
}

}  // namespace
}  // namespace atsfs
