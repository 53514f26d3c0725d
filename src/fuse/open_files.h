// The files that this host's kernel has open. Each opening's token, and each file's locks, are kept
// for the next daemon as they change.
//
// After a fence an Opening keeps the dead Volume alive, and fails every request until it is
// resumed. New openings go to the new one.
//
// An ordinary program starts afresh with each opening. A guest does not, for its memory holds what
// it has read, and QEMU opens its disks again when it pleases. A process is a guest if it is QEMU,
// by its executable or its name, locks as QEMU does, or has an export.
#pragma once

#include <list>
#include <map>
#include <memory>
#include <set>
#include <unordered_map>

#include "base/semaphore.h"
#include "fuse/cached_pages.h"
#include "fuse/guest_files.h"
#include "fuse/qcow2_parts.h"
#include "fuse/shared_openings.h"
#include "fuse/user_quota.h"
#include "guest/host.h"
#include "locks/file_locks.h"
#include "locks/local_writers.h"
#include "machine/programs.h"
#include "restart/kept_records.h"

namespace atsfs::fuse {

struct OpenFile;

// What is true of an opening, besides its token.
struct Marks {
  uint64_t node = 0;            // through which the kernel has it
  bool is_synchronous = false;  // opened with O_SYNC or O_DSYNC, which fcntl cannot change
  bool unnamed = false;         // made by O_TMPFILE, and not linked yet
  bool flushed = false;         // a descriptor of it was closed, so its RELEASE may be on the way
  bool is_given_up = false;     // no resume is to be waited for
  bool has_truncated = false;   // and QEMU's seek is sure to follow: see guest_tickets.h
  bool is_yet_to_seek = false;  // as QEMU does after its first open of a file
  bool had_readers = false;     // as a target opened it, or as its guest began a commit into it
  // Under this host's writer lease, the file had no data beyond the kernel's size, and no other
  // node has added any since. So no append through it can land on another's.
  bool knows_the_end = false;
  uint32_t user = 0;       // who opened it
  uint32_t opener = 0;     // the thread that has opened it to write, and may still be in that call
  uint64_t path_hash = 0;  // of the file, as its guest first opened that
  // What its last seek to the end was told, until one of QEMU's locks has vouched for that.
  std::optional<uint64_t> sought_end;
  Qcow2Parts qcow2_parts;         // by the header that its guest has last read
  Instant loads_bitmaps_until{};  // or longer, if its guest has had no answer since
  uint64_t failed_end = 0;        // of its last write that failed, until the kernel has undone that
  std::optional<FailedRequests> failed_requests;
};

// One open file description.
struct Opening {
  const OpeningId number;  // what the kernel calls a file handle
  OpenFile& file;
  std::shared_ptr<Volume> volume;
  std::unique_ptr<Handle> handle;
  Marks marks;
  GuestDisk disk;
  std::atomic<uint64_t> changes = 0;  // counts those that have ended, well or not
  uint64_t published_changes = 0;
  bool may_be_undoing = false;  // an fallocate has failed since its last truncate, or may have
  bool closing = false;
  bool closes_a_lease = false;
  bool may_be_a_probe = false;         // by the flags of its open: see pool_probes.h
  bool has_looked_beneath = false;     // see lock_backing_files()
  bool reads_without_a_lease = false;  // by its guest's choice: see lock_before_a_read()
  bool has_met_a_writer = false;       // there, and is refused
  bool was_empty = false;  // at its first change, so its guest may be formatting an overlay
  std::map<uint32_t, bool> uses_pwrite{};  // by thread: see space_waits.h
  Instant next_explanation{};              // see explain_missing_ticket()
  std::optional<Mention> mention{};        // see flash_writes.h
  struct {
    uint64_t sure = 0, lags_begun = 0;
  } at_open{};  // its node's, if this daemon has seen that
  std::optional<std::pair<uint32_t, Attributes>> as_created{};  // until that thread has asked
  SharedOpening shared{};                                       // as the other threads have it
  MountPins::Pin pin{};  // if it is an export's, which umount cannot see

  Access access() const { return handle->token().access; }  // what its locks have obtained
  std::shared_ptr<FileLocks> cluster_locks() const;
  std::vector<Opening*> of_its_process() const;  // of this file, but those that are closing
  bool may_be_resumed() const;
  Program program() const { return handle->token().program; }
  // It passes no bad pointers, and goes by its seeks. See changes.h.
  bool is_trusted_as_qemu() const { return is_part_of_qemu(program()); }
  // Its whole sectors need no judging. Once a peer has written, it is refused altogether.
  bool has_safe_sectors() const {
    return is_trusted_as_qemu() && marks.knows_the_end && !handle->takes_turns();
  }
  OpeningId id() const { return number; }
  LockOwner stand_in() const { return {number.value}; }  // see lock_for_guest()
  bool is_locked_for_its_guest() const;
  bool is_to_look_beneath() const { return !has_looked_beneath && runs_a_guest(program()); }
  bool may_be_an_unlocked_base() const {
    const Token& token = handle->token();
    return runs_a_guest(token.program) && !token.is_open_for_writing && !token.guest.has_held &&
           token.access == Access::none && !reads_without_a_lease;
  }
  uint64_t node() const { return marks.node; }
};

// A write that is under way, and will move the end.
struct Growth {
  explicit Growth(Runtime& runtime) : ended(runtime) {}

