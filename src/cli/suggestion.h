#pragma once

#include <optional>
#include <string>
#include <vector>

namespace atsfs::cli {

// The word that `typed` is a slip for, or the beginning of. Nothing if none is near.
std::optional<std::string> suggest(const std::string& typed, const std::vector<std::string>& words);

}  // namespace atsfs::cli
