// Big-endian fields, as SCSI and iSCSI lay them out.
#pragma once

#include <cstdint>
#include <span>

#include "base/assert.h"

namespace atsfs::san {

inline uint64_t get(std::span<const uint8_t> bytes, size_t offset, size_t width) {
  ATSFS_ASSERT(offset + width <= bytes.size());
  uint64_t value = 0;
  for (size_t i = 0; i < width; ++i) value = value << 8 | bytes[offset + i];
  return value;
}

inline void put(std::span<uint8_t> bytes, size_t offset, size_t width, uint64_t value) {
  ATSFS_ASSERT(offset + width <= bytes.size());
  for (size_t i = width; i-- > 0; value >>= 8) bytes[offset + i] = uint8_t(value);
}

}  // namespace atsfs::san
