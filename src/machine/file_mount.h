// A FUSE connection whose root is a file, mounted on an empty file that exists only for that.
//
// The path is a user's, and may lead through any filesystem, ours included. So only a child touches
// it, and we wait for that child for a few seconds.
#pragma once

#include <filesystem>
#include <string>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "base/runtime.h"
#include "base/task.h"

namespace atsfs {

// Absolute, and with the links resolved that lead to its directory. Never for the daemon.
std::filesystem::path place_of_file(const std::filesystem::path& path);

struct FileMount {
  // Returns its /dev/fuse. It takes the place of a dead mount of this kind, or of an empty file.
  Task<Result<FileDescriptor>> make(Runtime& runtime) const;
  // Fails its requests and removes its file, unless something else is mounted there by now.
  Task<Status> remove(Runtime& runtime) const;

  std::filesystem::path path;  // with no symbolic link in it
  std::string image;           // what `mount` shows
  std::string subtype;
  bool is_read_only = false;
};

}  // namespace atsfs
