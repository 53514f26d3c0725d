// Memory of our own, which stands in for a guest's during one request. It is freed on the thread
// that made it.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <memory>
#include <vector>

#include "base/buffers.h"

namespace atsfs::vhost {

class BounceBuffer {
 public:
  explicit BounceBuffer(size_t bytes)
      : bytes_(bytes), order_(std::bit_width(std::max<size_t>(bytes, 1) - 1)) {
    if (auto& idle = idle_.by_order.at(order_); !idle.empty()) {
      memory_ = std::move(idle.back());
      idle.pop_back();
      idle_.bytes -= capacity();
    } else {
      memory_ = std::make_unique_for_overwrite<uint8_t[]>(capacity());
    }
  }
  ~BounceBuffer() {
    if (idle_.bytes + capacity() > max_idle_bytes) return;
    idle_.bytes += capacity();
    idle_.by_order[order_].push_back(std::move(memory_));
  }

  std::span<uint8_t> bytes() { return {memory_.get(), bytes_}; }

 private:
  // The allocator would give large ones back to the kernel, and fault them in again.
  struct Idle {
    std::array<std::vector<std::unique_ptr<uint8_t[]>>, 33> by_order;
    size_t bytes;
  };
  static constexpr size_t max_idle_bytes = 8 * MiB;
  static inline thread_local Idle idle_{};

  size_t capacity() const { return size_t(1) << order_; }

  const size_t bytes_;
  const int order_;
  std::unique_ptr<uint8_t[]> memory_;
};

}  // namespace atsfs::vhost
