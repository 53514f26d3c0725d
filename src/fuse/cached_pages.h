// The pages of one open file that the kernel may have cached.
//
// Reads and writes bypass its cache, but a private mapping, sendfile and splice do not, and it
// answers those from its pages without asking us. So no page stays for long: we sweep twice a
// second, and the keeper drops them too (page_expiry.h). The kernel drops them at each open, and we
// do before we answer a change or a lock, unless that is a guest's. See journal/page-cache.md.
//
// Invariant: a page is listed from before its data is read until a later drop has ended.
#pragma once

#include <atomic>
#include <list>

#include "restart/notices.h"

namespace atsfs::fuse {

class CachedPages {
 public:
  // Lasts until the read has been noted, or has failed.
  using Reading = std::shared_ptr<void>;

  explicit CachedPages(Runtime& runtime) : dropping_(runtime) {}

  [[nodiscard]] Reading begin_read(uint64_t node, ByteRange range);
  // The kernel fills what lies past the end of the file with zeros.
  void note_cached(uint64_t node, ByteRange range, bool is_past_the_end);

  bool is_empty() const { return is_empty_.load(); }  // for any thread
  bool is_dropping() const { return !dropping_.is_free(); }

  Task<> drop(Notices& notices, ByteRange range);
  // Before the kernel hears of growth, which would show those zeros.
  Task<> drop_old_end(Notices& notices, uint64_t node);
  // Drops all that has been read so far, unless a drop is under way.
  Task<> sweep(Notices& notices);

 private:
  enum class State { being_read, cached, being_swept };
  struct Pages {
    State state;
    uint64_t node;
    ByteRange range;
    bool is_past_the_end = false;
  };

  std::list<Pages> pages_;  // for each node, at most one that is `cached`
  std::atomic<bool> is_empty_ = true;
  Semaphore dropping_;  // so that one file keeps at most one sender waiting
};

}  // namespace atsfs::fuse
