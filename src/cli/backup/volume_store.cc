#include <unistd.h>

#include "cli/backup/store.h"
#include "cli/snapshot_calls.h"

namespace atsfs::cli::backup {
namespace {

using Snapshots = std::vector<ListedSnapshot>;

class VolumeStore : public Store {
 public:
  explicit VolumeStore(fs::path directory) : directory_(std::move(directory)) {}

  Result<std::set<uint64_t>> contents(const std::string& disk) override {
    ASSIGN(const Snapshots snapshots, snapshots_of(disk));
    std::set<uint64_t> identities;
    for (const ListedSnapshot& snapshot : snapshots) identities.insert(snapshot.id.identity.value);
    return identities;
  }

  Status add(const DiskRecord& record, Stream& stream) override {
    const fs::path image = image_of(record.disk);
    TRY(make_parent(image));
    if (stream.header.is_of_a_clone)
      return receive_into(image, stream, {"--origin", image_of(record.origin.disk())});
    ASSIGN(const Snapshots snapshots, snapshots_of(record.disk));
    if (snapshots.empty()) return receive_into(image, stream);
    ASSIGN(const ListedSnapshot present, snapshot_that_it_equals(snapshots));
    if (!stream.header.has_base()) return receive_into(image, stream, {"--force"});
    ASSIGN(const ListedSnapshot base, find(record.disk, stream.header.base_identity.value));
    if (base.id != present.id) TRY(roll_back_to({image, base.name}));
    return receive_into(image, stream);
  }

  Result<Stream> read(const DiskRecord& record, uint64_t identity, bool from_origin) override {
    ASSIGN(const ListedSnapshot snapshot, find(record.disk, identity));
    if (!from_origin) return stream_of_snapshot(snapshot, std::nullopt);
    ASSIGN(const ListedSnapshot origin, find(record.origin.disk(), record.origin.identity));
    return stream_of_snapshot(snapshot, origin);
  }

  // The last one is what the image equals, even if no backup has it.
  Status prune(const DiskRecord& record) override {
    ASSIGN(const Snapshots snapshots, snapshots_of(record.disk));
    Status status;
    for (const ListedSnapshot& snapshot : snapshots) {
      if (!snapshot.name.starts_with(snapshot_prefix) || record.find(snapshot.id.identity.value) ||
          snapshot.id == snapshots.back().id)
        continue;
      if (const Status gone = delete_snapshot({snapshot.image, snapshot.name}); status)
        status = gone;
    }
    return status;
  }

  Status remove(const std::string& disk) override {
    ASSIGN(const Snapshots snapshots, snapshots_of(disk));
    if (!snapshots.empty()) TRY(delete_snapshots(image_of(disk), std::nullopt));
    if (unlink(image_of(disk).c_str()) == 0 || errno == ENOENT) return ok();
    return fail_with_errno(Code::io, "cannot remove {}", image_of(disk).string());
  }

 private:
  fs::path image_of(const std::string& disk) const { return spread(directory_, disk, ".raw"); }

  Result<Snapshots> snapshots_of(const std::string& disk) const {
    if (access(image_of(disk).c_str(), F_OK) != 0 && errno == ENOENT) return Snapshots();
    return list_snapshots(image_of(disk));
  }

  Result<ListedSnapshot> find(const std::string& disk, uint64_t identity) const {
    ASSIGN(const Snapshots snapshots, snapshots_of(disk));
    for (const ListedSnapshot& snapshot : snapshots) {
      if (snapshot.id.identity.value == identity) return snapshot;
    }
    return fail(Code::not_found, "a snapshot is missing from {}", image_of(disk).string());
  }

  // Otherwise somebody has written to it, and that would be lost.
  static Result<ListedSnapshot> snapshot_that_it_equals(const Snapshots& snapshots) {
    for (auto snapshot = snapshots.rbegin(); snapshot != snapshots.rend(); ++snapshot) {
      ASSIGN(const bool has_changed, has_image_changed_since(*snapshot));
      if (!has_changed) return *snapshot;
    }
    return fail(Code::exists,
                "somebody has written to the copy {0}. `atsfs snapshot create {0}@NAME` keeps "
                "that, and lets backups go on",
                snapshots.back().image);
  }

  const fs::path directory_;
};

}  // namespace

std::unique_ptr<Store> make_volume_store(const fs::path& directory) {
  return std::make_unique<VolumeStore>(directory);
}

}  // namespace atsfs::cli::backup
