#include "bench/load/disk.h"

#include "bench/load/pages.h"

namespace atsfs::bench {

Task<Status> Disk::read_blindly(uint64_t offset, uint64_t bytes) {
  static Pages common(max_blind_bytes);
  return read(offset, common.bytes().first(bytes));
}

}  // namespace atsfs::bench
