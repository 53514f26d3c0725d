// How the format changes while hosts run. journal/format-changes.md says why.
//
// - Nothing that an older atsfs would not understand is written until its feature is on: no field,
//   no kind of record, no value out of the old range. Ask Session::has().
// - A program that knows a feature reads it always, since it may hear late that it is on.
// - A feature goes on only when every host knows it, and never goes off.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace atsfs {

// The value is the bit on the disk, so new ones go at the end.
enum class Feature : uint8_t {
  event_versions,  // a takeover's event says which version of atsfs its victim ran
  locks,           // file locks exclude across hosts
  resume,          // a lease says when each of its last two hosts held it
  two_deadlines,   // the grace can be shorter than the stale window, and both can be changed
  receipts,        // an inode or an xattr record says who wrote its earlier versions
};
inline constexpr std::array<std::string_view, 5> feature_names{"event_versions", "locks", "resume",
                                                               "two_deadlines", "receipts"};

struct Features {
  uint32_t bits = 0;

  static constexpr Features of(Feature feature) { return {uint32_t(1) << uint8_t(feature)}; }
  static constexpr Features all() { return {(uint32_t(1) << feature_names.size()) - 1}; }
  // All of them. A build with test hooks plays an older version: it lacks those that the
  // environment variable ATSFS_LACKS_FEATURES names.
  static Features of_this_program();

  bool operator==(const Features&) const = default;
  explicit operator bool() const { return bits != 0; }
  constexpr Features operator|(Features other) const { return {bits | other.bits}; }
  constexpr Features operator&(Features other) const { return {bits & other.bits}; }
  constexpr Features operator-(Features other) const { return {bits & ~other.bits}; }
  bool has(Feature feature) const { return !(of(feature) - *this); }

  // One that this program has never heard of is called by its number.
  std::vector<std::string> names() const;
};

std::string to_string(Features features);

// For people. Nothing is decided by it.
std::string version_of_this_program();

}  // namespace atsfs
