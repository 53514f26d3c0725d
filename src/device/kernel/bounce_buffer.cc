#include "device/kernel/bounce_buffer.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <map>
#include <random>
#include <utility>
#include <vector>

#include "base/assert.h"
#include "base/units.h"

namespace atsfs {
namespace {

constexpr size_t page_bytes = 4 * KiB, max_spare_bytes = 8 * MiB;

using Mark = std::array<uint32_t, 4>;

size_t capacity_for(size_t bytes) { return std::bit_ceil(std::max(bytes, page_bytes)); }

const Mark& the_mark() {
  static const Mark mark = [] {
    std::random_device random;
    return Mark{random(), random(), random(), random()};
  }();
  return mark;
}

// At the end of each page, or of the data.
uint8_t* place_of_mark(std::span<uint8_t> bytes, size_t page) {
  return bytes.data() + std::min(page + page_bytes, bytes.size()) - sizeof(Mark);
}

}  // namespace

struct BounceBuffer::Spares {
  std::map<size_t, std::vector<Pages>> by_capacity;
  size_t bytes = 0;
};

BounceBuffer::Spares& BounceBuffer::spares() {
  thread_local Spares ours;
  return ours;
}

BounceBuffer::BounceBuffer(size_t bytes) : bytes_(bytes) {
  if (bytes == 0) return;
  const size_t capacity = capacity_for(bytes);
  std::vector<Pages>& fitting = spares().by_capacity[capacity];
  if (fitting.empty()) {
    pages_.reset(static_cast<uint8_t*>(std::aligned_alloc(page_bytes, capacity)));
  } else {
    pages_ = std::move(fitting.back());
    fitting.pop_back();
    spares().bytes -= capacity;
  }
  ATSFS_ASSERT(pages_);
}

void BounceBuffer::mark() {
  ATSFS_ASSERT(bytes_ % sector_bytes == 0);
  for (size_t page = 0; page < bytes_; page += page_bytes) {
    std::memcpy(place_of_mark(bytes(), page), &the_mark(), sizeof(Mark));
  }
}

bool BounceBuffer::has_a_mark() const {
  for (size_t page = 0; page < bytes_; page += page_bytes) {
    if (std::memcmp(place_of_mark(bytes(), page), &the_mark(), sizeof(Mark)) == 0) return true;
  }
  return false;
}

// Spares of other sizes must not keep out the one that is in demand now.
void BounceBuffer::recycle() {
  const size_t capacity = capacity_for(std::exchange(bytes_, 0));
  Pages pages = std::move(pages_);
  if (!pages || capacity > max_spare_bytes) return;
  Spares& ours = spares();
  if (ours.bytes + capacity > max_spare_bytes) {
    if (!ours.by_capacity[capacity].empty()) return;
    ours = {};
  }
  ours.by_capacity[capacity].push_back(std::move(pages));
  ours.bytes += capacity;
}

}  // namespace atsfs
