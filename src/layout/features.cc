#include "layout/features.h"

#include <fmt/format.h>

#include <cstdlib>

#include "layout/newer_version.h"

namespace atsfs {
namespace {

bool plays_newer = false;

std::string name_of(Feature feature) {
  switch (feature) {
    case Feature::dated_sizes:
      return "dated_sizes";
    case Feature::merging_down:
      return "merging_down";
    case Feature::leaf_use:
      return "leaf_use";
    case Feature::packs:
      return "packs";
    case Feature::lone_pages:
      return "lone_pages";
    case Feature::advice:
      return "advice";
    case Feature::diagnoses:
      return "diagnoses";
    default:
      return fmt::format("feature_{}", uint8_t(feature));
  }
}

}  // namespace

void play_a_newer_version() { plays_newer = true; }

Features Features::released() {
  return of_the_format() | of(Feature::dated_sizes) | of(Feature::merging_down) |
         of(Feature::leaf_use) | of(Feature::packs) | of(Feature::lone_pages) |
         of(Feature::advice) | of(Feature::diagnoses);
}

Features Features::of_this_program() {
#ifdef ATSFS_TEST_HOOKS
  if (std::getenv("ATSFS_PLAYS_OLDER")) return of_the_format();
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
