// The commands of one KernelPath, from a connect() to the next disconnect(). The core and any
// number of workers may send. Each uses its own Ring where the kernel's bsg driver takes commands
// that way, and otherwise a thread that waits in SG_IO. See journal/kernel-workers.md.
//
// Invariants:
// - Once it has ended, every command is lost, and none is given to the kernel that had not been
//   accepted before. A command that the kernel loses ends it.
// - The OpenDisk, and so its locks, lives until the kernel has given back the last command.
// - The kernel frees a ring's command only when its thread next runs. So rings never hold more than
//   half of the disk's requests, and a worker that is held up cannot keep a heartbeat from one.
// - Nothing blocks under the lock, and no command's buffer is touched there.
#pragma once

#include <list>
#include <mutex>

#include "base/event_loop.h"
#include "device/kernel/crew.h"
#include "device/kernel/kernel_disk.h"
#include "device/kernel/path_lock.h"
#include "device/scsi/shared_session.h"

namespace atsfs {

// What each call into the kernel keeps alive.
struct OpenDisk {
  std::shared_ptr<PathLock> lock;
  KernelDisk found;
  FileDescriptor disk;
  FileDescriptor bsg;  // if the kernel has that driver
  Crew urgent, ordinary;
  std::atomic<uint32_t> commands_in_rings = 0;
  std::atomic<bool> refuses_rings = false;
  std::atomic<bool> is_in_use = false;  // its path is connected
};

class KernelSession final : public SharedSession,
                            public std::enable_shared_from_this<KernelSession> {
 public:
  explicit KernelSession(std::shared_ptr<OpenDisk> disk) : disk_(std::move(disk)) {}

  // As Path::execute(), on the thread of `here`.
  Task<Reply> execute(EventLoop& here, const Command& command);
  void end();
  bool has_ended() const { return has_ended_; }
  int refusal() const { return refusal_; }  // an errno, if the kernel would not send a command

  // Our own reset loses commands. Ending the session then would lose the reset's reply, every time.
  void begin_reset();
  void end_reset();

  Task<Reply> execute_on_worker(Runtime& worker, const Command& command) override;  // an EventLoop

 private:
  class Call;

  bool accept(Call& call, std::coroutine_handle<> waiter);
  void finish(Call& call, const EventLoop* running);
  // Under the lock.
  void end_if_due();
  void lose_all();

  std::atomic<bool> has_ended_ = false;
  std::atomic<int> refusal_ = 0;

  std::mutex mutex_;
  std::shared_ptr<OpenDisk> disk_;  // until end()
  std::list<Call*> waiting_;
  uint32_t resets_ = 0;
  bool has_lost_a_command_ = false;
};

}  // namespace atsfs
