#include "upgrade/format_one.h"

namespace atsfs::format_one {
namespace {

// Fields that format 1 lacks keep their defaults.
struct OldSuperblock : Superblock {
  uint32_t old_format = 1;

  static void fields(auto& codec, auto& self) {
    codec(self.old_format, self.shape, self.stale_window, self.timed_fencing, self.max_io_delay,
          self.created, self.under_repair, self.label);
  }
  bool is_valid(const Geometry& geometry) const {
    return old_format == 1 && Superblock::is_valid(geometry);
  }
};

}  // namespace

std::optional<VolumeDescription> decode_superblock(std::span<const uint8_t> bytes, Sector address) {
  Geometry only_the_id;
  only_the_id.volume_id = open_envelope(bytes).value_or(Envelope()).volume_id;
  const auto old = decode<OldSuperblock>(bytes, only_the_id, address);
  if (!old) return std::nullopt;
  const Superblock& superblock = old->record;
  return VolumeDescription{superblock, Geometry(only_the_id.volume_id, superblock.shape)};
}

SectorBytes encode_superblock(const VolumeDescription& volume, Sector address, Stamp stamp) {
  SectorBytes bytes;
  encode(OldSuperblock{volume.superblock}, volume.geometry, address, stamp, bytes);
  return bytes;
}

}  // namespace atsfs::format_one