  Signal ended;
  Status outcome;
};

struct OpenFile {
  OpenFile(Host& host, FileId id, UserQuota& quota)
      : queue(host.workers(), host.activity().meter(id)),
        locks(host.locks(id)),
        pages(std::make_shared<CachedPages>(host.loop())),
        charges(quota),
        lock_changes(host.loop()),
        changed(host.loop()),
        judged(host.loop()) {}
  ~OpenFile() { locks->watch(nullptr); }

  ImageQueue queue;
  std::list<Opening> openings;
  std::shared_ptr<ByteLocks> locks;
  std::shared_ptr<CachedPages> pages;
  UserQuota::Charges charges;
  Semaphore lock_changes;  // held while a change of locks waits for its lease
  Signal changed;          // a lock or an opening has gone, or a resume has ended
  Signal judged;           // a write has been, or a resize has ended: see changes.h
  std::multimap<uint64_t, std::shared_ptr<Growth>> growths;  // by their ends
  std::pair<uint64_t, Error> last_failed_write{};            // and where it would have ended
  uint64_t resizes = 0;          // the other changes under way that may move the end
  uint64_t awaited_notices = 0;  // by changes that are about to be answered
};

class OpenFiles {
 public:
  // The last daemon's locks hold from here on, so that no export can slip in.
  OpenFiles(Host& host, KeptRecords& kept);
  void list_inherited_files(std::vector<InheritedFile>& inherited_files) const;
  // Makes the last daemon's openings anew. Those that cannot go on fail as after a fence.
  Task<> carry_on();

  Opening& add(OpeningId id, std::shared_ptr<Volume> volume, std::unique_ptr<Handle> handle,
               Marks marks);
  // Before anything is done through a new opening, and again if it has been passed on to a guest.
  // Fails if `process` is a guest that has the file suspended, or has closed or lost it so.
  Status assign(Opening& opening, Process process, Program program, uint32_t user, bool is_guest);
  // After a guest's open. Once it can write one file, any that it only reads may be beneath that.
  // A migration's target, until it takes over, and a backup write none.
  Task<Status> note_backing_files(const Opening& opened, bool is_for_writing);
  bool is_guests(const Opening& opening) const {
    return guest_files_.has(opening.handle->token().process, opening.handle->id());
  }
  bool is_known_to(Process guest, FileId file) const { return guest_files_.has(guest, file); }
  std::set<FileId> files_of(Process guest) const { return guest_files_.files_of(guest); }
  void forget_ended_guests() { guest_files_.forget_ended_guests(); }
  // By its process, or by its lock on byte 101. Then it waits for no pages.
  bool is_qemus(const Opening& opening) const {
    return opening.access() == Access::exclusive || is_guests(opening);
  }
  // After a change to its marks.
  void keep(Opening& opening);
  void note_seek(Opening& opening, uint64_t end);
  void forget_seek(Opening& opening);
  // Lets workers tell its overwrites from appends.
  void share(Opening& opening, SharedBounds bounds);
  const SharedOpenings& shared() const { return shared_; }  // for any thread
  // Drops its locks at once, then its leases, then the Opening itself.
  Task<Status> close(Opening& opening);
  // Only when they have no request running. Guests lose their disks by these, and do not close
  // them.
  Task<Status> drop(Opening& opening);
  Task<> close_all();

  std::vector<FileId> ids() const;
  const OpenFile* find(FileId id) const;
  Opening* find_opening(OpeningId id);
  Opening& at(OpeningId id);
  Opening* find_unnamed(FileId id);
  Opening* find_latest(Process process, FileId file, const Opening* except = nullptr);
  LocalWriters writers_of(FileId file) const;
  std::vector<Opening*> openings_on(uint64_t node, FileId file);  // but those that are closing
  void list_guests_handles(FileId file, std::vector<Handle*>& handles);
  void wake_waiters();
  // Its requests are held no longer.
  void give_up_on(Opening& opening);
  void note_fence();
  // `settle` is given the node of each that has been resumed.
  void list_stopped_disks(std::vector<StoppedDisk>& disks, std::function<Task<>(uint64_t)> settle);
  UserQuota& quota() { return quota_; }
  // For one more opening: of that file, or of a new one.
  Status check_room(uint32_t user, FileId id = {}) const;

 private:
  struct Inherited {
    std::shared_ptr<ByteLocks> locks;
    std::map<OpeningId, std::pair<Token, Marks>> openings;
    std::set<OpeningId> lock_holders;  // of locks that other hosts see
  };

  void update_shared(Opening& opening, SharedOpening shared);
  bool shares_a_live_opening(Process guest, FileId file);
  bool has_lost(Process guest, FileId file);
  void keep_locks(FileId file);
  Task<> wake(Opening& opening);

  Host& host_;
  KeptRecords& kept_;
  GuestFiles guest_files_{host_.saved_state().records(RecordKind::guest_files)};
  std::map<FileId, Inherited> inherited_;  // until carry_on()
  UserQuota quota_;
  SharedOpenings shared_;
  std::map<FileId, OpenFile> files_;
  std::unordered_map<uint64_t, Opening*> openings_;  // but those that are closing
};

}  // namespace atsfs::fuse
