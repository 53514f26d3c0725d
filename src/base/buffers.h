// The memory of one request, possibly in pieces. It belongs to the caller, who keeps it alive
// until the request has ended.
#pragma once

#include <sys/uio.h>

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "base/units.h"

namespace atsfs {

using Buffers = std::span<const iovec>;
using Bytes = std::vector<uint8_t>;
using SectorBytes = std::array<uint8_t, sector_bytes>;

inline iovec as_iovec(std::span<const uint8_t> bytes) {
  return {const_cast<uint8_t*>(bytes.data()), bytes.size()};
}

uint64_t total_bytes(Buffers buffers);
std::vector<iovec> slice(Buffers buffers, uint64_t offset, uint64_t length);
void gather(Buffers from, std::span<uint8_t> to);
void scatter(std::span<const uint8_t> from, Buffers to);
void fill_with_zeros(Buffers buffers);
bool is_all_zeros(std::span<const uint8_t> bytes);

}  // namespace atsfs
