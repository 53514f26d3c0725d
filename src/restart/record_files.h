// Small texts by name, each in a file of one directory. A kill at any moment leaves the old text or
// the new. Nothing is synced, since they need only outlast a process.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/result.h"

namespace atsfs {

class RecordFiles {
 public:
  explicit RecordFiles(std::filesystem::path directory) : directory_(std::move(directory)) {}

  std::vector<std::string> names() const;
  std::string load(const std::string& name) const;  // empty if it cannot be read
  // A failure erases it, as no record is safer than an old one.
  Status save(const std::string& name, std::string_view text) const;
  void erase(const std::string& name) const;

 private:
  std::filesystem::path directory_;
};

}  // namespace atsfs
