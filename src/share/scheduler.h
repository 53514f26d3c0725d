// One host's part in sharing the array. The hosts together keep so little in flight that its queue
// stays short, and so a quiet guest stays fast. journal/scheduler.md has the argument.
//
// A host that may be flooding times small reads, and tells the others in its slot what it proposes.
// Guests are held by a GuestRule, and chores by a ChoreRule. It all belongs to the core's thread.
//
// Invariants:
// - Nothing here bears on safety. It only delays the start of a guest's request or a chore's step.
//   Heartbeats, fencing, takeovers, the journal and checkpoints never come here.
// - A host whose guests are quiet, and that has no chores, sends no command for this.
#pragma once

#include "share/chore_pace.h"
#include "share/chore_rule.h"
#include "share/guest_rule.h"

namespace atsfs {

class Scheduler {
 public:
  explicit Scheduler(Commons& commons);

  // These run until the host is fenced.
  Task<> watch_chores();
  Task<> keep_probing();
  Task<> keep_listening();

  ChorePace& chores() { return pace_; }
  // With how long it took to read the slots.
  void note_heartbeat(Duration took);
  // Once in each `glance_interval`, with all images' traffic. True if they should be looked at now.
  bool glance_at_guests(Duration elapsed, IoTotals traffic);
  // Then, and once in each `look_interval`. Until the first, this host is taken to have guests.
  void look_at_guests(Duration elapsed, std::span<const ImageUse> images, HostLine& line);
  void announce_a_change_of_policy();
  void ask_about(uint16_t question);  // 0 ends that
  FleetDemand fleet() const { return commons_.fleet(); }
  // From the next look on. Only the largest uses fit in the slot.
  void tell_of_limits(std::vector<LimitUse> uses);

 private:
  void begin_chores();
  void look_at_chores(Duration elapsed);
  Task<> hear_of_chores();
  uint64_t settle_gauge();
  bool has_guests() const;
  void note_guests();
  bool wants_news() const;
  bool wants_probes() const;
  Duration pause_between_probes();
  void publish();

  Commons& commons_;
  Runtime& runtime_;
  Gauge gauge_;
  GuestRule guests_;
  ChoreRule chores_;
  ChorePace pace_;
  Demand demand_;
  Signal chores_begun_, probes_wanted_, news_wanted_, never_;
  uint32_t probing_hosts_ = 1;
  uint64_t readings_ = 0, reading_of_guests_ = 0, reading_of_chores_ = 0;  // of the gauge
  Instant settled_at_ = Instant::min();
  std::optional<Instant> guests_seen_at_;
  std::optional<Instant> probe_sent_at_;
  Instant onset_at_ = Instant::min(), alerted_at_ = Instant::min();
  Instant warned_at_ = Instant::min(), heard_at_ = Instant::min(), chores_began_at_;
  bool has_asked_about_chores_ = false;
};

}  // namespace atsfs
