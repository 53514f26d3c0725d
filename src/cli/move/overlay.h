// A running guest writes to an overlay beside its image, while that is copied to another volume.
#pragma once

#include <unistd.h>

#include <filesystem>

namespace atsfs::cli::move {

inline constexpr std::string_view overlay_ending = ".moving.qcow2";

inline std::filesystem::path overlay_of(const std::filesystem::path& image) {
  return image.native() + std::string(overlay_ending);
}
inline bool has_an_overlay(const std::filesystem::path& image) {
  return access(overlay_of(image).c_str(), F_OK) == 0;
}

}  // namespace atsfs::cli::move
