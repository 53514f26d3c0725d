// Which of the kernel's connections something belongs to: the mount's, or a file export's.
#pragma once

#include "base/units.h"

namespace atsfs::fuse {

using ConnectionNumber = Number<struct ConnectionTag, uint16_t>;
inline constexpr ConnectionNumber the_mount{};
// libfuse takes one of the process's 1,024 thread keys for each.
inline constexpr size_t max_connections = 960;

// Openings and nodes are named after the request that made them, and each connection counts its
// requests by itself. So an id has its connection in ten high bits.
inline uint64_t id_on(ConnectionNumber connection, uint64_t request) {
  return uint64_t(connection.value) << 53 | request;
}
inline ConnectionNumber connection_of(uint64_t id) { return {uint16_t(id >> 53 & 1023)}; }

}  // namespace atsfs::fuse
