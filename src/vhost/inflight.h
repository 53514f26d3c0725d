// Which requests of a ring have been taken and not answered. It lives in memory that QEMU keeps
// while the daemon restarts, so the daemon may die between any two of these stores.
//
// QEMU never looks inside. The content is as untrusted as the ring itself.
#pragma once

#include <atomic>
#include <vector>

#include "base/spare.h"
#include "vhost/mapping.h"

namespace atsfs::vhost {

class InflightTable {
 public:
  // The bytes that the tables of so many rings take together.
  static uint64_t bytes_for(uint32_t rings);
  static InflightTable& within(const Mapping& area, uint32_t ring);

  // The requests to run again, oldest first, given how many answers the guest has been shown.
  Result<std::vector<uint16_t>> recover(uint16_t used_index, uint16_t ring_size);

  // Before recover(), for a ring that is marked as running. QEMU makes a new table at each reset,
  // and a driver then makes a new ring. So only a load of memory brings a running ring to a new
  // table.
  bool is_younger_than_its_ring() {
    if (version_ == 0) store(is_younger_, uint64_t(1));
    return is_younger_ != 0;
  }

  void taken(uint16_t head) { store(order_[head], ++last_order_); }
  void put_back(uint16_t head) { store(order_[head], uint64_t(0)); }
  // Around the store that shows the guest its answer.
  void answering(uint16_t head) { store(answering_, head); }
  void answered(uint16_t head, uint16_t used_index) {
    store(order_[head], uint64_t(0));
    store(used_index_, used_index);
  }

 private:
  template <typename T>
  static void store(T& place, T value) {
    std::atomic_ref(place).store(value, std::memory_order_release);
  }

  uint32_t version_;  // saved_state_version, or 0 in a new table
  uint16_t answering_;
  uint16_t used_index_;
  uint64_t last_order_;
  std::array<uint64_t, max_ring_size> order_;  // by head; 0 if that head is not in flight
  uint64_t is_younger_;
  [[maybe_unused]] Spare<5> spare_;
};

}  // namespace atsfs::vhost
