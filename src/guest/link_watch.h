// Carries tickets along the connections over which guests migrate (machine/links.h). A source
// publishes its links in its leases, and a target that has had one of them gets that ticket.
//
// A source with locks is looked at as it unlocks, and a target as it takes up its disks. Nothing
// else announces a connection, so a process is also polled: a target while it lacks a ticket, in
// case it stays paused after a copy over TCP, and a source with no locks while it may have a
// target. A link that is missed only refuses.
//
// Invariants:
// - A link is published only if it was made after its guest last took up its disks. So whatever
//   memory has gone over it is that of a guest which has not run since.
// - What is known of a process is a saved record, and so outlasts the daemon.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "base/semaphore.h"
#include "base/task_group.h"
#include "guest/guest_marks.h"
#include "guest/link_history.h"
#include "image/handle.h"
#include "restart/record_files.h"

namespace atsfs {

class Host;

class LinkWatch {
 public:
  LinkWatch(Host& host, Runtime& runtime, RecordFiles records);

  Task<> run();  // until stop()
  void stop();

  // For a guest's handle, after tickets::show(), and again if it passes to another process. The
  // guests of one user take turns at being polled.
  void add(Handle& handle, uint32_t user = 0);
  // Before it is closed. It and the next four do nothing to a handle that was not added.
  Task<> remove(Handle& handle);
  // Its guest takes it up: before a hold begins, or gets a new ticket.
  Task<> note_start(Handle& handle);
  // Its guest takes it up only to read, so its other files get the tickets that have come by now.
  Task<> match_now(Handle& handle);
  // Its guest is about to give it up. Returns the time by which a target's host has surely seen
  // the connection, for a caller that can keep that open: see tickets::may_have_an_untold_target().
  Task<Instant> note_stop(Handle& handle);
  // Its guest keeps the hold, and can leave with no further call until its next note_start().
  void note_pause(Handle& handle);
  // Its guest is on a socket, and has let go for what may have been a mere pause during a copy.
  void note_release(Handle& handle);

  // It has held some file of this volume, so its memory is here.
  bool has_arrived(Process process) const;
  bool is_waiting(Process process) const;  // it has not, and has a ticket for none of its disks

 private:
  struct Disk {
    Instant next_exchange{};
    bool is_paused = false, is_released = false;
  };
  struct Guest {
    Guest(Runtime& runtime, Process its_process) : process(its_process), reader(runtime, process) {}

    bool has_arrived() const;
    bool is_waiting() const;  // for its memory, and for a ticket
    std::vector<Handle*> handles() const;
    std::vector<LinkHash> offered_links() const;

    const Process process;
    LinkReader reader;
    uint32_t user = 0;
    LinkHistory history, saved;
    std::map<Handle*, Disk> disks;
    uint64_t starts = 0;           // a look that began before the latest is ignored
    std::vector<LinkHash> newest;  // those to publish, the likeliest first
    Instant newest_since{};
    Duration least_age{};  // of the likeliest, at the last look
    Instant last_news{};
    bool is_followed = false;
  };

  std::shared_ptr<Guest> guest_of(Handle& handle) const;
  std::shared_ptr<Guest> enter(Process process);
  void disown(Handle& handle);
  void save(Guest& guest);
  void forget_ended_guests();
  bool may_be_leaving(const Guest& guest) const;
  Task<> look(Guest& guest);
  Task<> exchange(Guest& guest, Handle* handle, bool is_leaving);
  Task<> follow(std::shared_ptr<Guest> guest);
  GuestMarks::Set due_marks() const;
  Task<> keep_marks();

  Host& host_;
  Runtime& runtime_;
  const RecordFiles records_;
  std::map<Process, std::shared_ptr<Guest>> guests_;
  std::map<Handle*, std::shared_ptr<Guest>> owners_;
  std::multiset<Handle*> in_use_;        // once for each call of ours that is under way
  std::set<FileId> awaited_;             // by targets on this host, as of the last round
  std::map<uint32_t, Semaphore> turns_;  // by user
  Signal changed_, call_ended_;
  bool stopping_ = false;
};

}  // namespace atsfs
