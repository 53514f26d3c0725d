// The data of the load. No two pages that are ever written are equal, and none holds zeros, so a
// lost, stale or misplaced write shows, and no layer gains by deduplication.
#pragma once

#include <cstdint>
#include <cstdlib>
#include <memory>
#include <span>

#include "base/units.h"

namespace atsfs::bench {

inline constexpr uint64_t page_bytes = 4 * KiB;

struct Content {
  uint64_t image = 0;
  uint64_t offset = 0;
  uint32_t version = 0;  // 0 was never written, and is all zeros
};

uint64_t scramble(uint64_t value);

// Whole pages, aligned for O_DIRECT.
class Pages {
 public:
  explicit Pages(uint64_t bytes);

  std::span<uint8_t> bytes() const { return {reinterpret_cast<uint8_t*>(words_.get()), bytes_}; }
  void fill(Content content);
  bool holds(Content content) const;

 private:
  struct Free {
    void operator()(uint64_t* words) const { std::free(words); }
  };

  std::unique_ptr<uint64_t[], Free> words_;
  uint64_t bytes_;
};

}  // namespace atsfs::bench
