// LastingMemory for tests, in which it outlives a Device or a Volume and not a process.
#pragma once

#include <cstdlib>
#include <memory>

#include "device/lasting_memory.h"

namespace atsfs {

class HeapMemory final : public LastingMemory {
 public:
  // It is as large as the daemon's, but calloc() touches none of it.
  explicit HeapMemory(uint64_t bytes)
      : start_(static_cast<uint8_t*>(std::calloc(bytes, 1)), std::free), bytes_(bytes) {}

  std::span<uint8_t> bytes() override { return {start_.get(), bytes_}; }
  bool back(uint64_t end) override { return end <= room; }
  void shrink() override {}

  uint64_t room = UINT64_MAX;  // as if its filesystem were full from there on

 private:
  std::unique_ptr<uint8_t, void (*)(void*)> start_;
  uint64_t bytes_;
};

}  // namespace atsfs
