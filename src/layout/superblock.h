// What a volume is: its shape, and the settings that every host must agree on.
#pragma once

#include <algorithm>
#include <string>

#include "layout/envelope.h"
#include "layout/features.h"

namespace atsfs {

inline constexpr uint32_t current_format = 2;
inline constexpr size_t max_label_bytes = 63;
inline constexpr Duration min_grace = 500ms, default_grace = 15s;
inline constexpr Duration default_stale_window = 120s, max_stale_window = 1h;

// A silent host is taken over after the grace if somebody needs it, and after the stale window in
// any case. Whatever must happen before a peer can act is timed from the grace.
struct Deadlines {
  Duration grace{}, stale_window{};

  bool operator==(const Deadlines&) const = default;
  Duration beat_interval() const { return std::min<Duration>(1s, grace / 8); }
  Status check() const;
};

struct Superblock {
  static constexpr Magic magic{'A', 'T', 'S', 'F'};
  static constexpr const char* title = "superblock";
  static constexpr bool may_be_blank = false;

  // These two come first for ever, so that a newer volume is recognised whatever else it changes.
  uint32_t format = current_format;
  Features features = Features::of_the_format();
  Features proposed;  // about to go on, unless a joiner that lacks one objects
  std::array<uint8_t, 9> reserved{};
  Shape shape;
  Duration stale_window{};
  bool timed_fencing = false;  // see claim/fencing.h
  Duration max_io_delay{};
  WallTime created;
  bool under_repair = false;  // 'check --repair' has begun and not finished: nobody may mount
  // The fingerprint of the LUN on which PREEMPT AND ABORT was shown to drain, or 0. A copy of the
  // volume on another LUN keeps the number, which then matches nothing.
  uint64_t drains_on = 0;
  std::string label;
  Duration shorter_grace{};  // 0 if the grace is the stale window
  bool is_retiming = false;  // the pace is about to change, unless a joiner objects
  // Only in the note of the settings: the version that the copy had then, or 0.
  uint64_t version_of_copy = 0;

  static void fields(auto& codec, auto& self) {
    codec(self.format, self.features, self.proposed, self.reserved);
    codec(self.shape, self.stale_window, self.timed_fencing, self.max_io_delay, self.created,
          self.under_repair, self.drains_on, self.label);
    codec(self.shorter_grace, self.is_retiming, self.version_of_copy);
  }
  bool is_valid(const Geometry&) const;

  Duration grace() const { return shorter_grace == 0s ? stale_window : shorter_grace; }
  Deadlines deadlines() const { return {grace(), stale_window}; }
  void set_deadlines(Deadlines next);
};

struct VolumeDescription {
  Superblock superblock;
  Geometry geometry;
  bool is_from_copy = false;  // the superblock itself is damaged
};

// That in which the copy can be ahead of the superblock, after an upgrade or a grow that gave up.
struct VolumeOutline {
  uint64_t volume_id = 0;
  Features features;
  uint32_t regions = 0;

  bool operator==(const VolumeOutline&) const = default;
};

// Code::invalid if this is no atsfs superblock, unsupported if it is of another format or has a
// feature beyond `known`, else damaged.
Result<VolumeDescription> decode_superblock(std::span<const uint8_t> bytes, Sector address,
                                            Features known = Features::of_this_program());

// See claim/settings_note.h.
struct SettingsNote {
  uint64_t version = 0;  // 0 if there is none
  uint64_t version_of_copy = 0;
  // If sector 0 is damaged, or is behind the note and has lost a setting by that.
  std::optional<Superblock> later;
};

// The note must have been read first, or a change in between would look like a going back.
SettingsNote judge_settings_note(std::span<const uint8_t> note,
                                 std::span<const uint8_t> first_sector, const Geometry& geometry);

Status require_the_format(Features used);
Status require_features(Features used, Features known);
Status require_no_repair(const Superblock& superblock);

}  // namespace atsfs
