// What a destination knows about the backups of one disk. docs/backups.md has the layout.
//
// A backup is written into the record before its data is sent, and counts once that is there. It
// leaves the record before its data is removed.
#pragma once

#include <string>
#include <vector>

#include "cli/backup/documents.h"

namespace atsfs::cli::backup {

// Every snapshot that backups take or keep has a name that begins so.
inline constexpr std::string_view snapshot_prefix = "backup-";

struct Owner {
  uint32_t user = 0, group = 0, mode = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Owner, user, group, mode)

// What a restore gives a file besides its content.
struct FileFacts {
  std::string path, place;  // the second is within its volume
  uint64_t size = 0;
  int64_t modified = 0;
  Owner owner;
  std::vector<Owner> directories;  // those above it on its volume, the nearest first
  std::vector<std::pair<std::string, std::string>> xattrs;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(FileFacts, path, place, size, modified, owner,
                                                directories, xattrs)

struct VmFacts {
  std::string uuid, name, xml;        // all are empty for a file of no VM
  std::vector<std::string> left_out;  // its disks that are on other storage, or another VM's too
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(VmFacts, uuid, name, xml, left_out)

// The snapshot of which a disk was a clone.
struct OriginFacts {
  uint64_t identity = 0;
  std::string place;        // of its image, within the volume
  bool is_its_own = false;  // the disk is that image

  std::string disk() const { return "origin-" + in_hex(identity); }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(OriginFacts, identity, place, is_its_own)

struct Backup {
  uint64_t identity = 0;  // of the snapshot
  std::string name;       // likewise. Disks that were taken together share it, and no others
  int64_t time = 0;
  int64_t hour = 0;         // when its round began, since 1970 by the local calendar
  std::string consistency;  // "frozen", "idle" or "crash"
  std::string volume, job;
  std::string keep;  // that job's rule at the time
  FileFacts file;
  uint64_t follows = 0;  // the newest that the destination had before this one was taken
  std::vector<FileFacts> backing_files;  // each one's path is as the header above it has it
  VmFacts vm;
  std::vector<std::string> together;  // all those disks
  bool is_whole = false;              // they have all arrived
  bool is_damaged = false;            // a verification has failed
  bool is_missing = false;            // it was whole, and the destination no longer has all of it

  bool is_sound() const { return !is_damaged && !is_missing; }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Backup, identity, name, time, hour, consistency,
                                                volume, job, keep, file, follows, backing_files, vm,
                                                together, is_whole, is_damaged, is_missing)

struct DiskRecord {
  std::string disk;             // letters, digits and `-`
  std::vector<Backup> backups;  // as they arrived
  OriginFacts origin;

  const Backup* find(uint64_t identity) const {
    const auto found = std::ranges::find(backups, identity, &Backup::identity);
    return found == backups.end() ? nullptr : &*found;
  }
  uint64_t newest() const { return backups.empty() ? 0 : backups.back().identity; }
  bool is_of_an_origin() const { return disk.starts_with("origin-"); }
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(DiskRecord, disk, backups, origin)

}  // namespace atsfs::cli::backup
