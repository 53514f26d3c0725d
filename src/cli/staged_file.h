// A file that gets its name only when it is whole and durable.
//
// Until then it has no name at all, so a copy that is killed leaves nothing. Where the filesystem
// or the kernel lacks O_TMPFILE, it has a hidden name beside the final one.
#pragma once

#include <fcntl.h>
#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <memory>

#include "base/file_descriptor.h"
#include "base/result.h"

namespace atsfs::cli {

// One that we may write to but not read cannot be synced, which is no failure of the copy.
bool sync_directory(const std::filesystem::path& path);

class StagedFile {
 public:
  static Result<std::unique_ptr<StagedFile>> create(const std::filesystem::path& path, mode_t mode,
                                                    int access = O_WRONLY);
  StagedFile(const StagedFile&) = delete;
  ~StagedFile();

  int descriptor() const { return descriptor_.number(); }
  // `last_look` comes after the sync, which may be long, and just before the name is taken.
  Status commit(bool replace, const std::function<Status()>& last_look);
  // Whether the filesystem can give a file a second name, or else exchange two names.
  bool can_keep_what_it_replaces() const;
  // From `last_look`: the file that is replaced gets this name, which the caller then owns.
  void keep_replaced_as(const std::filesystem::path& spare);

 private:
  explicit StagedFile(const std::filesystem::path& path);
  bool link_as(const std::filesystem::path& name) const;
  bool take_name(bool replace);

  std::filesystem::path path_, hidden_path_;
  std::filesystem::path exchange_through_;  // if the file that is replaced could not be linked
  FileDescriptor descriptor_;
  bool has_hidden_name_ = false;
};

}  // namespace atsfs::cli
