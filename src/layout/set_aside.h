// Where a repair puts a file that must not keep its name: /lost+found/INDEX-NAME, or
// /lost+found-INDEX-NAME if the file table has no room for that directory.
#pragma once

#include <fmt/format.h>

#include <string>

#include "base/files.h"

namespace atsfs {

inline constexpr std::string_view shelter_name = "lost+found";  // with a suffix if that is taken

inline std::string set_aside_prefix(FileIndex file) { return fmt::format("{}-", file.value); }

inline std::string unsheltered_prefix(FileIndex file) {
  return fmt::format("{}-{}", shelter_name, set_aside_prefix(file));
}

// `path` begins at the volume's root.
inline bool is_set_aside(FileIndex file, std::string_view path) {
  const size_t slash = path.find('/', 1);
  if (slash == path.npos) return path.starts_with("/" + unsheltered_prefix(file));
  return path.substr(1).starts_with(shelter_name) && slash == path.rfind('/') &&
         path.substr(slash + 1).starts_with(set_aside_prefix(file));
}

}  // namespace atsfs
