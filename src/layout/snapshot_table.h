// The table of a file's snapshots: page 0 of its index blocks. A snapshot is a name for an epoch.
// sight.h says what follows from the table.
//
// Only the holder of the lease writes it, one copy after the other, and never through the journal.
#pragma once

#include <string>
#include <vector>

#include "layout/file.h"

namespace atsfs {

inline constexpr size_t max_snapshots = 64;
inline constexpr size_t max_past_requests = 64;
inline constexpr size_t max_snapshot_name_bytes = 63;
inline constexpr int max_clone_depth = 8;
inline constexpr Epoch last_epoch{UINT32_MAX - 1};

// Random bits that stand for one command. The snapshots of a group share them.
using RequestId = Number<struct RequestIdTag, uint64_t>;
// Random bits that stand for a snapshot's content. A copy on another volume has the same.
using SnapshotIdentity = Number<struct SnapshotIdentityTag, uint64_t>;

enum class SnapshotState : uint8_t {
  plain,
  clonable,  // other files may have it as their origin
  closing,   // it has been deleted, and stays without a name while it is some file's origin
  pending,   // with Feature::dated_sizes, and only on the disk: see SnapshotTable::decide_by()
};

struct SnapshotRow {
  Epoch epoch;
  uint64_t size = 0;
  WallTime time;
  SnapshotIdentity identity;
  RequestId request;
  uint16_t members = 0;  // how many files that request was for
  SnapshotState state = SnapshotState::plain;
  std::string name;

  bool operator==(const SnapshotRow&) const = default;
  static void fields(auto& codec, auto& self) {
    codec(self.epoch, self.size, self.time, self.identity, self.request, self.members, self.state,
          self.name);
  }
};

// What a rollback leaves: the parent of epoch `first` is `parent`, and not the one before it.
struct Branch {
  Epoch first, parent;

  bool operator==(const Branch&) const = default;
  static void fields(auto& codec, auto& self) { codec(self.first, self.parent); }
};

// A command that has taken effect, though no row says so: a rollback, which began that epoch, or
// the taking of the snapshot of that epoch, which has been deleted.
struct PastRequest {
  RequestId request;
  Epoch epoch;

  bool operator==(const PastRequest&) const = default;
  static void fields(auto& codec, auto& self) { codec(self.request, self.epoch); }
};

struct SnapshotTable {
  static constexpr Magic magic{'S', 'N', 'A', 'P'};
  static constexpr const char* title = "table of snapshots";
  static constexpr bool may_be_blank = false;

  FileId file;
  Epoch epoch;                         // the image's, when this was written
  std::vector<SnapshotRow> snapshots;  // by epoch, and all before the image's
  std::vector<Branch> branches;        // by `first`
  std::vector<PastRequest> past{};     // the latest, in the room that is left

  bool operator==(const SnapshotTable&) const = default;
  static void fields(auto& codec, auto& self) {
    codec(self.file, self.epoch, self.snapshots, self.branches);
    if (codec.rest().size() >= sizeof(uint16_t) || !self.past.empty()) codec(self.past);
  }
  bool is_valid(const Geometry& geometry) const;

  // Whoever reads a table calls this with the root page's size. A pending snapshot is a draft,
  // which counts if that is its size, and is skipped otherwise. Returns whether there was one.
  bool decide_by(uint64_t size);

  // Null if there is none. A closing snapshot has no name.
  const SnapshotRow* find(std::string_view name) const;
  const PastRequest* find_past(RequestId request) const;
  // Drops the oldest of `past` until the table fits in its page.
  void trim_past();
  bool has(SnapshotState state) const;
  bool may_have_clones() const {
    return has(SnapshotState::clonable) || has(SnapshotState::closing);
  }
  // Whether it fits in its page, with room to spare for so many rollbacks. `past` gives way.
  bool fits(size_t more_branches = 0) const;
};

// A name is 1 to 63 letters, digits and `_-.:+`, and does not begin with `-`.
Status check_snapshot_name(std::string_view name);

}  // namespace atsfs
