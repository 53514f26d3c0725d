// A reset ends every session of every host, and they all queue for their logins. That must never
// lead to another reset, on a volume where each preemption needs one.
#include "tests/simulation/scenarios.h"
#include "tests/simulation/stage.h"

namespace atsfs::sim {
namespace {

using enum san::Effect;

uint64_t count_resets(SimulatedCluster& cluster) {
  uint64_t count = 0;
  for (const auto& [host, counters] : cluster.array().counters()) {
    count += counters[size_t(san::Operation::management)].commands;
  }
  return count;
}

// Every host but the first keeps writes in flight on both of its paths.
class BusyCluster : public Stage {
 public:
  // `queue` is how long the array takes to log all of them in.
  BusyCluster(uint64_t seed, size_t hosts, Duration queue)
      : Stage(options_for(seed, hosts, queue)) {
    for (size_t host = 0; host < hosts; ++host) mount(host);
    for (size_t host = 1; host < hosts; ++host) {
      CheckedFile& image = create(host, fmt::format("image{}", host));
      populate(image, 0, 1);
      images_.push_back(&image);
    }
    cluster.run_for(2s);
    for (CheckedFile* image : images_) {
      for (uint64_t place = 0; place < depth; ++place)
        begin(keep_writing(*image, place * page_bytes));
    }
    calm_writes_ = writes_in(2s);
  }

  uint64_t resets() { return count_resets(cluster); }

  uint64_t writes_in(Duration span) {
    const uint64_t before = writes_;
    cluster.run_for(span);
    return writes_ - before;
  }

  void require_quiet(uint64_t most_resets, Duration after) {
    cluster.run_for(after);
    require(resets() <= most_resets, "P9", "{} resets, where {} would do", resets(), most_resets);
    require(writes_in(2s) >= calm_writes_ * 9 / 10, "P9", "writes are not back");
    is_over_ = true;
    finish({});
  }

 private:
  static constexpr uint64_t depth = 4;

  static ClusterOptions options_for(uint64_t seed, size_t hosts, Duration queue) {
    ClusterOptions options = small_cluster(seed, hosts);
    options.paths = 2;
    options.qualified = options.mount_all = options.array.volatile_cache = false;
    options.array.silent_aborts = seed % 2 == 0;
    options.array.service_delay = {20ms, 60ms};
    options.array.login_time = queue / (2 * hosts);
    options.format.grace = default_grace;
    options.format.stale_window = default_stale_window;
    fit_array(options, 4 * hosts);
    return options;
  }

  Task<Status> keep_writing(CheckedFile& image, uint64_t offset) {
    for (; !is_over_; ++writes_) CO_TRY(co_await image.write(offset, page_bytes));
    co_return ok();
  }

