// The files of a mounted volume as backups see them, from one read of its file table.
#pragma once

#include <sys/stat.h>

#include <map>

#include "cli/backup/record.h"
#include "cli/listed_snapshots.h"
#include "cli/target.h"
#include "machine/mount_table.h"

namespace atsfs::cli::backup {

// A smaller file is copied whole, and gets no snapshot, which would keep it from being replaced.
inline constexpr uint64_t least_image_bytes = MiB;
// A file that is not whole yet has such a name.
inline constexpr std::string_view unfinished_prefix = ".atsfs-";

struct SourceVolume {
  static Result<std::shared_ptr<const SourceVolume>> holding(const fs::path& path);

  // The host that is writing that file now, or "".
  Result<std::string> holder_of(FileId file) const;
  // That attribute of each, or "" if it has none or cannot be read. Neighbours share a command.
  Result<std::vector<std::string>> xattr_of_each(const std::vector<FileId>& files,
                                                 const std::string& name) const;
  fs::path path_of(const std::string& place) const { return mountpoint.native() + place; }
  std::string place_of(const fs::path& path) const;

  fs::path mountpoint;
  std::string id, host;  // the second is this one's name there
  Target target;
};

struct SourceFile {
  std::shared_ptr<const SourceVolume> volume;
  FileId id;
  std::string place;  // like /acme/web.raw
  std::string holder;
  CloneOrigin origin;
  bool is_protected = false;

  fs::path path() const { return volume->path_of(place); }
  // Code::stale if it no longer has that name.
  Result<FileDescriptor> open() const;
  Result<std::vector<ListedSnapshot>> snapshots() const;
};

// What a destination calls the open `file`. An image keeps it through renames and moves. A small
// file goes by its place, since programs replace such files to change them.
Result<std::string> disk_identity(const SourceVolume& volume, const std::string& place, int file);
inline bool is_of_a_small_file(std::string_view disk) { return disk.contains("-at-"); }
// From now on it is that disk, even if it shrinks, or is the copy that has taken that one's place.
Status keep_disk_identity(const SourceVolume& volume, int file, const std::string& disk);

// A snapshot that other images begin as.
struct Origin {
  SourceFile image;
  ListedSnapshot snapshot;

  OriginFacts facts() const { return {snapshot.id.identity.value, image.place}; }
};

struct Survey {
  static Result<std::shared_ptr<const Survey>> of(std::shared_ptr<const SourceVolume> volume);

  const SourceFile* find(FileId id) const;
  // Nothing if it is no clone, or its origin has been deleted.
  Result<std::optional<Origin>> origin_of(const SourceFile& file) const;
  // At or below that place, where "" is the root.
  std::vector<const SourceFile*> within(const std::string& place) const;

  std::map<std::string, SourceFile> files;  // by place; none of atsfs's own
  std::map<FileId, std::string> places;     // of those, and of directories
  std::vector<std::string> unreadable;      // damaged files, which may be anywhere
  std::vector<std::string> unfinished;      // places with the unfinished_prefix
  std::vector<std::string> directories;
};

bool is_within(std::string_view place, std::string_view directory);

inline int64_t time_of_change(const struct stat& status) {
  return status.st_mtim.tv_sec * (1s / 1ns) + status.st_mtim.tv_nsec;
}

// Nothing if it has none.
Result<std::optional<std::string>> read_xattr(int file, const std::string& name);
Status write_xattr(int file, const std::string& name, const std::string& value);
Result<FileFacts> facts_of(const SourceVolume& volume, const std::string& place, int file);
// All but its path and its directories.
Status apply_facts(const fs::path& path, const FileFacts& facts);
// Removes a file that is not whole, with its snapshots, if it is there.
Status discard(const fs::path& draft);
// Makes those above `path` that are missing.
Status make_directories_for(const fs::path& path, const FileFacts& facts);

}  // namespace atsfs::cli::backup
