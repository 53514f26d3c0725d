#include "base/buffers.h"

#include <algorithm>
#include <cstring>

#include "base/assert.h"

namespace atsfs {

uint64_t total_bytes(Buffers buffers) {
  uint64_t total = 0;
  for (const iovec& piece : buffers) total += piece.iov_len;
  return total;
}

std::vector<iovec> slice(Buffers buffers, uint64_t offset, uint64_t length) {
  std::vector<iovec> result;
  for (const iovec& piece : buffers) {
    uint64_t skipped = std::min<uint64_t>(offset, piece.iov_len);
    uint64_t taken = std::min<uint64_t>(length, piece.iov_len - skipped);
    if (taken > 0) result.push_back({static_cast<uint8_t*>(piece.iov_base) + skipped, taken});
    offset -= skipped;
    length -= taken;
  }
  ATSFS_ASSERT(length == 0);
  return result;
}

void gather(Buffers from, std::span<uint8_t> to) {
  ATSFS_ASSERT(total_bytes(from) == to.size());
  uint8_t* next = to.data();
  for (const iovec& piece : from) {
    next = std::copy_n(static_cast<const uint8_t*>(piece.iov_base), piece.iov_len, next);
  }
}

void scatter(std::span<const uint8_t> from, Buffers to) {
  ATSFS_ASSERT(total_bytes(to) == from.size());
  for (const iovec& piece : to) {
    std::copy_n(from.data(), piece.iov_len, static_cast<uint8_t*>(piece.iov_base));
    from = from.subspan(piece.iov_len);
  }
}

void fill_with_zeros(Buffers buffers) {
  for (const iovec& piece : buffers) {
    std::fill_n(static_cast<uint8_t*>(piece.iov_base), piece.iov_len, 0);
  }
}

bool is_all_zeros(std::span<const uint8_t> bytes) {
  return bytes.empty() ||
         (bytes[0] == 0 && std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0);
}

}  // namespace atsfs
