// How a command keeps guests off a file that it copies, replaces or writes: by QEMU's own locks.
#pragma once

#include <fcntl.h>

#include <filesystem>

#include "base/file_descriptor.h"
#include "base/result.h"

namespace atsfs::cli {

// The kernel tells atsfs of a close only later, so locks that are left to that outlive the command.
struct LockedFile : FileDescriptor {
  using FileDescriptor::FileDescriptor;
  LockedFile() = default;
  LockedFile(LockedFile&&) = default;
  LockedFile& operator=(LockedFile&& other) noexcept {
    std::swap<FileDescriptor>(*this, other);
    return *this;
  }
  ~LockedFile();
};

Error being_written(const std::string& path);

// Takes the lock that QEMU takes on a backing file. On atsfs it keeps other hosts from writing.
Status keep_writers_out(int file, const std::string& path);
// Its guest would go on, and lose all that it wrote to a file that no longer has a name. On atsfs
// none can start while the result is open.
Result<LockedFile> hold_for_replacement(const std::filesystem::path& path);
// Locks it as a guest would. It fails while anybody writes the file, has locked it, or has it as a
// backing file. On atsfs none can start. Elsewhere the result is open only for reading, so that
// is_open_for_writing() can still find another.
Result<LockedFile> hold_alone(const std::filesystem::path& path);
// Waits for every other `atsfs resize` of that image, and for a `receive` that is changing it, on
// any host.
Result<LockedFile> hold_for_resizing(const std::filesystem::path& path);

// By any other program, with flock or fcntl. QEMU's own bytes do not count.
Status check_is_unlocked(int file, const std::string& path);
Status check_still_named(int file, const std::filesystem::path& path);

}  // namespace atsfs::cli
