// The volume that the fuzzers spoil. The real filesystem made it, and was then killed, so it has
// every kind of record, a journal to replay, discards to free and a file half deleted.
#pragma once

#include "base/virtual_time.h"
#include "layout/geometry.h"
#include "tests/fuzz/memory_device.h"
#include "volume/volume.h"

namespace atsfs::fuzz {

struct SampleVolume {
  static const SampleVolume& get();

  // A copy, changed as `input` says. Most changes leave the checksums right, to get past them.
  Lun spoiled_by(std::span<const uint8_t> input) const;

  Lun lun;
  Geometry geometry;
  Incarnation dead_host;
  MountOptions mount_options{.host_name = "host", .machine_id = 1};
};

// Mounts `lun` as the dead host's successor, uses every file that it can find, and unmounts. Any
// step may fail. It aborts on a hang, or on a write where none of that kind belongs.
void mount_and_use(Lun& lun);

}  // namespace atsfs::fuzz
