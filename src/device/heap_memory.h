// LastingMemory that outlives a Device or a Volume, and not a process.
#pragma once

#include <array>

#include "device/lasting_memory.h"

namespace atsfs {

class HeapMemory final : public LastingMemory {
 public:
  std::span<uint8_t> bytes() override { return bytes_; }

 private:
  alignas(uint64_t) std::array<uint8_t, size> bytes_{};
};

}  // namespace atsfs
