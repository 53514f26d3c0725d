#include "device/kernel/kernel_session.h"

#include "device/kernel/pass_through.h"
#include "device/kernel/ring.h"

namespace atsfs {

// Its sender and the kernel each keep it alive, for either may be the first to let go.
class KernelSession::Call final : public Ring::Errand, public std::enable_shared_from_this<Call> {
 public:
  Call(std::shared_ptr<KernelSession> session, EventLoop& loop, const Command& command)
      : loop(loop),
        command(command),
        request(command),
        session_(std::move(session)),
        is_change_(scsi::changes_state(command)) {}

  // Only SG_IO can put a command at the head of the kernel's queue.
  void start() {
    if (is_change_ && disk->lock) disk->lock->note_change_sent();
    if (scsi::is_urgent(command)) return send_by(disk->urgent);
    if (!try_ring()) send_by(disk->ordinary);
  }

  // These two last only while it has a waiter.
  EventLoop& loop;
  const Command& command;

  PassThrough request;
  std::shared_ptr<OpenDisk> disk;  // while the kernel has it, or is about to

  // Under the session's lock.
  std::coroutine_handle<> waiter;
  std::list<Call*>::iterator place;
  Reply reply{Outcome::lost};

 private:
  bool try_ring() {
    if (!disk->bsg || disk->refuses_rings) return false;
    const bool has_room = ++disk->commands_in_rings <= disk->found.max_requests / 2;
    if (has_room && Ring::of(loop).start(shared_from_this())) return true;
    --disk->commands_in_rings;
    return false;
  }

  void describe(io_uring_sqe& blank) override {
    request.describe(blank, disk->bsg.number(), disk->found.timeout_seconds);
  }

  void conclude(const io_uring_cqe& result) override {
    --disk->commands_in_rings;
    // With these errors it has not been sent. The first is the answer of every kernel before 7.1,
    // and the next two of a security policy that allows only SG_IO.
    const int error = -result.res;
    const bool is_for_good = error == EOPNOTSUPP || error == EACCES || error == EPERM;
    if (is_for_good) disk->refuses_rings = true;
    if (is_for_good || error == ENOMEM) return send_by(disk->ordinary);
    request.take(result);
    finish(&loop);
  }

  void send_by(Crew& crew) {
    crew.run([self = shared_from_this()] {
      if (!self->session_->has_ended()) {
        self->request.send(self->disk->disk.number(), self->disk->found.timeout_seconds);
      }
      self->finish(nullptr);
    });
  }

  void finish(const EventLoop* running) {
    // Also if nobody waits for it any more.
    if (is_change_ && disk->lock) {
      if (request.is_left_running()) disk->lock->note_reset_owed();
      disk->lock->note_change_back();
    }
    disk.reset();
    session_->finish(*this, running);
  }

  const std::shared_ptr<KernelSession> session_;
  const bool is_change_;
};

Task<Reply> KernelSession::execute(EventLoop& here, const Command& command) {
  struct Answer : std::suspend_always {
    KernelSession& session;
    Call& call;
    bool await_suspend(std::coroutine_handle<> waiter) {
      if (!session.accept(call, waiter)) return false;
      call.start();
      return true;
    }
  };
  const auto call = std::make_shared<Call>(shared_from_this(), here, command);
  co_await Answer{{}, *this, *call};
  if (call->reply.outcome != Outcome::lost) call->request.deliver(call->reply, command.data_in);
  co_return call->reply;
}

Task<Reply> KernelSession::execute_on_worker(Runtime& worker, const Command& command) {
  return execute(static_cast<EventLoop&>(worker), command);
}

bool KernelSession::accept(Call& call, std::coroutine_handle<> waiter) {
  std::scoped_lock lock(mutex_);
  if (has_ended_) return false;
  call.disk = disk_;
  call.waiter = waiter;
  call.place = waiting_.insert(waiting_.end(), &call);
  return true;
}

void KernelSession::finish(Call& call, const EventLoop* running) {
  std::scoped_lock lock(mutex_);
  if (!call.waiter) return;
  call.reply = call.request.reply(call.command);
  if (call.reply.outcome == Outcome::lost) {
    refusal_ = call.request.error();
    has_lost_a_command_ = true;
    return end_if_due();
  }
  note_arrival(call.reply);
  waiting_.erase(call.place);
  const std::coroutine_handle<> waiter = std::exchange(call.waiter, nullptr);
  &call.loop == running ? call.loop.post(waiter) : call.loop.send(waiter);
}

void KernelSession::end_if_due() {
  if (has_lost_a_command_ && resets_ == 0) lose_all();
}

void KernelSession::lose_all() {
  has_ended_ = true;
  for (Call* call : std::exchange(waiting_, {})) {
    call->loop.send(std::exchange(call->waiter, nullptr));
  }
}

void KernelSession::end() {
  std::shared_ptr<OpenDisk> closing;  // outside the lock
  std::scoped_lock lock(mutex_);
  closing.swap(disk_);
  lose_all();
}

void KernelSession::begin_reset() {
  std::scoped_lock lock(mutex_);
  ++resets_;
}

void KernelSession::end_reset() {
  std::scoped_lock lock(mutex_);
  ATSFS_ASSERT(resets_ > 0);
  --resets_;
  end_if_due();
}

}  // namespace atsfs
