// For memory that the next process reads, after this one was killed at any instruction.
#pragma once

#include <atomic>

namespace atsfs {

// For memory that a successor reads: no other store of this thread passes it, in either direction.
template <typename T>
void store_in_order(T& place, T value) {
  std::atomic_signal_fence(std::memory_order_seq_cst);
  std::atomic_ref(place).store(value, std::memory_order_release);
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

}  // namespace atsfs
