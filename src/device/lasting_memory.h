// Memory that outlives a process, though not a reboot: a mapped file, or in the simulation a part
// of the machine. One process uses it at a time, and may be killed at any instruction.
#pragma once

#include <xxhash.h>

#include <atomic>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <type_traits>

namespace atsfs {

class LastingMemory {
 public:
  static constexpr uint64_t size = 128 * 1024;

  virtual ~LastingMemory() = default;

  virtual std::span<uint8_t> bytes() = 0;  // aligned as by malloc; they may hold anything
  // After each change, and before anything relies on it. Should somebody put back a copy from
  // before this call, the next process finds the memory blank.
  virtual void note_change() {}
};

// A small value in LastingMemory. A kill leaves the old value or the new, and damage leaves none.
//
// There are two copies and one checksum, and the copy that matches it is the value. So storing the
// checksum, which is one instruction, is the commit.
template <typename T>
class Lasting {
  static_assert(std::has_unique_object_representations_v<T> && alignof(T) == alignof(uint64_t));

 public:
  static constexpr uint64_t bytes = sizeof(uint64_t) + 2 * sizeof(T);

  explicit Lasting(std::span<uint8_t, bytes> place) : place_(place) {
    current_ = sum_of(1) == sum().load();
  }

  std::optional<T> load() const {
    if (sum_of(current_) != sum().load()) return std::nullopt;
    T value;
    std::memcpy(&value, copy(current_), sizeof value);
    return value;
  }

  // No store of this thread, to any memory, passes it in either direction.
  void store(const T& value) {
    current_ = !current_;
    std::memcpy(copy(current_), &value, sizeof value);
    sum().store(sum_of(current_), std::memory_order_release);
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }

 private:
  std::atomic_ref<uint64_t> sum() const {
    return std::atomic_ref(*reinterpret_cast<uint64_t*>(place_.data()));
  }
  uint8_t* copy(bool which) const { return place_.data() + sizeof(uint64_t) + which * sizeof(T); }
  uint64_t sum_of(bool which) const { return XXH3_64bits(copy(which), sizeof(T)); }

  std::span<uint8_t, bytes> place_;
  bool current_;
};

}  // namespace atsfs
