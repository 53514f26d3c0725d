// What a volume is: its shape, and the settings that every host must agree on.
#pragma once

#include <string>

#include "layout/envelope.h"
#include "layout/features.h"

namespace atsfs {

inline constexpr uint32_t current_format = 2;
inline constexpr size_t max_label_bytes = 63;
inline constexpr Duration min_stale_window = 500ms;
inline constexpr Duration max_stale_window = 1h;

struct Superblock {
  static constexpr Magic magic{'A', 'T', 'S', 'F'};
  static constexpr const char* title = "superblock";
  static constexpr bool may_be_blank = false;

  // These two come first for ever, so that a newer volume is recognised whatever else it changes.
  uint32_t format = current_format;
  Features features;
  Features proposed;  // about to go on, unless a joiner that lacks one objects
  // While a volume of format 1 is being converted, and nobody may mount: see upgrade/convert.h.
  uint8_t conversion_stage = 0;
  uint64_t converter = 0;
  Shape shape;
  Duration stale_window{};
  bool timed_fencing = false;
  Duration max_io_delay{};
  WallTime created;
  bool under_repair = false;  // 'check --repair' has begun and not finished: nobody may mount
  // The fingerprint of the LUN on which PREEMPT AND ABORT was shown to drain, or 0. A copy of the
  // volume on another LUN keeps the number, which then matches nothing.
  uint64_t drains_on = 0;
  std::string label;

  static void fields(auto& codec, auto& self) {
    codec(self.format, self.features, self.proposed, self.conversion_stage, self.converter);
    codec(self.shape, self.stale_window, self.timed_fencing, self.max_io_delay, self.created,
          self.under_repair, self.drains_on, self.label);
  }
  bool is_valid(const Geometry&) const;
};

struct VolumeDescription {
  Superblock superblock;
  Geometry geometry;
};

// Code::invalid if this is no atsfs superblock, unsupported if it is of another format or has a
// feature beyond `known`, else damaged.
Result<VolumeDescription> decode_superblock(std::span<const uint8_t> bytes, Sector address,
                                            Features known = Features::of_this_program());

Status require_features(Features used, Features known);
// Code::unsupported while a conversion is under way, since the tables are then of neither format.
Status require_converted(const Superblock& superblock);

}  // namespace atsfs
