// What the daemon knows of an image's snapshots. Every call goes on through its restarts.
#pragma once

#include <string>
#include <vector>

#include "image/changed_extents.h"
#include "image/snapshot_id.h"

namespace atsfs::cli {

struct ListedSnapshot {
  std::string image, name;
  SnapshotId id;
  uint64_t size = 0;
  WallTime time;
  uint64_t freed_by_deleting = 0;  // once it has no clones
  bool has_been_cloned = false;

  std::string path() const { return image + "@" + name; }
};

// The oldest first. Only `with_space` says what deleting each would free, which takes longer.
Result<std::vector<ListedSnapshot>> list_snapshots(const std::string& image,
                                                   bool with_space = false);
Result<ListedSnapshot> find_snapshot(const std::string& image, const std::string& name);
// `text` is IMAGE@NAME.
Result<ListedSnapshot> find_snapshot(const std::string& text);
// Another snapshot of the same image, as IMAGE@NAME, @NAME or NAME. One of another image on that
// volume is found too, and list_changes() refuses it unless it is the origin.
Result<ListedSnapshot> find_base_of(const ListedSnapshot& snapshot, const std::string& text);

// These two are as in image/snapshot_reader.h.
Result<std::vector<ChangedExtent>> list_changes(const ListedSnapshot& snapshot,
                                                const std::optional<ListedSnapshot>& base);
Result<bool> has_image_changed_since(const ListedSnapshot& snapshot);

}  // namespace atsfs::cli
