// Takes and removes snapshots from any host, and rolls back to them. Each call finds the host that
// holds the files, and has the work done there: by a SnapshotWorker here, or through SnapshotMail.
// Whenever that host changes, it asks again. No repetition has a second effect, or one on
// another snapshot of that name: journal/commands-once.md has the table.
//
// None of this counts as a change of the file, but for a rollback. So saved guests still resume.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/task.h"
#include "image/snapshot_id.h"

namespace atsfs {

class ByteLocks;
struct CloneOrder;
class Directories;
class Images;
struct ImageContext;
class Locks;
class SnapshotReader;

// What IMAGE@NAME meant as a command began. Every attempt of that command is given the same.
struct Aim {
  SnapshotId snapshot;
  std::string name;
  // The rest is for a rollback.
  uint64_t size = 0, images_size = 0;
  Epoch images_epoch{};
  uint64_t write_count = 0;
};

struct SnapshotCall {
  std::optional<SnapshotIdentity> identity;  // for the copy of another volume's snapshot
  std::optional<WallTime> taken{};           // likewise
  // A call whose answer was lost is made again with the same `request`, and `is_repeated`.
  RequestId request;  // 0 draws one
  bool is_repeated = false;
  // This host's table of a file's locks. A deletion and a rollback respect those through it.
  std::function<std::shared_ptr<ByteLocks>(FileId)> lock_tables{};
  // From before the first attempt: count_past_requests() for a create, count_shrinks() for a
  // resize.
  std::optional<uint32_t> count_before{};
  // In its place, if the volume lacked Feature::dated_sizes then: sum_of_epochs().
  std::optional<uint64_t> epochs_before{};
};

// A create that fails leaves nothing, unless its host was fenced or its message says one of these.
inline constexpr std::string_view snapshot_may_be_left = "The snapshot may exist on some files";
inline constexpr std::string_view snapshot_may_yet_come = "The holder may yet take the snapshot";

// A target is a file, or a directory, which stands for every file below it.
class Snapshots {
 public:
  static constexpr size_t max_targets = 32;

  Snapshots(ImageContext& context, Images& images, Directories& directories, Locks& locks);
  ~Snapshots();
  void start();
  ImageContext& context() const;
  // All who read one snapshot at a time share its leaves. It must not outlive the Volume.
  std::shared_ptr<SnapshotReader> reader_of(SnapshotId snapshot);

  // One instant of all the files (P11), or none. Code::busy if two hosts hold some of them.
  Task<Status> create(std::vector<FileId> targets, std::string name, SnapshotCall call = {});
  Task<Result<uint32_t>> count_past_requests(std::vector<FileId> targets);
  // Each snapshot of one of the files changes it for good.
  Task<Result<uint64_t>> sum_of_epochs(std::vector<FileId> targets);
  // The snapshot of that name of every file that has one; with no name, all their snapshots.
  Task<Result<std::vector<Aim>>> aim_at_all(std::vector<FileId> targets,
                                            std::optional<std::string> name);
  Task<Result<Aim>> aim_at(FileId file, std::string name);
  // Code::busy while a guest on any host reads from it.
  Task<Status> remove(Aim aim, SnapshotCall call);
  // Those that have gone already are no failure.
  Task<Status> remove_all(std::vector<Aim> aims, SnapshotCall call = {});
  // Code::busy while the file is in use on any host. It voids every ticket and old handle.
  Task<Status> roll_back(Aim aim, SnapshotCall call);
  // These aim for themselves, and so must never be repeated.
  Task<Status> remove(FileId file, std::string name);
  Task<Status> roll_back(FileId file, std::string name);
  // See clones.h. The second is a step of the first.
  Task<Result<FileId>> clone(const CloneOrder& order);
  Task<Status> make_clonable(FileId file, std::string name);
  // Returns once the flattening will go on by itself. See flattening.h.
  Task<Status> flatten(FileId file);
  // This goes the same way to the file's holder. It refuses to shrink, and leaves tickets good.
  Task<Status> resize(FileId file, uint64_t size, SnapshotCall call = {});
  Task<Result<uint32_t>> count_shrinks(FileId file);

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace atsfs
