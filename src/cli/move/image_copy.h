// Brings the copy of an image on another volume up to date, snapshot by snapshot.
#pragma once

#include <mutex>

#include "cli/backup/crew.h"
#include "cli/backup/survey.h"
#include "cli/move/overlay.h"

namespace atsfs::cli::move {

namespace fs = std::filesystem;
using Snapshots = std::vector<ListedSnapshot>;

// A move's own snapshots have such names. Each shows what both files held at one moment.
inline constexpr std::string_view checkpoint_prefix = "moving-";

// Where on the new volume a clone can find its origin. Any thread may call it.
class Templates {
 public:
  static Result<std::shared_ptr<Templates>> on(const backup::SourceVolume& volume);

  void add(const fs::path& image, SnapshotIdentity identity);
  std::optional<fs::path> find(SnapshotIdentity identity) const;

 private:
  mutable std::mutex mutex_;
  std::multimap<SnapshotIdentity, fs::path> images_;
};

struct CopyContext {
  const backup::Survey& survey;  // of the old volume
  Templates& templates;
  backup::Meter& meter;
};

// `draft` may be missing, or left by any earlier attempt. Whatever else it holds is lost.
Status copy_snapshots(const backup::SourceFile& source, const fs::path& draft,
                      const CopyContext& context);
// A guest that writes to an overlay has left the source behind, so a snapshot of that since the
// last checkpoint is not what it seems, and is not copied.
// Takes a checkpoint first, so that the draft gets all that has been written.
Status copy_up_to_now(const backup::SourceFile& source, const fs::path& draft,
                      const CopyContext& context);

// Of the newest checkpoint that both have.
struct Divergence {
  bool has_source_changed = true, has_copy_changed = true;
  std::string missing;  // a snapshot of the source that the copy lacks, other than a backup's
};
Result<Divergence> compare(const fs::path& source, const fs::path& copy);
Status delete_checkpoints(const fs::path& image);

}  // namespace atsfs::cli::move
