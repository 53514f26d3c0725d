#include "layout/superblock.h"

namespace atsfs {

bool Superblock::is_valid(const Geometry&) const {
  return format == current_format && shape.is_valid() && stale_window >= min_stale_window &&
         stale_window <= max_stale_window && max_io_delay >= 0s && max_io_delay <= 24h &&
         label.size() <= max_label_bytes;
}

Result<VolumeDescription> decode_superblock(std::span<const uint8_t> bytes, Sector address) {
  Envelope envelope;
  uint32_t format = 0;
  Decoder{bytes}(envelope, format);
  if (envelope.magic != Superblock::magic) {
    return fail(Code::invalid,
                "this LUN holds no atsfs volume; check the URL, or create one with 'atsfs format'");
  }
  if (open_envelope(bytes) && format > current_format) {
    return fail(Code::unsupported,
                "the volume has format {} and this atsfs knows only format {}; upgrade atsfs",
                format, current_format);
  }
  Geometry only_the_id;
  only_the_id.volume_id = envelope.volume_id;
  ASSIGN(auto stamped, decode<Superblock>(bytes, only_the_id, address));
  return VolumeDescription{stamped.record, Geometry(envelope.volume_id, stamped.record.shape)};
}

}  // namespace atsfs
