// Asks this host's daemon to change snapshots, or a size. Each call goes on through its restarts
// and fences.
#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "layout/snapshot_table.h"
#include "machine/control.h"

namespace atsfs::cli {

struct SnapshotPath {
  std::filesystem::path image;
  std::string name;
};

Result<Json> call_through_fences(const std::filesystem::path& path, Json request);
// For a command that must not act on a later bearer of a name. See daemon/aims.h.
Result<Json> call_with_an_aim(const std::filesystem::path& path, Json request);

// IMAGE@NAME, cut at the last @.
Result<SnapshotPath> parse_snapshot_path(const std::string& text);
// A real file with the name IMAGE@NAME would be read in place of that snapshot.
Status check_hides_no_snapshot(const std::filesystem::path& new_file);

bool are_under_one_mount(const std::filesystem::path& one, const std::filesystem::path& other);

// Like file_at(), but it refuses IMAGE@NAME, whose number is no file's.
Result<uint64_t> image_at(const std::filesystem::path& path);

// One instant of them all. A directory stands for every file below it.
Status create_snapshots(const std::vector<std::filesystem::path>& targets, const std::string& name,
                        std::optional<SnapshotIdentity> identity = std::nullopt);
// Of a file that has no name yet, on the volume of `directory`.
Status create_snapshot_of(int file, const std::filesystem::path& directory, const std::string& name,
                          SnapshotIdentity identity, WallTime taken);
Status delete_snapshot(const SnapshotPath& snapshot);
// Of a file, or of every file below a directory; with no name, all. Returns how many.
Result<uint64_t> delete_snapshots(const std::filesystem::path& target,
                                  const std::optional<std::string>& name);
Status roll_back_to(const SnapshotPath& snapshot);
Status resize_image(const std::filesystem::path& image, uint64_t size);

}  // namespace atsfs::cli
