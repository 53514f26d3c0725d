// All programs on a machine share the kernel's paths, and so share their registrations. Only the
// holder of a path's lock may register on it or write through it.
//
// Invariant: the lock is held for as long as the kernel has any command of its holder. Each
// command keeps the PathLock alive, and a process that is killed keeps its files open until its
// last thread has come back from SG_IO, which no signal cuts short.
//
// A ring's command outlives its process, and keeps only one file open: the disk's bsg node. So that
// is locked too, and every Path under one PathLock sends through the same opening of it.
//
// The lock is that of an address and a LUN, since the kernel may give the address to another LUN
// while its last user still waits for a path. Older programs lock the address alone, so we share
// that lock. They know only the marks in its file, so we heed those, and keep ours there too.
#pragma once

#include <atomic>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "device/kernel/kernel_disk.h"

namespace atsfs {

class PathLock {
 public:
  explicit PathLock(const KernelDisk& disk,
                    const std::filesystem::path& directory = "/run/atsfs/paths");

  Result<bool> try_to_take();  // true if it is ours, now or already
  // The same for the second lock. `bsg` becomes a descriptor that holds it.
  Result<bool> try_to_take_node(FileDescriptor& bsg);

  // A change may be running that no login will end: the target has failed it, or its sender died
  // before it could see how it ended. The lock's file remembers that for the next holder. Any
  // thread may call these.
  void note_change_sent();
  void note_change_back();
  void note_reset_owed();
  void note_reset_done();
  bool is_reset_owed() const;

 private:
  struct Marks {
    std::atomic<uint32_t> changes_in_kernel, is_reset_owed;
  };

  Result<Marks*> map_marks(const FileDescriptor& file, const std::filesystem::path& name);
  Status inherit_marks();

  std::filesystem::path address_file_, file_;  // the same, if the LUN has no name
  FileDescriptor address_, descriptor_, node_;
  Marks unshared_{};
  std::vector<std::shared_ptr<void>> mappings_;
  // In the files, once the lock is ours. Ours decide, since another LUN may share the address's.
  std::atomic<Marks*> marks_ = &unshared_, address_marks_ = &unshared_;
};

}  // namespace atsfs
