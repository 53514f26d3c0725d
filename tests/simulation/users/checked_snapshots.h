// Takes, removes and reads snapshots of the files that a workload has open, from any host.
//
// P11: a snapshot must hold what a read under the lease could have returned while it was being
// taken, at one instant for all its files, and must never change.
#pragma once

#include "tests/simulation/checkers/snapshot_history.h"
#include "tests/simulation/dice.h"
#include "tests/simulation/users/client.h"
#include "tests/simulation/users/snapshot_readers.h"
#include "volume/snapshots.h"

namespace atsfs::sim {

class CheckedSnapshots {
 public:
  explicit CheckedSnapshots(Referee& referee) : referee_(referee) {}

  // Each name may be used only once for a file.
  Task<Status> take(Life& life, CheckedFile& file, std::string name);
  // `targets` lead to `files`. A call that is repeated goes on with the history of the first.
  Task<Status> take_group(Life& life, std::vector<FileId> targets, std::vector<FileId> files,
                          std::string name, SnapshotCall call = {});
  Task<Status> remove(Life& life, CheckedFile& file, std::string name);
  Task<Status> remove_all(Life& life, FileId file);
  // Code::not_found if the file has no such snapshot.
  Task<Status> read(Life& life, CheckedFile& file, std::string name, uint64_t offset);
  // The snapshot's command must have succeeded. The clone's history begins with the snapshot's.
  Task<Status> clone(Client& client, FileId file, std::string name, Place place);
  // Any such snapshot of the file, or else a new one.
  Task<Status> clone_some(Client& client, FileId file, Place place, Dice& dice);
  // Whether the file's table has it. That must fit the answers so far.
  Task<Result<bool>> is_listed(Life& life, FileId file, std::string name);
  // All that has been read of the group so far is of one instant.
  void check_instant(FileId file, const std::string& name);

  struct Spot {
    CheckedFile* file;
    uint64_t offset;
  };
  // Some of those, by chance. Only a new snapshot is of more than the first file.
  Task<> use(Life& life, std::vector<Spot> spots, Dice& dice);

 private:
  struct Taken {
    Reader taker;
    std::map<uint64_t, Bytes> seen;  // by offset
    std::shared_ptr<SnapshotHistory> command;
    std::vector<FileId> group;
  };

  Task<Status> remove(Life& life, FileId file, std::string name);
  // Counts the answer, and returns it.
  Status judge(Life& life, const CheckedFile& file, const std::string& what, Status status);

  Status judge_command(Life& life, const std::string& what, Status status);
  // A snapshot can be read just while it would be listed.
  Task<> check_presence(Life& life, FileId file, std::string name, Interval read, bool was_found);
  Task<Status> compare_with_its_snapshot(Life& life, FileId clone, std::map<uint64_t, Bytes> seen);
  Task<> look_at(Life& life, Spot spot, std::string name);

  Referee& referee_;
  uint64_t names_ = 0;
  std::map<FileId, std::map<std::string, Taken>> taken_;
  SnapshotReaders readers_;
  size_t comparisons_ = 0;
};

}  // namespace atsfs::sim
