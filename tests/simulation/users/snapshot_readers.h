// Reads snapshots as a backup program does. Each life keeps one reader for a snapshot, so what that
// has loaded grows old.
#pragma once

#include "image/snapshot_reader.h"
#include "tests/simulation/cluster/life.h"

namespace atsfs::sim {

class SnapshotReaders {
 public:
  static constexpr uint64_t read_bytes = 2 * page_bytes;

  struct Found {
    Bytes bytes;
    uint64_t next_data = 0;
  };

  // Both give Code::not_found if there is no such snapshot, or no such file.
  Task<Result<Found>> read(Life& life, FileId file, std::string name, uint64_t offset);
  // Checks that the list of changes makes `name` of `base`, in the bytes that read() would read.
  Task<Status> check_changes(Life& life, FileId file, std::optional<std::string> base,
                             std::string name, uint64_t offset);

 private:
  struct Opened {
    Opened(ImageContext& context, SnapshotId its_id) : id(its_id), reader(context, its_id) {}

    SnapshotId id;
    SnapshotReader reader;
  };

  Task<Result<Opened*>> open(Life& life, FileId file, std::string name);

  std::map<std::tuple<const Life*, FileId, std::string>, Opened> opened_;
};

}  // namespace atsfs::sim
