// What a front end, such as FUSE or vhost-user-blk, sees of the daemon that it runs in.
// All of it belongs to the core's thread.
#pragma once

#include <memory>
#include <string>

#include "base/event_loop.h"
#include "guest/activity.h"
#include "guest/cap_watch.h"
#include "guest/left_vouchers.h"
#include "guest/link_watch.h"
#include "guest/worker_pool.h"
#include "locks/byte_locks.h"
#include "machine/control.h"
#include "machine/mount_pin.h"
#include "restart/saved_state.h"
#include "volume/volume.h"

namespace atsfs {

class Host {
 public:
  virtual ~Host() = default;

  virtual EventLoop& loop() = 0;
  virtual WorkerPool& workers() = 0;
  // The present incarnation. Never null, but fenced while the daemon is rejoining. Keep the pointer
  // for as long as a request or a Handle uses it; Volume::wait_until_fenced() tells of its end.
  virtual std::shared_ptr<Volume> volume() = 0;
  virtual SavedState& saved_state() = 0;
  virtual Activity& activity() = 0;
  virtual CapWatch& cap_watch() = 0;
  virtual LeftVouchers& vouchers() = 0;
  virtual LinkWatch& link_watch() = 0;
  virtual MountPins& mount_pins() = 0;
  // Front ends share a host's leases, so they keep each other off an image through these locks.
  // A file's locks last for as long as anyone holds the pointer.
  virtual std::shared_ptr<ByteLocks> locks(FileId file) = 0;
  virtual bool is_exported_to(Process process) = 0;
  // Whether an export's guest was writing the file at a fence, and may yet be resumed.
  virtual bool awaits_its_writer(FileId file) = 0;
  // Whether or not that guest is running.
  virtual bool has_writer_on_a_socket(FileId file) = 0;
  virtual std::filesystem::path control_socket() const = 0;  // empty until it has one
  virtual void add_command(std::string name, ControlCommand command) = 0;
};

// For a guest's handle that has its lease: Code::busy if another host has locked the image.
Task<Status> check_welcome(Volume& volume, Handle& handle, std::shared_ptr<ByteLocks> table);

// An open file that fails every request.
struct StoppedDisk {
  Process process;
  FileId file;
  bool is_guests = true;     // else an ordinary program has it open, or it is a guest's log
  bool is_suspended = true;  // else it only stands in the way of its guest's other disks
  // Readies it for a resume in `volume`, without waiting.
  std::function<Result<Handle*>(std::shared_ptr<Volume> volume)> attach;
  std::function<Task<Status>()> lock_again;  // the resume's last step; may be empty
  std::function<Status()> check_kept;        // fails if its guest has closed it; may be empty
  std::function<Task<>()> settle;  // once it is awake, and before its guest goes on; may be empty
  std::function<void(const std::optional<Refusal>&)> conclude;  // may be empty
};

class Service {
 public:
  virtual ~Service() = default;

  // Before the mount, when Host::volume() is not yet to be had: the files that the last daemon had
  // open. What it held of them is kept until every service has started.
  virtual void list_inherited_files(std::vector<InheritedFile>&) {}
  // After the mount, before the daemon says that it is ready. A failure ends the daemon.
  virtual Task<Status> start() = 0;
  // Takes no more requests, waits for those that are running, and drops its Handles. Called once
  // if start() succeeded, before the volume is unmounted. If it takes too long, the daemon fences
  // the volume, which ends every request.
  virtual Task<> stop() = 0;

  virtual void note_fence() {}
  virtual bool is_exported_to(Process) { return false; }
  virtual bool awaits_its_writer(FileId) { return false; }
  virtual bool has_writer_on_a_socket(FileId) { return false; }
  // They are valid until the next wait or, once attached, until their resume has ended.
  virtual void list_stopped_disks(std::vector<StoppedDisk>&) {}
  // Those that have been shown a credential. They are valid until the next wait.
  virtual void list_guests_handles(FileId, std::vector<Handle*>&) {}
};

}  // namespace atsfs
