// The right to do one piece of work, among the processes of all hosts. It is a lock on a file that
// exists only for that, so it ends with its process, or with the takeover of its host.
#pragma once

#include <filesystem>
#include <optional>

#include "base/file_descriptor.h"
#include "base/result.h"

namespace atsfs::cli::backup {

class Claim {
 public:
  // Nothing if another has it. The directory is made if it is missing, but none above that.
  static Result<std::optional<Claim>> try_to_take(const std::filesystem::path& path);
  static Result<Claim> wait_for(const std::filesystem::path& path);

  Claim(Claim&&) = default;
  ~Claim();

 private:
  Claim(std::filesystem::path path, FileDescriptor file)
      : path_(std::move(path)), file_(std::move(file)) {}

  std::filesystem::path path_;
  FileDescriptor file_;
};

// A lock that any number can have, and that others can see without taking it.
Result<FileDescriptor> show_presence(const std::filesystem::path& path);
bool is_present(const std::filesystem::path& path);

}  // namespace atsfs::cli::backup
