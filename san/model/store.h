// Where the LUN's bytes live. What was never written reads as zeros and takes no space.
// Calls on different sectors may come from different threads at once.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "san/model/reservation_table.h"

namespace atsfs::san {

class Store {
 public:
  virtual ~Store() = default;

  // Whole sectors. Code::no_space means that the disk behind the store is full.
  virtual Status read(uint64_t first, std::span<uint8_t> into) = 0;
  virtual Status write(uint64_t first, std::span<const uint8_t> from) = 0;
  virtual Status erase(SectorRange range) = 0;
  // In order, and clipped to `within`. The cost follows the data found, not the range's size.
  virtual std::vector<SectorRange> written_ranges(SectorRange within) = 0;

  // A store on a real disk has a cache of its own. `done` is called from another thread.
  virtual bool needs_sync() const { return false; }
  virtual void sync(std::move_only_function<void(bool succeeded)> done) { done(true); }

  // What APTPL keeps across a restart of the process.
  virtual Status save_reservations(const ReservationTable&) { return ok(); }
  virtual ReservationState saved_reservations() { return {}; }
};

}  // namespace atsfs::san
