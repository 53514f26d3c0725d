// No host writes during a repair, also where no reservation keeps it out.
#include <gmock/gmock.h>

#include "layout/slot.h"
#include "tests/check/scene.h"

namespace atsfs::check {
namespace {

// A volume with one host, and a little damage for the repair to mend.
class Shop : public sim::SimulatedCluster {
 public:
  explicit Shop(bool is_timed) : SimulatedCluster(options_for(is_timed)) {
    array().poke(geometry().event_table + events_per_slot * 7, Bytes(sector_bytes, 0x5A));
  }

  // The repair is held at its first change after it has fenced the hosts.
  void repair_until_it_writes() {
    const Sector event = geometry().event_table + events_per_slot * 7;
    held_ = array().inject({san::Effect::hold_in_fabric,
                            {.operations = {san::Operation::compare_and_write},
                             .sectors = san::SectorRange{event.value, 1}}});
    repair_.spawn(repair(open_device("repair")));
    run_for(15s);
    ASSERT_EQ(repair_.running(), 1u);
  }
  Status finish_repair() {
    array().clear(held_);
    return run(repair_.join());
  }

  void start_repair() { repair_.spawn(repair(open_device("repair"))); }
  Status finish_first() { return run(repair_.join()); }
  size_t repairs() const { return repair_.running() + rival_.running(); }
  void start_rival() { rival_.spawn(repair(open_device("rival"))); }
  Status finish_rival() { return run(rival_.join()); }

 private:
  static sim::ClusterOptions options_for(bool is_timed) {
    sim::ClusterOptions options{.hosts = 1, .mount_all = false};
    options.format.stale_window = 3s;
    options.format.timed_fencing = is_timed;
    options.format.max_io_delay = is_timed ? 5s : 0s;
    return options;
  }
  Task<Status> repair(Device& device) {
    const Key key = make_key(KeyKind::host, world().random());
    CO_TRY(co_await device.register_key(key));
    const Approval always = [](const std::vector<std::string>&) { return true; };
    co_return co_await repair_volume(world(), device, key, {}, always);
  }

  san::FaultId held_;
  TaskGroup repair_{world()}, rival_{world()};
};

TEST(RepairFencing, KeepsOutAHostThatHadBegunToMount) {
  Shop shop(true);
  const san::FaultId slow = shop.array().inject(
      {san::Effect::hold_in_fabric,
       {.host = "h0", .sectors = san::SectorRange{shop.geometry().slot_table.value, 1}}});
  shop.start(0);
  shop.run_for(10ms);
  shop.repair_until_it_writes();
  shop.array().clear(slow);
  shop.run_for(4s);
  EXPECT_FALSE(shop.life(0).has_mounted());
  must(shop.finish_repair());
}

TEST(RepairFencing, EndsAHostThatWasOnlyCutOff) {
  for (bool is_its_slot_damaged : {false, true}) {
    Shop shop(true);
    must(shop.mount(0));
    const san::FaultId cut = shop.array().inject({san::Effect::cut_off, {.host = "h0"}});
    shop.run_for(10ms);
    const Sector slot = shop.geometry().slot(shop.volume(0).incarnation().slot);
    if (is_its_slot_damaged) shop.array().poke(slot, Bytes(sector_bytes, 0x5A));
    shop.repair_until_it_writes();
    shop.array().clear(cut);
    shop.run_for(10s);
    EXPECT_FALSE(shop.life(0).is_serving());
    must(shop.finish_repair());
  }
}

TEST(RepairFencing, OfTwoRepairsOnlyTheLaterLetsHostsIn) {
  for (Duration lead : {0ms, 500ms, 7000ms}) {
    Shop shop(true);
    shop.start_repair();
    shop.run_for(lead);
    shop.start_rival();
    shop.world().run_until([&] { return shop.repairs() < 2; }, 1min);
    SectorBytes bytes;
    shop.array().peek(superblock_address, bytes);
    const bool is_marked =
        must(decode_superblock(bytes, superblock_address)).superblock.under_repair;
    const Status first = shop.finish_first(), second = shop.finish_rival();
    EXPECT_TRUE(is_marked || lead == 0ms);  // one that loses the race to mark it ends at once
    EXPECT_NE(bool(first), bool(second));
    must(shop.mount(0));
  }
}

TEST(RepairFencing, ReservesALunThatHasLostItsReservation) {
  Shop shop(false);
  must(shop.mount(0));
  shop.life(0).runtime().pause();
  Device& stranger = shop.open_device("stranger");
  must(shop.run(stranger.register_key(make_key(KeyKind::host, shop.world().random()))));
  must(shop.run(stranger.release()));
  shop.repair_until_it_writes();
  EXPECT_TRUE(must(shop.run(shop.open_device("observer").is_reserved())));
  must(shop.finish_repair());
  shop.crash(0);
}

}  // namespace
}  // namespace atsfs::check
