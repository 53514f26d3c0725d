#include "bench/load/pages.h"

#include "base/assert.h"

namespace atsfs::bench {
namespace {

constexpr uint64_t odd_step = 0x9E37'79B9'7F4A'7C15;

// Cheap enough to keep up with a sequential stream, and the compiler vectorises it.
class Words {
 public:
  explicit Words(Content content)
      : mask_(content.version == 0 ? 0 : ~uint64_t(0)),
        state_(scramble(scramble(scramble(content.image) + content.offset) + content.version)) {}

  uint64_t next() {
    state_ += odd_step;
    return (state_ ^ state_ >> 29) & mask_;
  }

 private:
  uint64_t mask_, state_;
};

}  // namespace

uint64_t scramble(uint64_t value) {
  for (int round = 0; round < 3; ++round) value = ((value ^ value >> 31) + 1) * odd_step;
  return value ^ value >> 32;
}

Pages::Pages(uint64_t bytes)
    : words_(static_cast<uint64_t*>(std::aligned_alloc(page_bytes, bytes))), bytes_(bytes) {
  ATSFS_ASSERT(words_ && bytes % page_bytes == 0);
}

void Pages::fill(Content content) {
  Words source(content);
  for (uint64_t& word : std::span(words_.get(), bytes_ / 8)) word = source.next();
}

bool Pages::holds(Content content) const {
  Words source(content);
  uint64_t difference = 0;
  for (uint64_t word : std::span(words_.get(), bytes_ / 8)) difference |= word ^ source.next();
  return difference == 0;
}

}  // namespace atsfs::bench
