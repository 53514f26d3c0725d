// A Path through one of the kernel's SCSI disks. docs/storage.md has the argument.
//
// The session is the kernel's, and we can neither end it nor take a command back. So connect()
// waits until the kernel has given back every earlier command, of any process, and then has one
// answered: a transport that lost its session logs in again, which ends them, before it carries
// more. One that merely failed a change keeps its session, so then connect() first resets the LUN.
#pragma once

#include "device/kernel/blocking_calls.h"
#include "device/kernel/kernel_session.h"
#include "device/kernel/notice_watch.h"

namespace atsfs {

class KernelPath final : public Path {
 public:
  // Without a lock, the path only reads, under whatever key the lock's holder has registered.
  // `patience` is how long connect() waits for the kernel.
  KernelPath(EventLoop& loop, KernelDisk disk, std::shared_ptr<PathLock> lock,
             Duration patience = 4s);
  ~KernelPath() override { disconnect(); }

  std::string name() const override { return "/dev/" + disk_.name; }
  uint64_t max_transfer_bytes() const override { return disk_.max_transfer_bytes; }

  Task<Status> connect() override;
  void disconnect() override;
  void retire() override;
  bool is_connected() const override { return connected_ && !session_->has_ended(); }
  bool is_gone() const override { return is_gone_; }
  Naming naming() const override { return Naming::machines; }

  Task<Reply> execute(const Command& command) override;
  Task<Reply> reset_unit() override;
  std::shared_ptr<SharedSession> share_with(Runtime& worker) override;
  bool can_end_commands() const override { return false; }
  bool may_have_missed_a_notice() override;

 private:
  Task<Status> wait_until_drained(uint64_t attempt, std::function<Result<bool>()> try_to_lock);
  Task<Result<std::shared_ptr<OpenDisk>>> open(uint64_t attempt);
  Task<Status> end_failed_changes(std::shared_ptr<OpenDisk> opening);
  Task<Status> probe();
  Task<Reply> send(const Command& command);
  bool waits_for_lender(const Reply& reply) const;
  // Code::not_found if `wanted` is no more.
  static Status open_disk(const KernelDisk& wanted, OpenDisk& opening);

  EventLoop& loop_;
  KernelDisk disk_;
  std::shared_ptr<PathLock> lock_;
  const Duration patience_;

  std::weak_ptr<OpenDisk> opening_;  // the last, which lives while the kernel has a command of it
  std::shared_ptr<KernelSession> session_;
  std::optional<NoticeWatch> watch_;
  BlockingCalls calls_;
  bool connected_ = false, retired_ = false, is_gone_ = false;
  uint64_t attempt_ = 0;  // every disconnect() begins a new one
  uint32_t failed_resets_ = 0;
  Signal changed_;
};

// The address of a disk whose path is down, and for which the kernel still has a call of this
// process. That cannot end until the call is back.
std::optional<std::string> find_silent_disk();

}  // namespace atsfs
