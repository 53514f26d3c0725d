// IMAGE@NAME: a snapshot as a read-only file. libfuse never sees a request for one.
//
// A node stands for one SnapshotId for good, so a snapshot that is made again is another inode to
// the kernel. An opening has no state but its hold, if any (snapshot_holds.h).
// So it outlasts a restart, and goes on in the next incarnation after a fence.
#pragma once

#include <map>
#include <set>

#include "fuse/kept_requests.h"
#include "image/snapshot_id.h"
#include "restart/kept_records.h"
#include "volume/volume.h"

namespace atsfs::fuse {

class Connection;
class Request;

class SnapshotNodes {
 public:
  struct Saved {
    SnapshotId snapshot;
    uint64_t lookups = 0;
  };
  struct Reader;

  explicit SnapshotNodes(KeptRecords& kept);

  bool has(uint64_t id) const { return nodes_.contains(id); }
  SnapshotId snapshot_of(uint64_t id) const { return nodes_.at(id).saved.snapshot; }
  // By id. These may have openings of which nothing was saved.
  std::map<uint64_t, SnapshotId> of_older_daemons() const;
  // The snapshot's node, or a new one that is named after `request`.
  uint64_t look_up(uint64_t request, SnapshotId snapshot);
  void forget(uint64_t id, uint64_t lookups);

  std::shared_ptr<Reader> new_reader(uint64_t id, std::shared_ptr<Volume> volume) const;
  // Its openings share this one, and so what it has loaded, until one of them is closed.
  std::shared_ptr<Reader> shared_reader(uint64_t id, std::shared_ptr<Volume> volume);
  void drop_reader(uint64_t id) { nodes_.at(id).reader.reset(); }
  void drop_readers();

  std::set<uint64_t> copiers;  // qemu-img's openings, which lock a snapshot as a guest's do

 private:
  struct Node {
    Saved saved;
    std::shared_ptr<Reader> reader;
  };

  KeptRecords& kept_;
  std::map<uint64_t, Node> nodes_;
  std::map<SnapshotId, uint64_t> by_snapshot_;
};

// These two are for a name that the directory lacks. They answer, or fail with Code::not_found.
Task<Status> look_up_snapshot(Request request, Volume& volume, FileId directory, std::string name);
Task<Status> refuse_to_unlink(Request request, Volume& volume, FileId directory, std::string name);
// Whether serve_snapshot() is to have it.
bool is_for_a_snapshot(const Connection& connection, const fuse_in_header& request);
// All on the core. See journal/backups.md.
Task<> serve_snapshot(Connection& connection, KeptRequests::Kept kept);

}  // namespace atsfs::fuse
