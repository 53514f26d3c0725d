#include "layout/features.h"

#include <fmt/format.h>

#include <cstdlib>

#include "layout/newer_version.h"

namespace atsfs {
namespace {

bool plays_newer = false;

std::string name_of(Feature feature) {
  switch (feature) {
    case Feature::handoffs:
      return "handoffs";
    case Feature::stale_guests:
      return "stale_guests";
    case Feature::tickets:
      return "tickets";
    case Feature::snapshots:
      return "snapshots";
    case Feature::initiator_names:
      return "initiator_names";
    case Feature::settings_note:
      return "settings_note";
    case Feature::filled_journals:
      return "filled_journals";
    case Feature::clones:
      return "clones";
    case Feature::early_answer:
      return "early_answer";
    case Feature::policies:
      return "policies";
    case Feature::status_pages:
      return "status_pages";
    case Feature::mending:
      return "mending";
    case Feature::dated_rights:
      return "dated_rights";
    case Feature::dated_sizes:
      return "dated_sizes";
    case Feature::lone_pages:
      return "lone_pages";
    case Feature::large_fleets:
      return "large_fleets";
    default:
      return fmt::format("feature_{}", uint8_t(feature));
  }
}

}  // namespace

void play_a_newer_version() { plays_newer = true; }

Features Features::released() {
  Features all = of_the_format();
  for (const Feature feature : {
           Feature::handoffs,
           Feature::stale_guests,
           Feature::tickets,
           Feature::snapshots,
           Feature::clones,
           Feature::initiator_names,
           Feature::settings_note,
           Feature::filled_journals,
           Feature::status_pages,
           Feature::policies,
           Feature::mending,
           Feature::dated_rights,
           Feature::dated_sizes,
           Feature::large_fleets,
           Feature::early_answer,
           Feature::lone_pages,
       }) {
    all = all | of(feature);
  }
  return all;
}

Features Features::of_this_program() {
#ifdef ATSFS_TEST_HOOKS
  if (std::getenv("ATSFS_PLAYS_NEWER")) return released() | of(Feature::for_tests);
#endif
  return released() | (plays_newer ? of(Feature::for_tests) : Features{});
}

std::vector<std::string> Features::names() const {
  std::vector<std::string> names;
  for (size_t bit = 0; bit < 8 * sizeof bits; ++bit) {
    if (!(*this - of_the_format()).has(Feature(bit))) continue;
    names.push_back(name_of(Feature(bit)));
  }
  return names;
}

std::string version_of_this_program() {
  return Features::of_this_program().has(Feature::for_tests) ? ATSFS_VERSION "~newer"
                                                             : ATSFS_VERSION;
}

std::string to_string(Features features) {
  const std::vector<std::string> names = features.names();
  return names.empty() ? "none" : fmt::to_string(fmt::join(names, ", "));
}

}  // namespace atsfs