  std::vector<CheckedFile*> images_;
  uint64_t writes_ = 0, calm_writes_ = 0;
  bool is_over_ = false;
};

SCENARIO(one_death_among_48_busy_hosts_costs_one_reset) {
  BusyCluster stage(seed, 48, 2s);
  Life& victim = stage.life(0);
  stage.faults.crash(victim);
  stage.must(stage.client(1).evict(victim));
  stage.require_quiet(1, 5s);
}

// The queue is longer than a host waits for an ordinary login.
SCENARIO(a_reset_leads_to_no_other_although_logins_time_out) {
  BusyCluster stage(seed, 6, 9s);
  stage.faults.meddle(san::Management::reset);
  stage.referee.note_all_stalled(20s);
  stage.require_quiet(0, 20s);
}

// A login that is given up keeps its place, so this queue would never empty.
SCENARIO(a_reset_leads_to_no_other_however_long_the_queue) {
  for (Duration queue : {12s, 45s}) {
    BusyCluster stage(seed, 12, queue);
    stage.faults.meddle(san::Management::reset);
    stage.referee.note_all_stalled(queue + 5s);
    stage.require_quiet(0, queue + 5s);
  }
}

SCENARIO(a_cleared_task_set_leads_to_no_reset_however_long_the_queue) {
  BusyCluster stage(seed, 12, 45s);
  stage.faults.meddle(san::Management::clear_task_set);
  stage.referee.note_all_stalled(50s);
  stage.require_quiet(0, 50s);
}

SCENARIO(a_reset_leads_to_no_other_although_a_path_is_slow_to_return) {
  BusyCluster stage(seed, 6, 3s);
  stage.faults.meddle(san::Management::reset);
  stage.referee.note_all_stalled(15s);
  stage.cluster.array().inject(
      {busy, {.portal = 2, .operations = {san::Operation::reserve_in}}, 10s});
  stage.require_quiet(0, 15s);
}

SCENARIO(a_slow_login_is_no_reason_for_a_reset) {
  BusyCluster stage(seed, 6, 3s);
  stage.referee.note_all_stalled(5s);
  stage.cluster.array().drop_connections({});
  stage.require_quiet(0, 5s);
}

SCENARIO(an_outage_of_the_array_is_no_reason_for_a_reset) {
  BusyCluster stage(seed, 6, 2s);
  stage.faults.power_cut({.outage = 3s});
  stage.referee.note_all_stalled(10s);
  stage.require_quiet(0, 10s);
}

// The logins of the sessions that were lost time out, while the others only seem to work.
SCENARIO(a_stall_of_the_array_is_no_reason_for_a_reset) {
  BusyCluster stage(seed, 6, 0s);
  stage.faults.stall_all(hold_in_fabric, 12s);
  stage.cluster.array().drop_connections({.portal = 2});
  stage.require_quiet(0, 15s);
}

SCENARIO(a_host_that_was_cut_off_needs_no_reset) {
  BusyCluster stage(seed, 3, 4s);
  stage.faults.hinder(stage.life(1), {cut_off, {}, 10s});
  stage.require_quiet(0, 15s);
}

SCENARIO(a_path_that_fails_costs_one_reset) {
  BusyCluster stage(seed, 6, 1s);
  stage.faults.hinder(stage.life(1), {cut_off, {.portal = 2}, 1h});
  stage.require_quiet(1, 5s);
}

SCENARIO(a_port_that_fails_for_all_hosts_costs_each_two_resets_at_most) {
  BusyCluster stage(seed, 12, 1s);
  for (size_t host = 0; host < 12; ++host) {
    stage.faults.hinder(stage.life(host), {cut_off, {.portal = 2}, 1h});
  }
  stage.require_quiet(2 * 11, 30s);
}

// Each host's reset ends the one good session of all the others, while they try the dead port.
SCENARIO(a_port_that_goes_dark_for_all_hosts_is_soon_given_up) {
  constexpr size_t hosts = 24;
  for (san::Effect effect : {cut_off, hold_connection}) {
    BusyCluster stage(seed, hosts, 2s);
    for (size_t host = 0; host < hosts; ++host) {
      stage.faults.hinder(stage.life(host), {effect, {.portal = 2}, 1h});
    }
    stage.cluster.array().drop_connections({.portal = 2});
    stage.require_quiet(2 * hosts, 25s);
  }
}

SCENARIO(a_port_that_fails_under_48_hosts_costs_ten_seconds_and_two_resets_at_most) {
  constexpr size_t hosts = 48;
  for (auto [effect, drops] :
       {std::pair(cut_off, true), {hold_connection, false}, {hold_connection, true}}) {
    BusyCluster stage(seed, hosts, 2s);
    for (size_t host = 0; host < hosts; ++host) {
      stage.faults.hinder(stage.life(host), {effect, {.portal = 2}, 1h});
    }
    if (drops) stage.cluster.array().drop_connections({.portal = 2});
    stage.require_quiet(2, 10s);
  }
}

// As when older hosts, which share no reset, fail over one after another.
SCENARIO(a_dead_port_is_given_up_between_the_resets_of_others) {
  constexpr size_t hosts = 6;
  BusyCluster stage(seed, hosts, 2s);
  for (size_t host = 0; host < hosts; ++host) {
    stage.faults.hinder(stage.life(host), {cut_off, {.portal = 2}, 1h});
  }
  stage.referee.note_all_stalled(30s);
  for (int resets = 0; resets < 5; ++resets) {
    stage.faults.meddle(san::Management::reset);
    stage.cluster.run_for(3s);
  }
  const auto keys = stage.cluster.array().reservations().registrations;
  const auto left = std::ranges::count_if(keys, [](auto& key) { return key.nexus.portal == 2; });
  // The first host is idle, and may have lost nothing there.
  require(left <= 1, "P9", "{} hosts are still waiting for the dead port", left);
  stage.require_quiet(hosts, 15s);
}

SCENARIO(a_failover_of_the_array_is_no_reason_for_a_reset) {
  BusyCluster stage(seed, 6, 1s);
  for (uint16_t portal : {1, 2}) {
    stage.faults.stall_all(transitioning, 2s);
    stage.cluster.array().inject({standby, {.portal = portal}, 6s});
    stage.cluster.run_for(6s);
  }
  stage.require_quiet(0, 1s);
}

SCENARIO(a_write_that_is_lost_on_a_port_that_comes_back_on_standby_is_sent_again) {
  BusyCluster stage(seed, 6, 0s);
  stage.faults.power_cut({.outage = 2s});
  stage.cluster.array().inject({standby, {.portal = 2}, 1h});
  stage.referee.note_all_stalled(10s);
  stage.require_quiet(2, 10s);
}

// A path that is far behind its host's other one in the queue passes for failed, at a reset.
SCENARIO(all_hosts_get_back_in_after_a_power_cut_however_long_the_queue) {
  for (auto [hosts, queue] : {std::pair(12, 12s), {48, 18s}}) {
    BusyCluster stage(seed, hosts, queue);
    stage.faults.power_cut({.outage = 1s});
    stage.referee.note_outage(4 * queue);
    stage.require_quiet(3, 4 * queue);
  }
}

SCENARIO(a_port_that_answers_no_login_after_a_power_cut_is_soon_given_up) {
  BusyCluster stage(seed, 6, 0s);
  stage.faults.power_cut({.outage = 1s});
  for (size_t host = 0; host < 6; ++host) stage.life(host).hang_logins_at(2);
  stage.referee.note_outage(12s);
  stage.require_quiet(2, 12s);
}

SCENARIO(logins_that_are_swallowed_for_90_s_cost_only_time) {
  BusyCluster stage(seed, 2, 0s);
  Life& host = stage.life(1);
  stage.referee.note_impaired(host, 110s);
  for (uint16_t portal : {1, 2}) host.hang_logins_at(portal);
  stage.cluster.array().drop_connections({host.machine().name});
  stage.cluster.run_for(90s);
  for (uint16_t portal : {1, 2}) host.hang_logins_at(portal, false);
  stage.cluster.run_for(20s);
  require(stage.writes_in(1s) > 0, "P8", "the host is still waiting for a login");
  stage.require_quiet(0, 1s);
}

SCENARIO(logins_that_are_swallowed_for_nearly_the_stale_window_cost_only_time) {
  const Duration outage = 106s + seed % 12 * 1s;
  BusyCluster stage(seed, 2, 0s);
  Life& host = stage.life(1);
  stage.referee.note_impaired(host, 120s);
  for (uint16_t portal : {1, 2}) host.hang_logins_at(portal);
  stage.cluster.array().drop_connections({host.machine().name});
  stage.cluster.run_for(outage);
  for (uint16_t portal : {1, 2}) host.hang_logins_at(portal, false);
  stage.cluster.run_for(120s - outage);
  require(stage.writes_in(1s) > 0, "P8", "the host is still waiting for a login");
  stage.require_quiet(0, 1s);
}

// As when an array's controllers are upgraded in turn.
SCENARIO(a_port_that_swallowed_logins_is_used_as_soon_as_the_other_dies) {
  BusyCluster stage(seed, 2, 0s);
  Life& host = stage.life(1);
  stage.referee.note_impaired(host, 1h);
  host.hang_logins_at(2);
  stage.cluster.array().drop_connections({host.machine().name, 2});
  stage.cluster.run_for(70s);
  host.hang_logins_at(2, false);
  stage.faults.hinder(host, {cut_off, {.portal = 1}, 1h});
  stage.require_quiet(2, 5s);
}

SCENARIO(retries_at_a_dead_port_leave_room_in_the_queue_of_logins) {
  constexpr size_t hosts = 12;
  BusyCluster stage(seed, hosts, 12s);
  for (size_t host = 0; host < hosts; ++host) {
    stage.faults.hinder(stage.life(host), {cut_off, {.portal = 2}, 1h});
  }
  stage.referee.note_all_stalled(16s);
  stage.require_quiet(1, 16s);
}

SCENARIO(a_path_that_fails_just_after_a_reset_is_given_up_in_the_end) {
  BusyCluster stage(seed, 3, 3s);
  stage.faults.meddle(san::Management::reset);
  stage.cluster.run_for(100ms);
  stage.referee.note_all_stalled(40s);
  stage.faults.hinder(stage.life(1), {cut_off, {.portal = 2}, 1h});
  stage.require_quiet(1, 40s);
}

// Three hosts need a reset each, and every reset waits for the one abort that takes 20 s.
SCENARIO(a_slow_reset_leads_to_no_other) {
  ClusterOptions options = small_cluster(seed, 7);
  options.qualified = false;
  options.format.grace = default_grace;
  options.format.stale_window = default_stale_window;
  Stage stage(options);
  Life& slow = stage.life(0);
  stage.faults.hinder(slow, {.effect = slow_abort, .duration = 3s, .delay = 20s});
  stage.faults.stall(slow, hold_inside, 3s);
  stage.cluster.run_for(2s);
  stage.faults.meddle(san::Management::clear_task_set);
  stage.cluster.run_for(2s);
  for (const size_t host : {1, 2, 3}) {
    stage.faults.crash(stage.life(host));
    stage.begin(stage.cluster.volume(host + 3).evict(fmt::format("h{}", host)));
  }
  for (const size_t host : {1, 2, 3}) stage.wait_for_recovery(stage.life(host));
  require(count_resets(stage.cluster) == 1, "P9", "{} resets", count_resets(stage.cluster));
  stage.finish();
}

// Any host may drain the victim of a recoverer that is being fenced. h3 is overtaken at that.
SCENARIO(a_victim_that_another_has_drained_costs_no_reset) {
  using enum san::Operation;
  Stage stage(small_cluster(seed, 4));
  san::Array& array = stage.cluster.array();
  auto hold = [&](size_t host, san::Operation operation) {
    stage.referee.note_impaired(stage.life(host), 1min);
    return array.inject({hold_in_fabric, {stage.life(host).machine().name, {}, {operation}}});
  };
  hold(1, reserve_in);
  const san::FaultId first = hold(2, reserve_in), second = hold(3, reserve_in);
  stage.faults.crash(stage.life(0));
  stage.begin(stage.cluster.volume(1).evict("h0"));
  stage.cluster.run_for(50ms);
  stage.faults.crash(stage.life(1));
  stage.begin(stage.cluster.volume(2).evict("h1"));
  stage.cluster.run_for(50ms);
  stage.begin(stage.cluster.volume(3).evict("h0"));
  stage.cluster.run_for(50ms);
  array.clear(first);
  stage.wait_for_recovery(stage.life(0));
  auto resets = [&] { return array.counters().at("h3")[size_t(management)].commands; };
  array.clear(second);
  stage.cluster.run_for(stage.window());
  require(resets() == 0, "P9", "the LUN was reset for a host that had been drained");
  stage.finish();
}

// No look at a slot can be part of the reset that follows it, so the referee must allow for this.
// Hosts that share a reset take turns, so the race needs a board that cannot be read.
SCENARIO(a_victim_may_be_drained_between_a_look_and_a_reset) {
  using enum san::Operation;
  ClusterOptions options = small_cluster(seed, 4);
  options.qualified = false;
  Stage stage(options);
  san::Array& array = stage.cluster.array();
  auto hold = [&](size_t host, san::Operation operation) {
    return array.inject({hold_in_fabric, {stage.life(host).machine().name, {}, {operation}}});
  };
  array.inject({medium_error, {.sectors = {{reset_board_address.value, 1}}}});
  CheckedFile& image = stage.create(3, "image");
  stage.populate(image, 0, 1);
  hold(1, reserve_in);
  const san::FaultId first = hold(2, reserve_in), second = hold(3, reserve_in);
  stage.faults.crash(stage.life(0));
  stage.begin(stage.cluster.volume(1).evict("h0"));
  stage.cluster.run_for(50ms);
  stage.faults.crash(stage.life(1));
  stage.begin(stage.cluster.volume(2).evict("h1"));
  stage.cluster.run_for(50ms);
  stage.begin(stage.cluster.volume(3).evict("h0"));
  stage.cluster.run_for(50ms);
  const san::FaultId busy = hold(3, write);
  stage.begin(image.write(0, page_bytes));
  array.clear(second);
  stage.cluster.run_for(20ms);
  array.clear(first);
  stage.cluster.run_for(20ms);
  stage.begin(stage.cluster.volume(2).evict("h0"));
  stage.cluster.run_for(100ms);
  auto resets = [&] { return array.counters().at("h3")[size_t(management)].commands; };
  require(stage.life(0).fate.shut_out.has_come() && resets() == 0, "progress", "there is no race");
  stage.wait_until([&] { return resets() > 0; }, "the late reset is sent");
  array.clear(busy);
  stage.finish();
}

}  // namespace
}  // namespace atsfs::sim
