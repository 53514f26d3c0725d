// What the stories about clones begin with.
#pragma once

#include "tests/simulation/scenarios/snapshot_stage.h"

namespace atsfs::sim {

// The image has the snapshot "base", and free blocks hold a stranger's bytes.
class CloneStage : public SnapshotStage {
 public:
  explicit CloneStage(ClusterOptions options) : SnapshotStage(poisoned(std::move(options))) {
    must(take("base"));
  }

  Task<Status> try_clone(size_t host, std::string name, std::string snapshot = "base") {
    return snapshots.clone(client(host), image_id, std::move(snapshot), in_root(std::move(name)));
  }
  // It is open on that host, with no lease yet.
  CheckedFile& clone(size_t host, const std::string& name, std::string snapshot = "base") {
    must(try_clone(host, name, std::move(snapshot)), "P11");
    return open(host, name);
  }
  // Of a new snapshot of any file, which has the clone's name.
  CheckedFile& clone_of(CheckedFile& file, size_t host, const std::string& name) {
    must(snapshots.take(life(host), file, name), "P11");
    must(snapshots.clone(client(host), file.id(), name, in_root(name)), "P11");
    return open(host, name);
  }

  const FileId image_id = image.id();

 private:
  static ClusterOptions poisoned(ClusterOptions options) {
    options.is_poisoned = true;
    return options;
  }
};

}  // namespace atsfs::sim
