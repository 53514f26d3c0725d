// The files that this host's kernel has open.
//
// After a fence an Opening keeps the dead Volume alive, and fails every request until it is
// resumed. New openings go to the new one.
#pragma once

#include <list>
#include <map>
#include <memory>

#include "base/semaphore.h"
#include "locks/file_locks.h"
#include "serve/fuse/lock_quota.h"
#include "serve/host.h"

namespace atsfs::fuse {

struct OpenFile;

// One open file description.
struct Opening {
  OpenFile& file;
  std::shared_ptr<Volume> volume;
  std::unique_ptr<Handle> handle;
  uint64_t changes = 0;  // counts those that have ended, well or not
  uint64_t published_changes = 0;
  bool is_synchronous = false;  // opened with O_SYNC or O_DSYNC, which fcntl cannot change
  bool unnamed = false;         // made by O_TMPFILE, and not linked yet
  bool flushed = false;         // a descriptor of it was closed, so its RELEASE may be on the way
  bool closing = false;
  bool closes_a_lease = false;

  Access access() const { return handle->token().access; }  // what its locks have obtained
  std::shared_ptr<FileLocks> cluster_locks() const;

  // What the kernel calls a file handle.
  OpeningId id() const { return {reinterpret_cast<uintptr_t>(this)}; }
  static Opening& from(uint64_t file_handle) {
    return *reinterpret_cast<Opening*>(file_handle);  // NOLINT(performance-no-int-to-ptr)
  }
};

// Writes that may be appends, and what came behind them, wait here to be placed. The kernel cuts a
// large call into pieces, and each is off by as much as the first.
struct WriteQueue {
  explicit WriteQueue(Runtime& runtime) : turn(runtime) {}
  bool is_in_use() const { return doubts > 0 || next_piece; }
  void note_start(uint64_t end) { growing_to = std::max(growing_to, end); }
  void note_end(uint64_t end) { growing_to = growing_to == end ? 0 : growing_to; }

  Semaphore turn;
  int doubts = 0;                      // those that wait, and were in doubt when they came
  std::optional<uint64_t> next_piece;  // where the kernel would go on from a write that we moved
  uint64_t growing_to = 0;             // the end of the furthest write that is under way
};

struct OpenFile {
  OpenFile(Host& host, FileId id, LockQuota& quota)
      : meter(host.activity().meter(id)),
        locks(host.locks(id)),
        charges(quota),
        lock_changes(host.loop()),
        changed(host.loop()),
        doubtful_writes(host.loop()) {}

  std::list<Opening> openings;
  std::shared_ptr<Activity::Meter> meter;
  std::shared_ptr<ByteLocks> locks;
  LockQuota::Charges charges;
  Semaphore lock_changes;  // held while a change of locks waits for its lease
  Signal changed;          // a lock or an opening has gone
  WriteQueue doubtful_writes;
};

class OpenFiles {
 public:
  explicit OpenFiles(Host& host) : host_(host) {}

  Opening& add(std::shared_ptr<Volume> volume, std::unique_ptr<Handle> handle);
  // Drops its locks at once, then its leases, then the Opening itself.
  Task<Status> close(Opening& opening);
  // Only when no request is running.
  Task<> close_all();

  std::vector<FileId> ids() const;
  const OpenFile* find(FileId id) const;
  Opening* find_unnamed(FileId id);
  void wake_lock_waiters();
  LockQuota& lock_quota() { return lock_quota_; }

 private:
  Host& host_;
  LockQuota lock_quota_;
  std::map<FileId, OpenFile> files_;
};

}  // namespace atsfs::fuse
