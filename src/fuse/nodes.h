// The kernel's inodes for regular files, and whether the size that it has for each is true.
//
// The kernel places an append, and undoes a failed asynchronous write, by the size that it
// remembers. It does not say so, and we can only raise that size. A node is *current* until its
// file's size changes in any way but through that node. Then it is *old*, and the next lookup makes
// a new node, and with it a new inode in the kernel. See journal/appends.md.
//
// So one file can have several inodes here: old ones, a current one, and the root of each export.
// Each has a size and a lock of its own, and the kernel orders nothing between them. We do.
//
// A size that is too great does other harm. The kernel takes an asynchronous write below it for an
// overwrite, and neither waits for that nor follows it with its size. If a stat brings the size
// down meanwhile, it stays short of the write: reads there find nothing, and the next undoing cuts
// it off. So a node *may lag* once its file has shrunk, or it has been given a false size.
//
// Invariants:
// - The kernel's size for a current node is the one that we saw last, and for an old node it lies
//   among those that we have seen since it was current. The one exception is marked as false, and
//   is taken back when somebody can use the node again (size_refresher.h).
// - While a change through one node may move the end, no other node of that file is current.
// - A node that has become current is compared with the file before its next change.
// - Whatever is judged by the true end is judged by the end that all admitted changes will leave.
// - No write is answered while the kernel's size for its node could stay short of it.
// - A truncate that could be the kernel's own, to a size that may be wrong, cuts nothing.
#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <unordered_map>

#include "fuse/shared_openings.h"
#include "image/handle.h"
#include "restart/kept_records.h"

namespace atsfs::fuse {

// A size that the file had at some time since `asked_at`.
struct SeenSize {
  uint64_t bytes;
  Instant asked_at;
  std::optional<WriteMark> under_lease;  // then it is the present size
};

// A write, or with no bytes a truncate.
struct Change {
  uint64_t offset;
  uint64_t digest = 0;  // of its bytes
  uint32_t thread = 0;  // if no other may repeat it

  auto operator<=>(const Change&) const = default;
};

struct Node {
  struct Saved {
    FileId file;
    uint64_t lookups = 0;
    uint64_t size = 0;                    // the last that was seen
    uint64_t least = 0, most = 0;         // that the kernel may have
    std::optional<WriteMark> checked_in;  // while the file has this mark, no peer has changed it
    std::optional<uint64_t> lags_from;    // if it may lag: the least size at which it could stay
    bool has_a_false_size = false;        // or may have
    bool has_failed_a_write = false;      // while it may lag
    bool is_current = false;
    bool was_cached = false;  // some time: the next daemon must sweep it
  } saved;
  Instant known_at{};
  uint64_t told = 0;  // the last size that the kernel was given
  // No notice is needed up to this size. An answer never raises it: the kernel drops one that a
  // write, a notice or another answer has overtaken.
  uint64_t heard = 0;
  // These four are for changes.h.
  std::set<uint64_t> unjudged;             // requests to write
  std::map<Change, uint64_t> interrupted;  // each with the file's size at the time
  std::optional<uint64_t> next_piece;      // where the write that was last refused would go on
  std::optional<Instant> put_off_since;    // since when a crowd has kept writes from being judged
  std::weak_ptr<std::filesystem::path> asker;  // of a child that makes the kernel ask for the size
  uint64_t lags_begun = 0;
  uint64_t lowered_from = 0;  // an undoing to so much may have been on its way at a lowering
  std::shared_ptr<SizeBounds> bounds = std::make_shared<SizeBounds>();  // for the workers too

  bool is_current() const { return saved.is_current; }
  bool may_lag() const { return saved.lags_from.has_value(); }
  bool has_shrunk() const { return saved.size < saved.most; }
};

// Each change is kept for the next daemon. A directory's node id is its inode number.
class Nodes {
 public:
  // Lasts as long as a change that may move the end.
  using Move = std::shared_ptr<void>;

  explicit Nodes(KeptRecords& kept);

  FileId file_of(uint64_t id) const;
  const Node* find(uint64_t id) const;
  Node& at(uint64_t id) { return nodes_.at(id); }

  // A file export's root. It is old to begin with, and stays until it is forgotten once.
  static uint64_t root_of(ConnectionNumber connection);
  void add_root(ConnectionNumber connection, FileId file);

  // On the mount: a current node of the file, or a new one that is named after `request`.
  uint64_t look_up(uint64_t request, FileId file, const SeenSize& seen);
  void note_lookup(uint64_t id);
  void forget(uint64_t id, uint64_t lookups);

  // Before every change. Returns the size to go by.
  uint64_t check(uint64_t id, const SeenSize& seen);
  // Likewise, before the kernel hears of a size.
  uint64_t tell(uint64_t id, const SeenSize& seen);
  // The kernel has `size`, and has sent all that it placed by an earlier one. This does nothing
  // while such a write has yet to be judged.
  void renew(uint64_t id, uint64_t size);

  // The kernel has no more than the true size. The node stays old.
  void note_lowered(uint64_t id);
  // The kernel is sure to have the true size, and has sent all that it placed by a greater one.
  void end_lag(uint64_t id);
  // The kernel has at least `size`, and will take no answer that is older.
  void note_sure(uint64_t id, uint64_t size);
  // Before the kernel hears of it, and may undo it by a truncate.
  void note_failed_write(uint64_t id);
  void set_false_size(uint64_t id, bool may_have_one);

  // Before the kernel's size is raised to what this returns: the most that it may have, but not
  // `offset`.
  uint64_t pass(uint64_t id, uint64_t offset);

  // The kernel may lower its size to `end`, where a read into its cache has ended.
  void note_short_page(uint64_t id, uint64_t end, const std::optional<SeenSize>& leased);
  void note_cached(uint64_t id);

  [[nodiscard]] Move begin_move(uint64_t id);
  // After a change through `id`, whatever its outcome.
  void note_change(uint64_t id, const Handle& handle, Instant now);

 private:
  std::vector<uint64_t> current_of(FileId file) const;
  void set_size(uint64_t id, uint64_t size);
  void outdate(uint64_t id);
  static void begin_lag(Node& node);
  void save(uint64_t id);

  KeptRecords& kept_;
  std::unordered_map<uint64_t, Node> nodes_;
  std::set<std::pair<FileId, uint64_t>> current_;
  std::multiset<FileId> moving_;  // once for each Move
};

}  // namespace atsfs::fuse
