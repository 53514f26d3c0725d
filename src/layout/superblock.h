// What a volume is: its shape, and the settings that every host must agree on.
#pragma once

#include <string>

#include "layout/envelope.h"

namespace atsfs {

inline constexpr uint32_t current_format = 1;
inline constexpr size_t max_label_bytes = 63;
inline constexpr Duration min_stale_window = 500ms;
inline constexpr Duration max_stale_window = 1h;

struct Superblock {
  static constexpr Magic magic{'A', 'T', 'S', 'F'};
  static constexpr const char* title = "superblock";
  static constexpr bool may_be_blank = false;

  uint32_t format = current_format;  // first in every format, so that a newer one is recognised
  Shape shape;
  Duration stale_window{};
  bool timed_fencing = false;
  Duration max_io_delay{};
  WallTime created;
  bool under_repair = false;  // 'check --repair' has begun and not finished: nobody may mount
  std::string label;

  static void fields(auto& codec, auto& self) {
    codec(self.format, self.shape, self.stale_window, self.timed_fencing, self.max_io_delay,
          self.created, self.under_repair, self.label);
  }
  bool is_valid(const Geometry&) const;
};

struct VolumeDescription {
  Superblock superblock;
  Geometry geometry;
};

// Code::invalid if this is no atsfs superblock, unsupported if it is newer, else damaged.
Result<VolumeDescription> decode_superblock(std::span<const uint8_t> bytes, Sector address);

}  // namespace atsfs
