// The snapshot from which a clone takes every page that it has no version of. All of a host's
// clones of one snapshot share one of these.
//
// Nothing that a clonable or closing snapshot reads from ever changes, and it stays for as long as
// a lease record names it. So this takes no lease, and no read is checked afterwards. A reader with
// no lease of the clone finds out from the clone's record that the origin may have gone.
//
// An append can land beyond a snapshot's size. Here there are only zeros from that size on.
#pragma once

#include "map/journalled_map.h"

namespace atsfs {

class Origin : public std::enable_shared_from_this<Origin> {
 public:
  // No I/O.
  static std::shared_ptr<Origin> shared(ImageContext& context, CloneOrigin id);
  Origin(ImageContext& context, CloneOrigin id);
  Origin(const Origin&) = delete;
  ~Origin();

  // Loads its root and its index, and those of its own origins.
  Task<Status> open(Lane lane = Lane::metadata, int depth = 1);
  bool is_open() const { return is_open_.load(std::memory_order_acquire); }
  // Opens it if need be.
  Task<Status> load(LogicalBlock logical, Lane lane);
  bool is_loaded(LogicalBlock logical) const;
  // As those of JournalledMap. They skip nothing until it is open.
  LogicalBlock skip_holes(LogicalBlock first) const;
  LogicalBlock next_leaf_after(LogicalBlock logical) const;

  // From any thread. They say so if a page has to be loaded.
  Location locate(ThreadId thread, LogicalBlock logical, PageRun pages);
  std::optional<std::vector<PageSource>> sources(ThreadId thread, LogicalBlock logical,
                                                 PageRun pages);

  // These need it open, and the last needs that MiB loaded.
  uint64_t size() const { return size_; }
  JournalledMap& map() { return *map_; }
  uint32_t most_blocks() const;  // that it shows
  bool shows_a_block(LogicalBlock logical);

 private:
  Task<Status> read_root_and_index(Lane lane);
  LogicalBlock within_reach(LogicalBlock logical) const;

  ImageContext& context_;
  const CloneOrigin id_;
  const CachedOrigin in_cache_;
  Semaphore opening_;
  // These do not change once it is open.
  std::unique_ptr<JournalledMap> map_;
  Sight sight_;
  uint64_t size_ = 0;
  LogicalBlock end_;  // it shows nothing from here on
  std::atomic<bool> is_open_ = false;
};

// Puts the origin into the file's lease record, which keeps it alive. For the writer.
Task<Status> record_origin(HostSession& session, FileId file, CloneOrigin origin);

}  // namespace atsfs
