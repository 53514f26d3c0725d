// Small texts by name, each in a file of one directory. A kill at any moment leaves the old text or
// the new. Nothing is synced, since they need only outlast a process.
#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "device/lasting_memory.h"

namespace atsfs {

class RecordFiles {
 public:
  // Each change is noted in `memory`, if any, which dates the whole run directory.
  RecordFiles(std::filesystem::path directory, std::shared_ptr<LastingMemory> memory)
      : directory_(std::move(directory)), memory_(std::move(memory)) {}

  std::vector<std::string> names() const;
  std::string load(const std::string& name) const;  // empty if it cannot be read
  // A failure erases it, as no record is safer than an old one.
  Status save(const std::string& name, std::string_view text) const;
  void erase(const std::string& name) const;

 private:
  std::filesystem::path directory_;
  std::shared_ptr<LastingMemory> memory_;
};

}  // namespace atsfs
