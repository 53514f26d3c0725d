// Hosts fall silent with one that is needed, and lose their keys so as to share its reset.
#include "tests/simulation/dice.h"
#include "tests/simulation/scenarios.h"
#include "tests/simulation/stage.h"

namespace atsfs::sim {
namespace {

using enum san::Effect;

constexpr auto silent = std::to_array<size_t>({1, 2, 3, 4});
constexpr size_t first_survivor = 5;

// Host 0 dies and is needed, as four others fall silent under running guests.
class Rack : public Stage {
 public:
  enum class Arrays { needing_resets, any };

  explicit Rack(uint64_t seed, Arrays arrays = Arrays::needing_resets)
      : Stage(options_for(seed, arrays)), dice(seed) {
    for (size_t host = 0; host < first_survivor; ++host) {
      images.push_back(&create(host, fmt::format("image{}", host)));
      populate(*images[host], 0, 1);
    }
    cluster.run_for(3s);
    for (const size_t host : silent) guests[host] = &begin(run_guest(*images[host]));
    cluster.run_for(1s);
    faults.crash(life(0));
    if (!cluster.options().qualified) need(0);  // or else only its next boot suspends
  }

  void silence(size_t host, Duration span) {
    const uint64_t manner = dice.below(4);
    if (manner == 0) return faults.pause(life(host), span);
    faults.stall(life(host), std::array{hold_inside, hold_in_fabric, cut_off}[manner - 1], span);
  }

  void need(size_t host) {
    needs_.push_back(&begin(take(open(first_survivor + host, fmt::format("image{}", host)))));
  }

  SlotRecord slot_of(size_t host) {
    SectorBytes bytes;
    cluster.array().peek(cluster.geometry().slot(cluster.volume(host).incarnation().slot), bytes);
    return slot_in(bytes);
  }

  bool has_a_key(uint64_t key) {
    return std::ranges::any_of(cluster.array().reservations().registrations,
                               [&](const auto& each) { return each.key >> 8 == key >> 8; });
  }

  void await_needs() {
    for (const std::optional<Status>* need : needs_) {
      wait_until([&] { return need->has_value(); }, "an image is writable");
      require(need->value().has_value(), "P5", "an image could not be taken");
    }
  }

  void require_serving(size_t host) {
    require(life(host).is_serving() && !*guests[host], "P8", "h{} was needed by nobody", host);
  }

  void finish_story() {
    await_needs();
    end_guests_and_finish();
  }

  void end_guests_and_finish() {
    is_over_ = true;
    finish({});
  }

  Dice dice;
  std::vector<CheckedFile*> images;
  std::map<size_t, const std::optional<Status>*> guests;

 private:
  static ClusterOptions options_for(uint64_t seed, Arrays arrays) {
    Dice dice(seed * 7);
    ClusterOptions options = small_cluster(seed, 2 * first_survivor);
    options.paths = dice.between(1, 3);
    options.workers = dice.below(3);
    options.qualified = false;
    options.array.lio_preemption = true;
    options.array.silent_aborts = dice.one_in(2);
    options.array.volatile_cache = dice.one_in(2);
    if (arrays == Arrays::any) {
      using enum san::LoginWait;
      options.qualified = dice.one_in(2);
      options.array.lio_preemption = !options.qualified && dice.one_in(2);
      options.array.login_wait = dice.pick({login, commands, medium_access});
      options.array.old_session_lingers = dice.spread(1ms, 100ms);
      options.array.reservations =
          dice.pick({san::Reservations::by_nexus, san::Reservations::by_name});
      options.array.force_unit_access = dice.one_in(2);
      options.array.eager_conflicts = dice.one_in(3);
    }
    options.format.grace = default_grace;
    options.format.stale_window = default_stale_window;
    fit_array(options, 64);
    return options;
  }

  Task<Status> run_guest(CheckedFile& image) {
    while (!is_over_) {
      CO_TRY(co_await image.write(dice.below(3) * block_bytes, page_bytes));
      CO_TRY(co_await image.read(dice.below(4) * block_bytes, page_bytes));
      co_await cluster.world().sleep(dice.between(1, 200) * 1ms);
    }
    co_return ok();
  }

  Task<Status> take(CheckedFile& image) {
    Status written = co_await image.write(0, page_bytes);
    while (failed_with(written, Code::busy)) {
      co_await cluster.world().sleep(100ms);
      written = co_await image.write(0, page_bytes);
    }
    CO_TRY(written);
    co_return co_await image.verify();
  }

