// Connects a host's Scheduler to the slots.
#pragma once

#include "cluster/heartbeat.h"
#include "share/scheduler.h"

namespace atsfs {

class SlotCommons final : public Commons {
 public:
  SlotCommons(HostSession& session, Registry& registry, Heartbeat& heartbeat)
      : session_(session), registry_(registry), heartbeat_(heartbeat) {}

  void start(Scheduler& scheduler);

  Runtime& runtime() override { return session_.runtime(); }
  Duration beat_interval() const override { return session_.beat_interval(); }
  Task<Status> wait(Signal& signal, std::optional<Duration> limit) override {
    return session_.wait(signal, limit);
  }
  FleetDemand fleet() const override;
  void publish(const Demand& demand) override;
  void beat_soon() override;
  Task<> read_slots() override;
  Task<Status> probe() override;

 private:
  Task<> pass_on_heartbeats(Scheduler& scheduler);

  HostSession& session_;
  Registry& registry_;
  Heartbeat& heartbeat_;
};

// It differs once any host has announced a change of policy, or may have died before it could.
// Nothing while a host is silent, since it may have a change to tell, or until Feature::advice is
// on.
std::optional<uint64_t> policy_stamp(const Registry& registry, Features features);

}  // namespace atsfs
