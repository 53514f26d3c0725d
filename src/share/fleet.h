// The sum of the other hosts' demands.
#pragma once

#include <algorithm>
#include <map>
#include <set>

#include "layout/demand.h"

namespace atsfs {

struct FleetDemand {
  void add(const Demand& peer) {
    ++hosts;
    has_guests |= peer.has_guests;
    guest_hosts += peer.has_guests;
    top_rate = std::max(top_rate, double(peer.top_rate));
    if (peer.level.bits > 0 && peer.weight.bits > 0) {
      weight += peer.weight.value();
      window += peer.level.value() * peer.weight.value();
      ++holding_hosts;
    }
    if (peer.question != 0) questions.insert(peer.question);
    chore_window += peer.chore_window.value();
    chore_hosts += peer.chore_window.bits > 0;
    for (const BusyTenant& tenant : peer.tenants) busy_images[tenant.directory] += tenant.images;
    for (const LimitUse& use : peer.limits) limit_uses[use.directory].push_back(use);
  }

  // What this host may have of a directory's total limit: what the modest leave, in equal parts.
  double part_of_limit(uint16_t directory, uint16_t LimitUse::* of) const {
    const auto found = limit_uses.find(directory);
    if (found == limit_uses.end()) return 1;
    std::vector<LimitUse> uses = found->second;
    std::ranges::sort(uses, {}, of);
    double left = whole_limit, takers = double(uses.size() + 1);
    for (const LimitUse& use : uses) {
      if (use.*of < left / takers) left -= use.*of, --takers;
    }
    return left / takers / whole_limit;
  }

  uint32_t hosts = 0, guest_hosts = 0, holding_hosts = 0, chore_hosts = 0;
  bool has_guests = false;
  double top_rate = 0;
  double weight = 0, window = 0;  // of all held images
  double chore_window = 0;
  std::map<uint16_t, uint32_t> busy_images;  // by tenant
  std::map<uint16_t, std::vector<LimitUse>> limit_uses;
  std::set<uint16_t> questions;

  // Without Feature::advice, peers say only whether they have blocks to free.
  bool is_mute = false;
  bool is_hungry = false;  // some host, perhaps this one, can find no space
};

}  // namespace atsfs