  std::vector<const std::optional<Status>*> needs_;
  bool is_over_ = false;
};

SCENARIO(a_suspended_host_that_nobody_needs_loses_only_time) {
  Rack rack(seed);
  for (const size_t host : silent) rack.silence(host, 90s);
  rack.cluster.run_for(30s);
  for (const size_t host : silent) {
    require(rack.slot_of(host).suspension == Suspension::drained, "progress",
            "h{} is not suspended", host);
  }
  rack.cluster.run_for(100s);
  for (const size_t host : silent) rack.require_serving(host);
  rack.finish_story();
}

// The suspender is held up at one of its commands, and they come back meanwhile.
SCENARIO(a_host_may_return_at_any_step_of_its_suspension) {
  using enum san::Operation;
  Rack rack(seed);
  for (const size_t host : silent) rack.silence(host, 17s + rack.dice.below(2000) * 1ms);
  rack.cluster.run_for(14s);
  rack.tripwire.arm(
      [&](Life& life, const san::CommandView& command) {
        return &life == &rack.life(first_survivor) && command.operation != read &&
               command.operation != other && rack.life(0).fate.deposed.has_come();
      },
      rack.dice.below(32),
      [&](Life& life, const san::CommandView& command) {
        return rack.faults.hold(life, command.id, hold_in_fabric, rack.dice.between(1, 4500) * 1ms);
      });
  rack.cluster.run_for(50s);
  for (const size_t host : silent) rack.require_serving(host);
  rack.finish_story();
}

// Each is evicted in its silence, or as it comes back, when one of its commands is held up.
SCENARIO(a_takeover_may_come_at_any_step_of_a_return) {
  Rack rack(seed);
  for (const size_t host : silent) rack.silence(host, 20s + int(host) * 20s);
  rack.cluster.run_for(38s);
  for (const size_t host : silent) {
    auto evict = [&rack, host] {
      rack.begin(rack.cluster.volume(first_survivor).evict(fmt::format("h{}", host)));
    };
    const bool is_evicted_at_once = rack.dice.one_in(3);
    if (is_evicted_at_once) evict();
    rack.tripwire.arm(
        [&rack, host](Life& life, const san::CommandView&) { return &life == &rack.life(host); },
        rack.dice.below(60),
        [&rack, evict](Life& life, const san::CommandView& command) {
          rack.faults.later(0s, evict);
          return rack.faults.hold(life, command.id, hold_inside, 5s);
        });
    rack.cluster.run_for(19s);
    rack.need(host);
    rack.cluster.run_for(1s);
  }
  rack.finish_story();
}

void strike(Rack& rack, Life& life) {
  Dice& dice = rack.dice;
  const size_t other = dice.between(first_survivor, rack.cluster.hosts() - 1);
  if (dice.one_in(2) && rack.life(other).is_serving())
    rack.begin(rack.client(other).evict(rack.life(dice.pick_from(silent))));
  if (dice.one_in(8)) rack.faults.power_cut({});
  if (dice.one_in(4)) rack.faults.pause(life, dice.spread(10ms, 25s));
  if (dice.one_in(8) && !life.is_over()) rack.faults.crash(life);
}

// Each change of keys may be late, or be met by an eviction, a death or a power cut. Hosts that end
// boot again, and so use the slots of the suspended, and suspend others where preemption drains.
SCENARIO(suspensions_race_with_takeovers_and_with_new_lives) {
  Rack rack(seed, Rack::Arrays::any);
  Dice& dice = rack.dice;
  if (rack.cluster.options().qualified) {
    rack.wait_until([&] { return rack.life(0).is_over(); }, "it has ended");
    rack.cluster.machine(0).mount.machine_id += rack.cluster.hosts();
    rack.cluster.start(0);
  }
  for (const size_t host : silent) {
    if (dice.one_in(3)) {
      rack.faults.hinder(rack.life(host),
                         {.effect = slow_abort, .duration = 25s, .delay = dice.spread(100ms, 8s)});
    }
    if (dice.one_in(2)) rack.faults.stall(rack.life(host), hold_inside, dice.spread(16s, 30s));
    rack.faults.later(300ms, [&, host] { rack.silence(host, dice.spread(15s, 24s)); });
  }
  rack.cluster.run_for(14s);
  for (Duration passed{}; passed < 30s; passed += 100ms) {
    for (size_t host = 0; host < rack.cluster.hosts(); ++host) {
      if (!rack.life(host).is_over()) continue;
      if (dice.one_in(2)) rack.cluster.machine(host).mount.machine_id += rack.cluster.hosts();
      rack.cluster.start(host);
    }
    rack.cluster.run_for(100ms);
    if (rack.tripwire.is_armed()) continue;
    rack.tripwire.arm(
        [](Life&, const san::CommandView& command) {
          return command.operation == san::Operation::reserve_out;
        },
        dice.spread(1, 24) - 1,
        [&](Life& life, const san::CommandView& command) {
          rack.faults.later(dice.spread(1us, 20ms), [&] { strike(rack, life); });
          const san::Effect place = dice.pick({hold_in_fabric, hold_inside, hold_reply});
          return rack.faults.hold(life, command.id, place, dice.spread(1ms, 4s));
        });
  }
  rack.end_guests_and_finish();
}

SCENARIO(a_suspended_hosts_write_does_not_outlast_its_takeover) {
  Rack rack(seed);
  for (const size_t host : silent) rack.faults.stall(rack.life(host), hold_inside, 30s);
  rack.begin(rack.images[1]->write(page_bytes, page_bytes));
  rack.cluster.run_for(1s);
  rack.faults.pause(rack.life(1), 35s);  // or its own login would end the write
  rack.cluster.run_for(24s);
  rack.need(1);
  rack.cluster.run_for(10s);
  rack.finish_story();
}

// It has written since, so its takeover needs a reset after all.
SCENARIO(a_host_that_has_returned_is_no_longer_drained) {
  Rack rack(seed);
  for (const size_t host : silent) rack.faults.pause(rack.life(host), 25s);
  rack.cluster.run_for(35s);
  rack.faults.stall(rack.life(1), hold_inside, 30s);
  rack.need(1);
  rack.cluster.run_for(35s);
  rack.finish_story();
}

// Its heartbeat is held up, so its slot still says that it is drained.
SCENARIO(a_takeover_removes_the_keys_that_a_suspended_host_has_got_back) {
  Rack rack(seed);
  const uint64_t key = rack.slot_of(1).key;
  for (const size_t host : silent) rack.faults.pause(rack.life(host), 25s);
  rack.faults.hinder(rack.life(1),
                     {hold_in_fabric, {"h1", {}, {san::Operation::compare_and_write}}, 1min});
  rack.cluster.run_for(24s);
  rack.wait_until([&] { return rack.has_a_key(key); }, "it registers again");
  rack.cluster.run_for(1s);
  rack.must(rack.cluster.volume(first_survivor).evict("h1"));
  require(!rack.has_a_key(key) || !rack.life(1).is_serving(), "P3", "h1 can still read");
  rack.finish_story();
}

SCENARIO(a_suspended_host_does_not_return_during_a_repair) {
  Rack rack(seed);
  for (const size_t host : silent) rack.faults.pause(rack.life(host), 30s);
  rack.await_needs();
  for (size_t host = first_survivor; host < rack.cluster.hosts(); ++host)
    rack.faults.pause(rack.life(host), 30s);
  SectorBytes sound, marked;
  rack.cluster.array().peek(superblock_address, sound);
  auto [superblock, stamp] =
      *decode<Superblock>(sound, rack.cluster.geometry(), superblock_address);
  superblock.under_repair = true;
  encode(superblock, rack.cluster.geometry(), superblock_address, stamp, marked);
  rack.cluster.array().poke(superblock_address, marked);
  rack.cluster.run_for(25s);
  rack.cluster.array().poke(superblock_address, sound);
  for (const size_t host : silent) {
    require(rack.slot_of(host).is_suspended(), "P3", "h{} has written during a repair", host);
  }
  rack.finish_story();
}

// Whether they come back while these sectors are zeros.
bool return_without(uint64_t seed, std::vector<Sector> sectors) {
  Rack rack(seed);
  for (const size_t host : silent) rack.faults.pause(rack.life(host), 30s);
  rack.await_needs();
  std::map<Sector, SectorBytes> sound;
  for (const Sector sector : sectors) {
    rack.cluster.array().peek(sector, sound[sector]);
    rack.cluster.array().poke(sector, SectorBytes{});
  }
  rack.cluster.run_for(25s);
  for (const auto& [sector, bytes] : sound) rack.cluster.array().poke(sector, bytes);
  const bool is_any_back = std::ranges::any_of(
      silent, [&](size_t host) { return rack.slot_of(host).suspension == Suspension::over; });
  if (is_any_back) {
    for (const size_t host : silent) rack.require_serving(host);
  }
  rack.finish_story();
  return is_any_back;
}

SCENARIO(a_suspended_host_returns_although_the_superblock_is_damaged) {
  require(return_without(seed, {superblock_address}), "P8", "nobody needed them");
}

SCENARIO(a_suspended_host_does_not_return_once_a_format_has_wiped_the_copy_too) {
  require(!return_without(seed, {superblock_copy_address, superblock_address}), "P3",
          "a host has written during a format");
}

// Other software has removed them, and may have meant to fence it.
SCENARIO(a_host_that_was_not_suspended_stays_without_its_keys) {
  Rack rack(seed);
  rack.referee.note_doomed(rack.life(1));
  rack.faults.pause(rack.life(1), 1s);
  rack.must(rack.life(2).device().preempt({rack.slot_of(1).key}));
  rack.cluster.run_for(10s);
  require(!rack.life(1).is_serving(), "progress", "h1 was let back in");
  rack.finish_story();
}

}  // namespace
}  // namespace atsfs::sim
