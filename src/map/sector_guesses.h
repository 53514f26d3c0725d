// What a series of small writes expects in the sectors that it will change next, so that it need
// not read them first. No I/O. A guess is only ever the first half of a compare-and-write, so a
// wrong one costs time and nothing else. journal/small-writes.md has the figures.
#pragma once

#include <vector>

#include "device/device.h"

namespace atsfs {

class SectorGuesses {
 public:
  // Notes a write, and tells whether it begins in the last sector of a recent one, or just after.
  // So does one that begins where the series' last write began: qcow2 pads a new cluster so.
  bool continues_a_series(uint64_t begin, uint64_t end);

  // False if there is no guess for one of the sectors.
  bool guess(Sector first, std::span<uint8_t> into) const;
  void remember(Sector first, std::span<const uint8_t> sectors);
  void forget(Extent extent);

  // Whether the series runs over space that was never written, as far as anybody has seen.
  bool expects_zeros = false;

 private:
  static constexpr size_t most_series = 4, most_sectors = 48;

  struct Series {
    uint64_t continued_at, end;  // the same, until it has a second write
  };

  std::vector<Series> series_;                           // oldest first
  std::vector<std::pair<Sector, SectorBytes>> sectors_;  // likewise
};

}  // namespace atsfs
