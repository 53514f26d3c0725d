// Which of a host's images are held, and to what window. It waits for nothing.
//
// A host that holds images proposes a level: the present one, times the delay to aim for, over the
// delay that it sees. All take the mean of the proposals. At a full array the delay is proportional
// to the level, so a proposal is right however late it is read.
//
// Invariants:
// - No image is held unless another host has guests, and some host has seen a queue.
// - Only images that use more than the level come to be held. Before there is one, only the
// busiest.
// - The held images of a host get `least_host_rate` together, whatever happens.
// - A cut that does not shorten the queue is undone.
#pragma once

#include <optional>
#include <span>

#include "share/brake.h"
#include "share/fleet.h"
#include "share/gauge.h"
#include "share/io_totals.h"

namespace atsfs {

// A directory with a weight. Its busy images divide that, on whichever hosts they run.
struct Tenant {
  uint16_t directory = 0;
  uint32_t weight = 0;  // 0 is no tenant: the image has a weight of 1 to itself
};

// Since the last look. An image that has made no request may be left out, unless it is held.
struct ImageUse {
  uint64_t image = 0;
  Tenant tenant;
  uint64_t requests = 0, bytes = 0;
  Duration time{};  // that those took
  Brake* brake = nullptr;
};

class GuestRule {
 public:
  static constexpr double least_host_rate = 500;

  // Of all the host's images. True if they should be looked at now.
  bool glance(Instant now, Duration elapsed, IoTotals traffic, const Gauge& gauge);

  struct Look {
    Instant now;
    Duration elapsed;
    HostLine& line;
    bool has_probed;  // the gauge has news
    bool has_heard;   // the slots were read well after this host came to suspect a flood
  };
  void look(Look look, std::span<const ImageUse> images, const FleetDemand& fleet, Gauge& gauge);

  void describe(Demand& demand) const;
  bool suspects_a_flood() const { return suspects_; }
  bool is_holding() const { return weight_ > 0; }

 private:
  struct Flow {
    double rate = 0, weight = 1;
    double use = 1;  // the part of its window
    bool is_busy = false, is_held = false;
    Instant needed_at;  // when it last used much of its window
  };
  // What all hosts had in flight before the latest cuts, and the delay then.
  struct Anchor {
    double window = 0, delay = 0;
    std::optional<Instant> stuck_since;
  };

  void measure(Look look, std::span<const ImageUse> images, double slow_answer);
  void weigh(Instant now, std::span<const ImageUse> images, const FleetDemand& fleet);
  void admit(Look look, const FleetDemand& fleet, Gauge& gauge);
  void propose(Instant now, const FleetDemand& fleet, Gauge& gauge);
  void apply(Look look, std::span<const ImageUse> images, const FleetDemand& fleet, double target);
  uint64_t piece_bytes(const Flow& flow, const FleetDemand& fleet) const;
  bool is_heavy() const;
  double level_with(const FleetDemand& fleet) const;

  std::map<uint64_t, Flow> flows_;
  std::map<uint16_t, uint32_t> busy_images_;  // by tenant
  double host_rate_ = 0, top_rate_ = 0;
  double surge_ = 1;   // the host's latest rate, to its average
  double excess_ = 0;  // the cost that it has lately had beyond `least_host_rate`
  double weight_ = 0, proposal_ = 0, level_ = 0, recent_level_ = 0;
  bool suspects_ = false;
  Instant admitted_at_ = Instant::min(), draining_until_ = Instant::min();
  Anchor anchor_;
};

}  // namespace atsfs
