// Every fault, together with the excuse that it gives. Nothing else injects one.
#pragma once

#include "tests/simulation/referee.h"

namespace atsfs::sim {

class Faults {
 public:
  explicit Faults(Referee& referee);
  ~Faults();

  void crash(Life& life);
  void pause(Life& life, Duration duration);
  void pause_worker(Life& life, ThreadId worker, Duration duration);
  // A fault that delays one host's commands for `duration`, or for a moment if it has a count.
  void hinder(Life& life, san::Fault fault);
  void stall(Life& life, san::Effect place, Duration duration);
  void stall_all(san::Effect place, Duration duration);
  // Keeps a command where it is, for `duration`. For use inside a Tripwire's action.
  san::Treatment hold(Life& life, san::CommandId command, san::Effect place, Duration duration);
  // Likewise, but until no takeover is pending, even beyond heal(). So it extends no deadline of
  // P5.
  san::Treatment stick(Life& life, san::CommandId command, san::Effect place);
  void remove_path(Machine& machine, uint16_t portal, Duration absence, bool as_another_nexus);
  void drop_connections(Life& life, std::optional<uint16_t> portal);
  void fail_commands(san::Fault fault);
  void reconfigure(san::Configuration next);
  // With cut.garbage, the garbage goes into metadata that had not been flushed.
  void meddle(san::Management function);
  void power_cut(san::PowerCut cut);

  void set_clock_rate(Life& life, double rate);
  void jump_clock(Life& life, Duration forward, Duration wall_shift);

  // Ends every fault, and waits out those that cannot be cut short.
  void heal();
  // Runs `action` after `delay`, unless heal() comes first.
  void later(Duration delay, std::function<void()> action);

  san::SectorRange metadata_area() const;

 private:
  void release(san::CommandId command, san::Effect place, Duration retry);
  void tend_stuck_command(Life& life, san::Effect place);
  void clear_array();
  void cancel_timers();
  void observe(Life& life, const san::AuditEvent& event);

  Referee& referee_;
  SimulatedCluster& cluster_;
  std::vector<TimerId> timers_;
  std::vector<std::pair<san::CommandId, san::Effect>> holds_;
  std::optional<san::CommandId> stuck_;
  TimerId stuck_timer_;
  Duration outage_ends_{}, aborts_end_{};
  std::vector<san::SectorRange> unflushed_metadata_;
};

}  // namespace atsfs::sim
