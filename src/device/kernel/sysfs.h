// Reading sysfs, whose files may vanish at any moment.
#pragma once

#include <filesystem>
#include <fstream>
#include <string>

namespace atsfs {

// Empty if it cannot be read.
inline std::string first_line(const std::filesystem::path& file) {
  std::string line;
  std::ifstream stream(file);
  std::getline(stream, line);
  return line;
}

inline bool is_there(const std::filesystem::path& path) {
  std::error_code ignored;
  return std::filesystem::exists(path, ignored);
}

}  // namespace atsfs
