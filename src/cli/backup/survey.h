// The files of a mounted volume as backups see them, from one read of its file table.
#pragma once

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

  fs::path path() const { return volume->path_of(place); }
  // Code::stale if it no longer has that name.
  Result<FileDescriptor> open() const;
  Result<std::vector<ListedSnapshot>> snapshots() const;
};

// What a destination calls the open `file`. An image keeps it through renames and moves. A small
// file goes by its place, since programs replace such files to change them.
Result<std::string> disk_identity(const SourceVolume& volume, const std::string& place, int file);
// For an image that takes another's place, and so goes on with its backups.
Status inherit_disk_identity(const SourceVolume& volume, int file, const std::string& disk);

struct Survey {
  static Result<std::shared_ptr<const Survey>> of(std::shared_ptr<const SourceVolume> volume);

  const SourceFile* find(FileId id) const;
  // At or below that place, where "" is the root.
  std::vector<const SourceFile*> within(const std::string& place) const;

  std::map<std::string, SourceFile> files;  // by place; none of atsfs's own
  std::map<FileId, std::string> places;     // of those, and of directories
  std::vector<std::string> unreadable;      // damaged files, which may be anywhere
};

bool is_within(std::string_view place, std::string_view directory);

// Nothing if it has none.
Result<std::optional<std::string>> read_xattr(int file, const std::string& name);
Status write_xattr(int file, const std::string& name, const std::string& value);
Result<FileFacts> facts_of(const SourceVolume& volume, const std::string& place, int file);
// All but its path and its directories.
Status apply_facts(const fs::path& path, const FileFacts& facts);
// Makes those above `path` that are missing.
Status make_directories_for(const fs::path& path, const FileFacts& facts);

}  // namespace atsfs::cli::backup
