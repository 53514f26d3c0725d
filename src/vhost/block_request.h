// What a chain of buffers means to a virtio block device (virtio 1.2, section 5.2), and what we
// tell the guest about that device. Plain functions, with no I/O.
#pragma once

#include "vhost/disk.h"
#include "vhost/ring.h"

namespace atsfs::vhost {

struct BlockRequest {
  enum class Kind : uint8_t { read, write, sync, zero, identify, malformed, unsupported };

  Kind kind = Kind::malformed;
  uint64_t offset = 0;
  uint64_t bytes = 0;
  ZeroMode zero_mode = ZeroMode::punch;
  Buffers data;               // points into the chain
  uint8_t* status = nullptr;  // null if the guest left no room for one

  uint64_t weight() const { return kind == Kind::zero ? 2 * MiB : bytes; }  // as if in bytes
  bool moves_data() const { return kind == Kind::read || kind == Kind::write; }
  bool fills_data() const { return kind == Kind::read || kind == Kind::identify; }
  bool has_data() const { return bytes > 0 && (moves_data() || fills_data()); }
};

// Strips the header and the status byte off `chain`. A request that comes back as anything but
// malformed or unsupported is within every limit, and within the disk.
BlockRequest parse_request(Chain& chain, const DiskShape& disk);

uint64_t offered_features(const Disk& disk);
virtio_blk_config block_config(const Disk& disk);

}  // namespace atsfs::vhost
