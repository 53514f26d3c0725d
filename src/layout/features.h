// How the format changes while hosts run. journal/format-changes.md says why.
//
// - Nothing that an older atsfs would not understand is written until its feature is on: no field,
//   no kind of record, no value out of the old range. Ask HostSession::has().
// - A program that knows a feature reads it always, since it may hear late that it is on.
// - A feature goes on only when every host knows it, and never goes off.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace atsfs {

// The value is the bit on the disk. The bits up to 20 were features once. They are part of the
// format now, and on in every volume that can be mounted: see volume/conversion.h.
enum class Feature : uint8_t {
  dated_sizes = 21,   // a root page commits a receive, and knows its reservation and its past
  merging_down = 22,  // the journal has the change `shed`
  leaf_use = 23,      // a file says which of its wide leaves are empty
  packs = 24,         // small versions that a snapshot has sealed share blocks
  lone_pages = 25,    // a journal goes on past a page of which one copy cannot be written
  advice = 26,        // a slot tells what its host wants of the array, and of changes of limits
  diagnoses = 27,     // a status page tells of a slow array, and answers `atsfs why`
  for_tests = 31,     // adds nothing, and only a build with test hooks can know it
};

struct Features {
  uint32_t bits = 0;

  static constexpr Features of(Feature feature) { return {uint32_t(1) << uint8_t(feature)}; }
  static constexpr Features of_the_format() { return {0x1f'ff3f}; }
  // Those of the oldest volume that can be checked, repaired and converted.
  static constexpr Features of_the_oldest_volume() { return {0x13f}; }
  static Features released();
  // A build with test hooks plays another version under ATSFS_PLAYS_NEWER or ATSFS_PLAYS_OLDER.
  static Features of_this_program();

  bool operator==(const Features&) const = default;
  explicit operator bool() const { return bits != 0; }
  constexpr Features operator|(Features other) const { return {bits | other.bits}; }
  constexpr Features operator&(Features other) const { return {bits & other.bits}; }
  constexpr Features operator-(Features other) const { return {bits & ~other.bits}; }
  bool has(Feature feature) const { return !(of(feature) - *this); }
  bool has_the_format() const { return !(of_the_format() - *this); }

  // Of those beyond the format. One that this program has never heard of is called by its number.
  std::vector<std::string> names() const;
};

std::string to_string(Features features);

// For people. Nothing is decided by it.
std::string version_of_this_program();

}  // namespace atsfs
