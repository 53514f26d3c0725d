// Finds an image's clones. That reads the whole file table.
#pragma once

#include <filesystem>
#include <vector>

#include "layout/file.h"

namespace atsfs::cli {

struct ListedClone {
  Epoch epoch;  // of its origin
  FileIndex index;
  std::string path;  // on this host; empty if it has been deleted, and stays for its own clones
};

// Those of all its snapshots, deleted ones too, by path.
Result<std::vector<ListedClone>> list_clones(const std::filesystem::path& image);

}  // namespace atsfs::cli
