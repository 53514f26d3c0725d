#include "upgrade/format_one.h"

namespace atsfs::format_one {
namespace {

// Fields that format 1 lacks keep their defaults.
struct OldSuperblock : Superblock {
  uint32_t old_format = 1;
  uint32_t old_journal_capacity = 0;  // sectors for each host, each stored twice

  static void fields(auto& codec, auto& self) {
    auto& shape = self.shape;
    codec(self.old_format, shape.host_slots, self.old_journal_capacity, shape.files,
          shape.region_blocks, shape.max_regions, shape.regions);
    codec(self.stale_window, self.timed_fencing, self.max_io_delay, self.created, self.under_repair,
          self.label);
  }
  bool is_valid(const Geometry&) const {
    return old_format == 1 && shape.host_slots >= 1 && shape.host_slots <= max_host_slots &&
           old_journal_capacity <= 65536;
  }
};

// How much of the start of the old journals is before the new ones: up to the superblock's copy.
int64_t sectors_given_up(const Shape& shape) {
  const Geometry geometry(0, shape);
  const uint64_t events = round_up(geometry.slot_count() * events_per_slot, 128);
  return geometry.journal_area - (geometry.event_table + events);
}

// The tables stay where they are, so the journals get as many pages as their old space allows.
Superblock with_paged_journals(const OldSuperblock& old) {
  Superblock superblock = old;
  Shape& shape = superblock.shape;
  const int64_t room = std::max<int64_t>(
      2 * int64_t(shape.host_slots) * old.old_journal_capacity - sectors_given_up(shape),
      block_sectors);
  const int64_t for_one_copy = std::min<int64_t>(room / 2, room - block_sectors);
  shape.journal_sectors = uint32_t(room);
  shape.journal_capacity = uint32_t(for_one_copy / page_sectors / shape.host_slots);
  return superblock;
}

}  // namespace

std::optional<Result<VolumeDescription>> decode_superblock(std::span<const uint8_t> bytes,
                                                           Sector address) {
  Geometry only_the_id;
  only_the_id.volume_id = open_envelope(bytes).value_or(Envelope()).volume_id;
  const auto old = decode<OldSuperblock>(bytes, only_the_id, address);
  if (!old) return std::nullopt;
  const Superblock superblock = with_paged_journals(old->record);
  if (!superblock.is_valid(only_the_id)) {
    return fail(
        Code::unsupported,
        "this volume's journals are too small for format 2; copy its images to a new volume "
        "with the old 'atsfs cp'");
  }
  return VolumeDescription{superblock, Geometry(only_the_id.volume_id, superblock.shape)};
}

SectorBytes encode_superblock(const VolumeDescription& volume, Sector address, Stamp stamp) {
  SectorBytes bytes;
  OldSuperblock old{volume.superblock};
  old.old_journal_capacity =
      (old.shape.journal_sectors + sectors_given_up(old.shape)) / 2 / old.shape.host_slots;
  encode(old, volume.geometry, address, stamp, bytes);
  return bytes;
}

}  // namespace atsfs::format_one
