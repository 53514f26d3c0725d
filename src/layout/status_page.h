// What hosts tell operators. No decision rests on any of it, and a
// sector that is blank, damaged or out of date is simply not shown.
//
// Each record is one sector in the first MiB, past the events of the largest volume. It is written
// by compare-and-write, so it cannot tear a neighbour, nor land late on something else.
#pragma once

#include <vector>

#include "layout/envelope.h"

namespace atsfs {

inline constexpr Sector file_count_address{1656}, status_page_table{1664};
inline constexpr size_t images_on_a_page = 8;
inline constexpr size_t images_beside_a_diagnosis = 5, max_path_name_bytes = 80;
inline constexpr int beats_between_pages = 5;  // of a busy host
inline constexpr size_t damaged_files_in_a_count = 16;

struct Rate {
  uint32_t per_second = 0;
  uint32_t kibibytes_per_second = 0;
  uint32_t mean_microseconds = 0;

  bool operator==(const Rate&) const = default;
};

struct Rates {
  Rate read, write, sync;

  bool operator==(const Rates&) const = default;
  uint64_t requests() const {
    return uint64_t(read.per_second) + write.per_second + sync.per_second;
  }
  // A request counts once, and once more for each 64 KiB.
  uint64_t weight() const {
    return requests() + (uint64_t(read.kibibytes_per_second) + write.kibibytes_per_second) / 64;
  }
};

struct ImageStatus {
  FileId file;
  Rates traffic;
  uint16_t waited_seconds = 0;  // by its oldest request, if that is long
  bool has_met_damage = false;

  bool operator==(const ImageStatus&) const = default;
  static void fields(auto& codec, auto& self) {
    codec(self.file, self.traffic, self.waited_seconds, self.has_met_damage);
  }
};

// The path that had most errors, or else is avoided, or else was slowest.
struct PathNote {
  std::string name{};
  bool is_avoided = false;
  // Its quickest command took longer than the first, and another path's less than the second.
  uint32_t microseconds = 0, others_microseconds = 0;
  uint32_t busy = 0, lost = 0;

  bool operator==(const PathNote&) const = default;
  static void fields(auto& codec, auto& self) {
    codec(self.name, self.is_avoided, self.microseconds, self.others_microseconds, self.busy,
          self.lost);
  }
};

// Where the mean time of one image's reads and writes has lately gone.
struct Diagnosis {
  FileId file;
  uint32_t requests = 0, failures = 0, milliseconds = 0;
  uint16_t waited_seconds = 0;  // by its oldest request, which has not ended
  uint32_t limit_microseconds = 0, share_microseconds = 0;
  uint32_t own_microseconds = 0, array_microseconds = 0;
  bool is_wait_whole = true;  // else those two waits are only at the head of the guest's queue
  uint8_t percent_at_limit = 0, percent_held = 0;  // of the time
  PathNote worst_path{};

  bool operator==(const Diagnosis&) const = default;
  static void fields(auto& codec, auto& self) {
    codec(self.file, self.requests, self.failures, self.milliseconds, self.waited_seconds,
          self.limit_microseconds, self.share_microseconds, self.own_microseconds,
          self.array_microseconds, self.is_wait_whole, self.percent_at_limit, self.percent_held,
          self.worst_path);
  }
};

// It is written only when it has news, so an idle host that is well may have none.
struct StatusPage {
  static constexpr Magic magic{'S', 'T', 'A', 'T'};
  static constexpr const char* title = "status page";
  static constexpr bool may_be_blank = true;

  Incarnation host;
  WallTime time;  // by the same clock as its slot's `beat_at`
  uint16_t paths_down = 0, stopped_guests = 0, waiting_images = 0;
  Rates traffic;
  std::vector<ImageStatus> images;  // some that are in trouble, and then the busiest
  // With Feature::diagnoses.
  uint16_t slow_array_milliseconds = 0;  // what small commands take, if that is far too long
  std::vector<Diagnosis> diagnoses{};    // one at most, while some host asks

  bool operator==(const StatusPage&) const = default;
  static void fields(auto& codec, auto& self) {
    codec(self.host, self.time, self.paths_down, self.stopped_guests, self.waiting_images,
          self.traffic, self.images, self.slow_array_milliseconds, self.diagnoses);
  }
  bool is_valid(const Geometry& geometry) const {
    return std::ranges::all_of(
        images, [&](const ImageStatus& image) { return image.file.index.value < geometry.files; });
  }
};

// What one host found when it last went through all files.
struct FileCount {
  static constexpr Magic magic{'C', 'N', 'T', 'S'};
  static constexpr const char* title = "count of files";
  static constexpr bool may_be_blank = true;

  WallTime time;
  uint32_t files = 0, directories = 0, orphans = 0;
  uint64_t provisioned_bytes = 0;
  std::vector<FileIndex> damaged;  // the first few

  static void fields(auto& codec, auto& self) {
    codec(self.time, self.files, self.directories, self.orphans, self.provisioned_bytes,
          self.damaged);
  }
  bool is_valid(const Geometry& geometry) const {
    return std::ranges::all_of(damaged, [&](FileIndex one) { return one.value < geometry.files; });
  }
};

}  // namespace atsfs
