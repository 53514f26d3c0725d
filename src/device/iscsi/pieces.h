// Scattered memory that a socket works through from the front.
#pragma once

#include <algorithm>
#include <climits>
#include <cstring>
#include <vector>

#include "base/assert.h"
#include "base/buffers.h"

namespace atsfs::iscsi {

// Calls `visit` with each piece of a range of `buffers`. Unlike slice(), it allocates nothing.
template <typename Visit>
void for_each_piece(Buffers buffers, uint64_t offset, uint64_t length, Visit visit) {
  for (const iovec& piece : buffers) {
    if (length == 0) break;
    const uint64_t skipped = std::min<uint64_t>(offset, piece.iov_len);
    const uint64_t taken = std::min<uint64_t>(length, piece.iov_len - skipped);
    if (taken > 0) visit(std::span(static_cast<uint8_t*>(piece.iov_base) + skipped, taken));
    offset -= skipped;
    length -= taken;
  }
  ATSFS_ASSERT(length == 0);
}

inline void copy_into(Buffers buffers, uint64_t offset, std::span<const uint8_t> from) {
  for_each_piece(buffers, offset, from.size(), [&](std::span<uint8_t> piece) {
    std::memcpy(piece.data(), from.data(), piece.size());  // ranges::copy would be a loop
    from = from.subspan(piece.size());
  });
}

class Pieces {
 public:
  bool empty() const { return first_ == pieces_.size(); }
  size_t count() const { return pieces_.size() - first_; }
  // As many as one system call takes.
  Buffers front() const {
    return std::span(pieces_).subspan(first_, std::min<size_t>(count(), IOV_MAX));
  }

  void add(std::span<const uint8_t> piece) {
    if (piece.empty()) return;
    iovec* const last = empty() ? nullptr : &pieces_.back();
    if (last && static_cast<const uint8_t*>(last->iov_base) + last->iov_len == piece.data()) {
      last->iov_len += piece.size();
    } else {
      pieces_.push_back(as_iovec(piece));
    }
  }
  void add(Buffers buffers, uint64_t offset, uint64_t length) {
    for_each_piece(buffers, offset, length, [this](std::span<uint8_t> piece) { add(piece); });
  }

  void remove(size_t bytes) {
    while (bytes > 0) {
      ATSFS_ASSERT(!empty());
      iovec& piece = pieces_[first_];
      const size_t taken = std::min(bytes, piece.iov_len);
      piece = {static_cast<uint8_t*>(piece.iov_base) + taken, piece.iov_len - taken};
      first_ += piece.iov_len == 0;
      bytes -= taken;
    }
    if (first_ < count()) return;
    pieces_.erase(pieces_.begin(), pieces_.begin() + ptrdiff_t(first_));
    first_ = 0;
  }

 private:
  std::vector<iovec> pieces_;
  size_t first_ = 0;
};

}  // namespace atsfs::iscsi
