// LastingMemory as a file in the run directory, which should be in RAM. Only its owner can read it.
//
// A run directory can be restored from a backup or a snapshot, and its records would then speak for
// guests that have moved on. So the file's first page counts the directory's changes, and so does a
// *witness*, which is in no file. The file counts first, so after a kill it is level with the
// witness or one ahead. Any other file is wiped.
//
// The keeper holds the witness. A *spare* follows it, for a daemon that finds no keeper. With
// neither, the file is wiped too: an old one would hide a LUN that had gone back with it.
#pragma once

#include <filesystem>
#include <memory>

#include "base/file_descriptor.h"
#include "base/result.h"
#include "device/lasting_memory.h"

namespace atsfs {

class MappedMemory final : public LastingMemory {
 public:
  struct Witnesses {
    std::shared_ptr<uint64_t> kept, spare;
  };

  // The caller holds the HostLock of the file's directory.
  static Result<std::unique_ptr<MappedMemory>> open(const std::filesystem::path& path,
                                                    Witnesses witnesses);
  ~MappedMemory() override;

  std::span<uint8_t> bytes() override { return mapping_.subspan(header_bytes); }
  void note_change() override;
  bool was_an_older_copy() const { return was_an_older_copy_; }

 private:
  static constexpr uint64_t header_bytes = 4096;

  MappedMemory(FileDescriptor file, std::span<uint8_t> mapping, Witnesses witnesses)
      : file_(std::move(file)), mapping_(mapping), witnesses_(std::move(witnesses)) {}
  uint64_t& changes() const { return *reinterpret_cast<uint64_t*>(mapping_.data()); }
  void tell_witnesses(uint64_t count);
  void wipe_unless_latest(const std::filesystem::path& path);

  FileDescriptor file_;
  std::span<uint8_t> mapping_;
  Witnesses witnesses_;
  bool was_an_older_copy_ = false;
};

}  // namespace atsfs
