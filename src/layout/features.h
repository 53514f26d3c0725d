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

// The value is the bit on the disk. Bits 0 to 4 were features once. They are part of the format
// now, and on in every volume.
enum class Feature : uint8_t {
  handoffs = 5,  // a lease can be asked for by a named successor, and says who has last shared it
  stale_guests = 8,  // leases, slots and events say enough to refuse a guest whose memory is old
  tickets = 9,       // a lease says which guests' memory is current
  snapshots = 10,    // a MiB of a file may have several versions
  initiator_names = 11,  // a slot says which iSCSI name its host was given, and at which ports
  settings_note = 12,    // every program keeps the note of the settings, which dates the copy too
  filled_journals = 13,  // a slot says how far its journal has a page in every place
  clones = 14,           // a file may begin as a snapshot of another, which is its origin
  policies = 15,         // a file may be protected, and a directory may have a quota and limits
  status_pages = 16,     // each host publishes a page of status
  early_answer = 17,     // a journal may promise a first write whose data is still on its way
  mending = 18,          // a host may mend a damaged record while others run
  large_fleets = 19,     // a silent host may be suspended, and a slot says how many keys fit
  dated_rights = 20,     // an xattr record says when its file last got another owner or mode
  dated_sizes = 21,      // a root page commits a receive, and knows its reservation and its past
  lone_pages = 25,       // a journal goes on past a page of which one copy cannot be written
  for_tests = 31,        // adds nothing, and only a build with test hooks can know it
};

struct Features {
  uint32_t bits = 0;

  static constexpr Features of(Feature feature) { return {uint32_t(1) << uint8_t(feature)}; }
  static constexpr Features of_the_format() { return {0b11111}; }
  static Features released();
  // A build with test hooks plays a newer version if ATSFS_PLAYS_NEWER is in its environment.
  static Features of_this_program();

  bool operator==(const Features&) const = default;
  explicit operator bool() const { return bits != 0; }
  constexpr Features operator|(Features other) const { return {bits | other.bits}; }
  constexpr Features operator&(Features other) const { return {bits & other.bits}; }
  constexpr Features operator-(Features other) const { return {bits & ~other.bits}; }
  bool has(Feature feature) const { return !(of(feature) - *this); }

  // Of those beyond the format. One that this program has never heard of is called by its number.
  std::vector<std::string> names() const;
};

std::string to_string(Features features);

// For people. Nothing is decided by it.
std::string version_of_this_program();

}  // namespace atsfs
