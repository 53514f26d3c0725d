#include "layout/features.h"

#include <fmt/format.h>

#include <cstdlib>

namespace atsfs {

Features Features::of_this_program() {
  Features known = all();
#ifdef ATSFS_TEST_HOOKS
  const char* lacking = std::getenv("ATSFS_LACKS_FEATURES");
  for (uint8_t bit = 0; lacking && bit < feature_names.size(); ++bit) {
    if (std::string_view(lacking).contains(feature_names[bit])) known = known - of(Feature(bit));
  }
#endif
  return known;
}

std::vector<std::string> Features::names() const {
  std::vector<std::string> names;
  for (size_t bit = 0; bit < 8 * sizeof bits; ++bit) {
    if (!has(Feature(bit))) continue;
    names.push_back(bit < feature_names.size() ? std::string(feature_names[bit])
                                               : fmt::format("feature_{}", bit));
  }
  return names;
}

std::string version_of_this_program() {
  return Features::of_this_program() == Features::all() ? ATSFS_VERSION : ATSFS_VERSION "~older";
}

std::string to_string(Features features) {
  return features ? fmt::to_string(fmt::join(features.names(), ", ")) : "none";
}

}  // namespace atsfs
