// What a host tells the others of its load, in its slot's `advice`. Nothing here bears on safety.
//
// Advice needs no feature of its own for each field. New fields go at the end: an older reader
// ignores them, and a newer one reads those that are missing as zeros.
#pragma once

#include <vector>

#include "base/files.h"
#include "layout/codec.h"

namespace atsfs {

// A slot's wanted regions make way for its advice. This much leaves room for 16 of them.
inline constexpr size_t max_advice_bytes = 128;
inline constexpr size_t max_tenants_in_a_demand = 10;  // in each of its lists

// A number with twelve bits after the point. It saturates, and only zero becomes zero.
struct Fixed {
  static Fixed of(double number);
  double value() const { return bits / 4096.0; }
  bool operator==(const Fixed&) const = default;

  uint32_t bits = 0;
};

struct BusyTenant {
  uint16_t directory = 0;  // its index
  uint16_t images = 0;

  bool operator==(const BusyTenant&) const = default;
};

// The parts of a directory's total limit that a host uses. It says `whole_limit` if it wants more.
inline constexpr uint16_t whole_limit = UINT16_MAX;
struct LimitUse {
  uint16_t directory = 0;
  uint16_t requests = 0, bytes = 0;

  bool operator==(const LimitUse&) const = default;
};

// share/cost.h explains the units.
struct Demand {
  uint32_t policy_changes = 0;  // it has changed so many limits, quotas, weights or directories
  bool has_guests = false;      // that have lately made a request
  uint32_t top_rate = 0;        // for its weight, of the busiest image whose answers are slow
  Fixed level;                  // the window that it proposes for an image of weight 1
  Fixed weight;                 // of the images that it holds
  Fixed chore_window;           // that it proposes for each host; 0 if its chores need none
  std::vector<BusyTenant> tenants;
  std::vector<LimitUse> limits;
  uint16_t question = 0;  // `atsfs why` runs there: see question_about()

  bool operator==(const Demand&) const = default;
  static void fields(auto& codec, auto& self) {
    codec(self.policy_changes, self.has_guests, self.top_rate, self.level, self.weight,
          self.chore_window, self.tenants, self.limits, self.question);
  }
};

// Never 0. Several files share one, which costs only an answer that nobody reads.
inline uint16_t question_about(FileIndex file) { return uint16_t(file.value % UINT16_MAX + 1); }

std::vector<uint8_t> encode_demand(const Demand& demand);
Demand decode_demand(std::span<const uint8_t> advice);  // of any bytes

}  // namespace atsfs
