// How a writer hears that another host has named a successor for one of its files, without reading
// its leases: by a bit in that host's slot, which every heartbeat reads anyway. So it hears of a
// time that has been set.
//
// Files share the bits, and a notice can be missed. It only says when to look.
#pragma once

#include <array>

#include "cluster/heartbeat.h"

namespace atsfs {

class HandoffNotices {
 public:
  HandoffNotices(Registry& registry, Heartbeat& heartbeat)
      : registry_(registry), heartbeat_(heartbeat) {}

  // It goes out with the next heartbeat.
  void post(FileId file) {
    ticks_left_[bit_of(file)] = ticks_on_show;
    heartbeat_.bulletin().handed_off |= 1u << bit_of(file);
  }
  // As of the last tick.
  bool is_heard_of(FileId file) const { return heard_ >> bit_of(file) & 1; }

  void tick() {
    for (uint32_t bit = 0; bit < bits; ++bit) {
      if (ticks_left_[bit] == 0 || --ticks_left_[bit] > 0) continue;
      heartbeat_.bulletin().handed_off &= ~(1u << bit);
    }
    heard_ = 0;
    for (const Peer& peer : registry_.peers()) {
      if (peer.is_live() && peer.silent_ticks < ticks_on_show)
        heard_ |= peer.record.bulletin.handed_off;
    }
  }

 private:
  static constexpr uint32_t bits = 32;
  static constexpr uint8_t ticks_on_show = 2;
  static uint32_t bit_of(FileId file) { return file.index.value % bits; }

  Registry& registry_;
  Heartbeat& heartbeat_;
  std::array<uint8_t, bits> ticks_left_{};
  uint32_t heard_ = 0;
};

}  // namespace atsfs
