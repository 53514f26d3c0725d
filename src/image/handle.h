// One opening of a regular file. Its requests may run in parallel.
//
// Opening takes no lease. The writer lease is taken by the first change or by set_access(), and is
// given up when no handle on this host needs it. While another host holds it, changes wait for a
// moment (its close may be on its way) and then fail with Code::busy.
//
// A handle that was open when this host gave the lease up is refused changes and exclusive access,
// with Code::superseded, once another host has written, unless it has asked for a lock (src/locks).
//
// A guest is judged by its ticket instead: see tickets.h. While it holds the file, the other
// programs of its host can only grow that: see Holds::check_is_no_outsider().
//
// A handle outlives its incarnation, and as a Token even its process. From a fence until it has
// been woken in a later incarnation (waking.h) it is suspended: requests fail with Code::fenced.
#pragma once

#include <functional>
#include <memory>

#include "base/buffers.h"
#include "base/files.h"
#include "base/result.h"
#include "base/semaphore.h"
#include "base/threads.h"
#include "lease/token.h"
#include "map/space_wait.h"

namespace atsfs {

class Image;
class Shortcut;
class LateBuffer;
struct User;

// It differs once another host has written, and stays the same while this one has the writer lease.
struct WriteMark {
  uint32_t count = 0;
  Incarnation writer;

  bool operator==(const WriteMark&) const = default;
};

class Handle {
 public:
  explicit Handle(std::shared_ptr<Image> image);
  Handle(std::shared_ptr<Image> image, const Token& token);  // suspended
  Handle(const Handle&) = delete;
  // Without close(), only after the volume has been fenced or unmounted.
  ~Handle();

  FileId id() const;
  // As of the last request; exact while this host has a lease.
  uint64_t size() const;
  bool is_leased() const;
  WriteMark write_mark() const;

  // Takes the writer lease as a change would, and changes nothing. Then size() is exact.
  Task<Status> prepare_change();
  bool can_change_at_once() const;
  // Some request to this file is waiting for another host, or for space that no free region has.
  bool is_held_up() const;
  // Such a write would wait for neither.
  bool can_write_at_once(uint64_t offset, uint64_t length) const;

  // For workers: see shortcut.h. It may be null, and is the same one until that is recalled, so ask
  // after each request that a worker has had to bring here.
  std::shared_ptr<Shortcut> shortcut();
  void recall_shortcut();
  // Says which thread the next request has come from, so that its session may carry the data.
  void set_thread(ThreadId thread);
  void set_piece_bytes(uint64_t bytes);  // for the next request too: see BlockIo

  // Any offset, length and alignment. A read is short only at the end of the file.
  Task<Result<uint64_t>> read(uint64_t offset, Buffers into);
  Task<Result<uint64_t>> read(uint64_t offset, LateBuffer& into);
  Task<Status> write(uint64_t offset, Buffers from, SpaceWait wait = SpaceWait::patient);
  // Makes durable every change to this file that has returned on this host.
  Task<Status> sync();

  Task<Status> truncate(uint64_t size);
  Task<Status> zero(uint64_t offset, uint64_t length, ZeroMode mode, bool keep_size);
  Task<Status> reserve(uint64_t offset, uint64_t length, bool keep_size);
  Task<Result<uint64_t>> seek_data(uint64_t offset);
  Task<Result<uint64_t>> seek_hole(uint64_t offset);

  // Lowering the access also drops the hold that earlier changes gave this handle. If no other
  // handle needs the lease, it has been released when this returns. A lowering takes effect
  // even if it fails; the release is then finished in the background.
  Task<Status> set_access(Access access);

  // It has asked for a lock that other hosts see, and so expects them to write between its turns.
  bool takes_turns() const { return token().takes_turns; }
  // It has no such lock any more. One that ended with a fence is never forgotten.
  void note_unlocked();

  // As a guest's disk. The guest has the lease and is about to run.
  Status begin_run();
  // Just after an open: some host has a lease of that kind, and has not ended.
  bool is_held_for(Access access) const;
  bool is_being_handed_here() const;    // likewise: a handoff names this host
  Status check_is_unprotected() const;  // likewise
  bool is_being_handed_over() const;    // or any
  // Its guest loses it, and lives on. So its close enters no ticket.
  void strand();
  // The guest has opened its disk again, and is no wiser than it was through `earlier`.
  // Code::fenced if that is suspended, for only a resume may let the guest near the file again.
  Status reopen(const Handle& earlier);
  // The guest has stopped, and may go on elsewhere, or in another process of this host.
  void hand_over();
  // Its guest had given the file up, and takes it up again. Code::superseded if it has moved on.
  Task<Status> check_may_go_on();

  const Token& token() const;
  // `keep` is called at once, and at each change before anything depends on it. No read, and no
  // write but the first under a lease, changes a token.
  void keep_token(std::function<void(const Token&)> keep);
  // For an export, which goes by a file's id and so would find one that only lives on for its
  // readers. Code::stale if it has no name.
  Status check_is_named() const;
  void set_process(Process process);
  void set_program(Program program);
  // If it is open for writing, its reads then fail as its changes do once the disk has moved on.
  void give_to_a_guest();
  // Its reads then see every write that was fsynced before they began, on any host, as those of a
  // guest that has just migrated must. They cost more only while another host has the writer lease.
  void open_for_writing();
  // A guest has opened it only to read, perhaps beneath an overlay that takes no lock. No guest of
  // a silent or ended host is then resumed on it. While its writer is well, this sends no command.
  Task<Status> open_as_backing_file();
  bool is_suspended() const;
  // For an answer from memory: Code::fenced unless the handle is awake, and its host still alive.
  Task<Status> vouch();
  // For a daemon that has seen the fence, so that no mere restart wakes this handle.
  void note_fence();

  // Lets every host see the data and the size. For close(2), which may come many times.
  Task<Status> publish();
  // Publishes, and drops the handle's leases. No other request may be running or follow.
  Task<Status> close();

  // For the layers of the core.
  Image& image() { return *image_; }
  User& user() {
    ATSFS_ASSERT(user_);
    return *user_;
  }
  Semaphore& waking() { return waking_; }
  Status check_awake() const;
  void note_lease();  // it has been opened, or its user has been given one
  // Suspends it in a later incarnation. The Image that it leaves must outlive its last requests.
  std::shared_ptr<Image> move_to(std::shared_ptr<Image> image);

 private:
  std::shared_ptr<Image> image_;
  User* user_;  // null once closed
  Semaphore waking_;
};

using LastCheck = std::function<Task<Status>(Handle&)>;

struct OpenedFile {
  Attributes attributes;
  std::unique_ptr<Handle> handle;
};

}  // namespace atsfs
