// Bad days of a large fleet with default settings, on an array that is as limited as real ones.
// They bound the resets and the changes of keys, and the time that those take on that array.
#include "tests/simulation/scenarios.h"
#include "tests/simulation/stage.h"

namespace atsfs::sim {
namespace {

using enum san::Operation;

struct Site {
  size_t hosts = 120;
  uint16_t paths = 2;
  uint32_t keys = 256;
  bool kernel_paths = false;
};
constexpr Site four_paths{.hosts = 48, .paths = 4, .keys = 182};

class Fleet : public Stage {
 public:
  Fleet(uint64_t seed, Site site) : Stage(options_for(seed, site)) {}

  void mount_at_once() {
    const Status mounted = cluster.mount_all();
    if (!mounted) report_broken("progress", "a mount failed: " + mounted.error().message);
  }

  // Each host gets an image, with synced data in it.
  void mount_with_images() {
    mount_at_once();
    for (size_t host = 0; host < cluster.hosts(); ++host) {
      images_.push_back(&create(host, image_of(host)));
      populate(*images_.back(), 0, 1);
    }
    cluster.run_for(5s);
  }

  // The guests of the hosts from `first` on write until finish_day(), and each write is timed.
  void start_guests(size_t first, Duration gap) {
    for (size_t host = first; host < cluster.hosts(); ++host) {
      begin(keep_writing(*images_[host], gap));
    }
  }

  // As a manager restarts a guest: it tries until `host` can write the image of `owner`.
  const std::optional<Status>& restart_guest(size_t owner, size_t host) {
    return begin(write_when_free(open(host, image_of(owner))));
  }

  uint64_t count(san::Operation operation) {
    uint64_t commands = 0;
    for (const auto& [host, counters] : cluster.array().counters()) {
      commands += counters[size_t(operation)].commands;
    }
    return commands;
  }

  size_t keys() { return cluster.array().reservations().registrations.size(); }
  Duration now() { return cluster.world().elapsed(); }

  void require_room_for_a_repair() {
    cluster.run_for(10s);
    const size_t limit = cluster.options().array.max_registrations;
    require(keys() + 8 <= limit, "progress", "hosts hold {} of {} keys", keys(), limit);
    for (size_t host = 0; host < cluster.hosts(); ++host) {
      const auto usable = std::ranges::count_if(life(host).device().paths(), &PathState::usable);
      require(usable >= 2, "progress", "h{} has {} usable paths", host, usable);
    }
    require_consistent(cluster);
  }

  void finish_day(uint64_t most_resets) {
    is_over_ = true;
    wait_until([&] { return guests_ == 0; }, "every guest has its answer");
    require(count(management) <= most_resets, "P9", "{} resets, where {} would do",
            count(management), most_resets);
    require(longest_write_ < 5s, "P9", "a write took {}", format_duration(longest_write_));
    trace("{} resets, and the longest write took {}", count(management),
          format_duration(longest_write_));
    finish({.delete_everything = false});
  }

 private:
  static std::string image_of(size_t host) { return fmt::format("image{}", host); }

  static ClusterOptions options_for(uint64_t seed, Site site) {
    constexpr uint8_t sessions = 4;
    ClusterOptions options = small_cluster(seed, site.hosts);
    options.paths = site.paths;
    options.kernel_paths = site.kernel_paths;
    options.workers = site.kernel_paths ? 0 : sessions - site.paths;
    options.mount_all = options.array.volatile_cache = false;
    options.array = san::limited_array(options.array);
    options.array.max_registrations = site.keys;
    options.array.silent_aborts = seed % 3 == 0;
    options.device.wait_for_room = hosts_wait_for_room;
    options.format.grace = default_grace;
    options.format.stale_window = default_stale_window;
    options.format.max_hosts = options.format.max_files = max_host_slots;
    fit_array(options, 4 * site.hosts);
    return options;
  }

  Task<Status> keep_writing(CheckedFile& image, Duration gap) {
    for (++guests_; !is_over_; co_await cluster.world().sleep(gap)) {
      const Duration began = now();
      const Status written = co_await image.write(0, page_bytes);
      require(written.has_value(), "P9", "a survivor's write failed");
      longest_write_ = std::max(longest_write_, now() - began);
    }
    --guests_;
    co_return ok();
  }

  Task<Status> write_when_free(CheckedFile& image) {
    Status written = co_await image.write(2 * page_bytes, page_bytes);
    while (failed_with(written, Code::busy)) {
      co_await cluster.world().sleep(200ms);
      written = co_await image.write(2 * page_bytes, page_bytes);
    }
    CO_TRY(written);
    CO_TRY(co_await image.sync());
    co_return co_await image.verify();
  }

