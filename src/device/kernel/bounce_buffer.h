// Whole pages that the kernel may keep for as long as it likes. Fresh ones cost a fault each, so
// each thread keeps up to 8 MiB of those that it has used.
//
// A driver need not say how little the array sent, and old memory must not pass for data. Marks
// show that for less than zeroing would cost: one in each page, which no guest can know.
#pragma once

#include <cstdint>
#include <cstdlib>
#include <memory>
#include <span>

namespace atsfs {

class BounceBuffer {
 public:
  explicit BounceBuffer(size_t bytes);  // with any content

  std::span<uint8_t> bytes() const { return {pages_.get(), bytes_}; }

  void mark();  // of whole sectors
  bool has_a_mark() const;

  // Gives the memory to the calling thread. The kernel must have let go of it.
  void recycle();

 private:
  struct Free {
    void operator()(uint8_t* pages) const { std::free(pages); }
  };
  using Pages = std::unique_ptr<uint8_t, Free>;
  struct Spares;

  static Spares& spares();

  Pages pages_;
  size_t bytes_;
};

}  // namespace atsfs
