// Draws faults at random, in a mix that the seed chooses, and restarts the hosts that end.
#pragma once

#include "tests/simulation/faults/faults.h"
#include "tests/simulation/faults/tripwire.h"
#include "tests/simulation/users/workload.h"

namespace atsfs::sim {

class Nemesis {
 public:
  // Brief errors fail up to four commands, which a claim outlasts. Long ones come often and fail
  // hundreds, so that claims end with their outcome unknown.
  enum class Errors { brief, long_lasting };

  // Under timed fencing it keeps to what that assumes: clocks are true, and no command is held for
  // longer than the volume's limit less this, which is for the array's own slowness.
  static constexpr Duration unforced_delay = 2s;

  Nemesis(Referee& referee, Faults& faults, Workload& workload, Dice& dice, Errors errors);

  // With no `mean_gap` there are no faults.
  void run(Duration duration, std::optional<Duration> mean_gap);
  bool is_idle() const { return jobs_.running() == 0; }

 private:
  struct Kind {
    uint32_t weight;
    void (Nemesis::*strike)(Life&);
  };
  static const Kind kinds[];

  void start_some_version(size_t host);
  void tend_hosts();
  void plan_fault();
  san::Treatment strike_at(Life& life, const san::CommandView& command);
  void strike(Life& life);
  bool has_paths_that_go() const {
    return cluster_.options().kernel_paths && !cluster_.options().device.shared_registrations;
  }
  void remove_paths(Life& life);
  void aim_at_a_worker();
  void strike_worker(Life& life, ThreadId worker);

  void crash(Life& life);
  void crash_with_queue(Life& life);
  void crash_all(Life&);
  void restart(Life& life);
  void damage_memory(Machine& machine);
  void pause(Life& life);
  void stall(Life& life);
  void stall_all(Life&);
  void cut_off(Life& life);
  void drop_connections(Life& life);
  void spoil_commands(Life& life);
  void spoil_aborts(Life& life);
  void answer_oddly(Life& life);
  void refuse_for_now(Life& life);
  void reconfigure(Life&);
  void give_odd_news(Life& life);
  void put_on_standby(Life& life);
  void meddle(Life& life);
  void fail_commands(Life& life);
  void prolong(Life& life, san::Fault& fault);
  void power_cut(Life& life);
  void disturb_clock(Life& life);
  void stick_a_command(Life& victim);
  void evict(Life& life);
  void unmount(Life& life);
  void grow(Life& life);
  void upgrade(Life& life);

  Task<> evict_from(Life& life, Life& victim);
  Task<> unmount_on(Life& life);
  Task<> grow_from(Life& life);
  Task<> upgrade_from(Life& life);

  Life& some_life() { return cluster_.life(dice_.below(cluster_.hosts())); }
  Duration some_duration();
  Duration some_delay();
  san::Effect some_place();
  std::optional<uint16_t> some_portal();

  struct HostState {
    bool has_users = false;
    std::optional<Duration> restart_at;
  };

  Referee& referee_;
  SimulatedCluster& cluster_;
  Faults& faults_;
  Workload& workload_;
  Dice& dice_;
  Errors errors_;
  Tripwire tripwire_, workers_tripwire_;
  std::vector<uint32_t> weights_;
  std::vector<HostState> hosts_;
  Duration delays_began_{}, delays_end_{};  // of the latest run of delays that overlap
  bool has_stuck_a_command_ = false;
  TaskGroup jobs_;
};

}  // namespace atsfs::sim