  std::vector<CheckedFile*> images_;
  Duration longest_write_{};
  size_t guests_ = 0;
  bool is_over_ = false;
};

using Restarts = std::vector<const std::optional<Status>*>;

void require_writable(Fleet& fleet, const Restarts& restarts, Duration since, Duration limit) {
  for (const std::optional<Status>* restart : restarts) {
    fleet.wait_until([&] { return restart->has_value(); }, "an image is writable");
    if (!**restart) report_broken("P5", (*restart)->error().message);
  }
  const Duration took = fleet.now() - since;
  trace("every image was writable after {}", format_duration(took));
  require(took <= limit, "P5", "an image was not writable for {}", format_duration(took));
}

SCENARIO(a_fleet_that_mounts_in_turn_fits_the_keys) {
  for (const Site site : {Site{}, four_paths}) {
    Fleet fleet(seed, site);
    for (size_t host = 0; host < site.hosts; ++host) fleet.mount(host);
    fleet.require_room_for_a_repair();
    fleet.finish_day(0);
  }
}

// For one limit in four, some host's last session takes the last place, and is not refused.
SCENARIO(hosts_take_the_keys_that_the_lun_allows_and_leave_room_for_the_next) {
  Fleet fleet(seed, {.hosts = 52, .keys = uint32_t(195 + (seed - 1) % 4)});
  const size_t limit = fleet.cluster.options().array.max_registrations;
  for (size_t host = 0; host < fleet.cluster.hosts(); ++host) {
    fleet.mount(host);
    if (host < 47) continue;
    fleet.cluster.run_for(1min);
    require(host > 47 || fleet.keys() == 191, "progress", "48 hosts have {} keys", fleet.keys());
    require(fleet.keys() < limit, "progress", "{} hosts have left no room", host + 1);
  }
  fleet.require_room_for_a_repair();
  fleet.finish_day(0);
}

// The first 41 take four keys each, so the LUN fills before they have heard of the others.
SCENARIO(a_crowd_that_joins_a_fleet_fits_the_keys) {
  for (const Site site : {Site{}, four_paths, Site{.paths = 4, .kernel_paths = true}}) {
    Fleet fleet(seed, site);
    constexpr size_t early = 41;
    for (size_t host = 0; host < early; ++host) fleet.mount(host);
    require(fleet.keys() >= 4 * early, "progress", "{} hosts have only {} keys", early,
            fleet.keys());
    for (size_t host = early; host < site.hosts; ++host) fleet.cluster.start(host);
    for (size_t host = early; host < site.hosts; ++host) {
      fleet.wait_until([&] { return !fleet.life(host).is_mounting(); }, "a mount ends");
      require(fleet.life(host).is_serving(), "progress", "h{} has not mounted", host);
    }
    fleet.cluster.run_for(20s);
    fleet.require_room_for_a_repair();
    fleet.finish_day(0);
  }
}

enum class Needs { at_once, in_waves, in_turn };

// Their guests are restarted once the grace has ended.
void lose_32_hosts(uint64_t seed, Needs needs) {
  constexpr size_t dead = 32;
  Fleet fleet(seed, {});
  fleet.mount_with_images();
  fleet.cluster.run_for(35s);  // until the slow logins of the mounts no longer delay a reset
  fleet.start_guests(dead, 100ms);
  const Duration died = fleet.now();
  const uint64_t changes_before = fleet.count(reserve_out);
  const san::SessionId last_login = fleet.cluster.array().newest_session();
  for (size_t host = 0; host < dead; ++host) fleet.faults.crash(fleet.life(host));
  Restarts restarts{&fleet.restart_guest(0, dead)};
  fleet.cluster.run_for(default_grace);
  for (size_t host = 1; host < dead; ++host) {
    if (needs == Needs::in_waves && host % 4 == 0) fleet.cluster.run_for(1100ms);
    if (needs == Needs::in_turn) require_writable(fleet, restarts, died, 30s);
    restarts.push_back(&fleet.restart_guest(host, dead + host));
  }
  require_writable(fleet, restarts, died, 30s);
  if (!fleet.cluster.options().array.silent_aborts) {
    const uint64_t changes = fleet.count(reserve_out) - changes_before;
    const uint64_t logins = fleet.cluster.array().newest_session() - last_login;
    require(changes <= 2 * dead + 8 && logins <= 8, "P9",
            "it cost {} changes of keys and {} logins", changes, logins);
  }
  fleet.finish_day(2);
}

SCENARIO(the_death_of_32_hosts_costs_two_resets_at_most) { lose_32_hosts(seed, Needs::at_once); }
SCENARIO(needs_for_32_dead_hosts_may_come_over_eight_seconds) {
  lose_32_hosts(seed, Needs::in_waves);
}
SCENARIO(each_of_32_dead_hosts_may_be_needed_only_after_the_last) {
  lose_32_hosts(seed, Needs::in_turn);
}

// Their graces end at three different heartbeats of the host that needs them.
SCENARIO(hosts_that_die_within_two_seconds_share_one_reset) {
  Fleet fleet(seed, {.hosts = 4});
  fleet.mount_with_images();
  const Duration died = fleet.now();
  for (size_t host = 0; host < 3; ++host) {
    fleet.faults.crash(fleet.life(host));
    fleet.cluster.run_for(700ms);
  }
  Restarts restarts;
  for (size_t host = 0; host < 3; ++host) restarts.push_back(&fleet.restart_guest(host, 3));
  require_writable(fleet, restarts, died, 30s);
  fleet.finish_day(1);
}

SCENARIO(silent_hosts_that_nobody_needs_survive_beside_one_that_is_needed) {
  Fleet fleet(seed, {.hosts = 5});
  fleet.mount_with_images();
  const Duration died = fleet.now();
  fleet.faults.crash(fleet.life(0));
  for (const size_t host : {1, 2, 3}) fleet.faults.pause(fleet.life(host), 90s);
  require_writable(fleet, {&fleet.restart_guest(0, 4)}, died, 30s);
  fleet.cluster.run_for(90s);
  for (const size_t host : {1, 2, 3}) {
    require(fleet.life(host).is_serving(), "P8", "h{} was taken over with no need", host);
  }
  fleet.finish_day(1);
}

// h3 falls silent later than the three that die. h4 and h5 stall together, but they are only two.
SCENARIO(a_host_that_did_not_fall_silent_with_many_waits_for_a_need) {
  Fleet fleet(seed, {.hosts = 7});
  fleet.mount_with_images();
  const Duration died = fleet.now();
  for (size_t host = 0; host < 3; ++host) fleet.faults.crash(fleet.life(host));
  fleet.cluster.run_for(6s);
  fleet.faults.pause(fleet.life(3), 90s);
  fleet.cluster.run_for(6s);
  for (const size_t host : {4, 5}) fleet.faults.pause(fleet.life(host), 90s);
  fleet.cluster.run_for(30s);
  require_writable(fleet, {&fleet.restart_guest(0, 6), &fleet.restart_guest(4, 6)}, died, 1min);
  fleet.cluster.run_for(70s);
  for (const size_t host : {3, 5}) {
    require(fleet.life(host).is_serving(), "P8", "h{} was taken over with no need", host);
  }
  fleet.finish_day(2);
}

void cut_all_power(uint64_t seed, bool with_new_identities, Site site = {}) {
  constexpr uint64_t changes_each = 20;
  constexpr Duration outage = 10s;
  Fleet fleet(seed, site);
  fleet.mount_with_images();
  for (size_t host = 0; host < fleet.cluster.hosts(); ++host) {
    fleet.faults.crash(fleet.life(host));
    Machine& machine = fleet.cluster.machine(host);
    machine.mount.machine_id += max_host_slots;
    machine.session_id += with_new_identities;
  }
  fleet.faults.power_cut({.outage = outage});
  fleet.cluster.run_for(outage);
  const Duration back = fleet.now();
  const uint64_t changes_before = fleet.count(reserve_out);
  fleet.mount_at_once();
  Restarts restarts;
  for (size_t host = 0; host < fleet.cluster.hosts(); ++host) {
    restarts.push_back(&fleet.restart_guest(host, host));
  }
  require_writable(fleet, restarts, back, 1min);
  const uint64_t changes = fleet.count(reserve_out) - changes_before;
  trace("it cost {} changes of keys", changes);
  require(changes <= changes_each * fleet.cluster.hosts(), "P9", "it cost {} changes of keys",
          changes);
  fleet.require_room_for_a_repair();
  fleet.finish_day(2);
}

SCENARIO(a_power_cut_of_everything_costs_a_minute_at_most) { cut_all_power(seed, false); }

// The old keys fill the LUN until one of the few hosts that find room has suspended their owners.
SCENARIO(hosts_that_boot_with_new_initiator_names_wait_for_room) {
  for (const Site site : {Site{}, four_paths, Site{.hosts = 48, .keys = 193}})
    cut_all_power(seed, true, site);
}

// Every host loses writes there. With four paths, the controller has two of the ports.
SCENARIO(a_controller_that_fails_under_a_fleet_holds_no_write_for_five_seconds) {
  for (const Site site : {Site{}, four_paths}) {
    Fleet fleet(seed, site);
    fleet.mount_with_images();
    fleet.start_guests(0, 20ms);
    for (const uint16_t portal : {2, 4}) {
      fleet.cluster.array().inject({san::Effect::hold_inside, {.portal = portal}, 20s});
    }
    fleet.cluster.run_for(100ms);
    fleet.referee.note_outage(20s);
    for (const uint16_t portal : {2, 4}) {
      fleet.cluster.array().inject({san::Effect::cut_off, {.portal = portal}, 20s});
    }
    fleet.cluster.run_for(35s);
    fleet.require_room_for_a_repair();
    fleet.finish_day(2);
  }
}

SCENARIO(a_restart_among_many_hosts_costs_no_reset_and_ten_changes_of_keys) {
  for (const Site site : {Site{}, {.hosts = 41}, {.hosts = 48, .paths = 4, .kernel_paths = true}}) {
    Fleet fleet(seed, site);
    fleet.mount_at_once();
    fleet.cluster.run_for(10s);
    for (size_t host = 0; host < site.hosts; ++host) {
      const uint64_t before = fleet.count(reserve_out);
      fleet.faults.crash(fleet.life(host));
      fleet.mount(host);
      fleet.cluster.run_for(200ms);
      const uint64_t changes = fleet.count(reserve_out) - before;
      require(changes <= 10, "P9", "the restart of h{} cost {} changes of keys", host, changes);
    }
    fleet.finish_day(0);
  }
}

}  // namespace
}  // namespace atsfs::sim
