#include "device/scsi/remote_path.h"

#include "base/threads.h"
#include "device/scsi/scsi.h"

namespace atsfs {
namespace {

// The core logs in again after each of these, and only then lends the path anew.
bool is_grave_notice(const Reply& reply) {
  return scsi::is_unit_attention(reply) && scsi::remedy_for(reply) == scsi::Remedy::reconnect;
}

}  // namespace

RemotePath::RemotePath(Runtime& core, WorkerPath remote)
    : core_(core),
      worker_(*remote.runtime),
      path_(std::move(remote.path)),
      name_(path_->name()),
      max_transfer_bytes_(path_->max_transfer_bytes()) {}

Task<Status> RemotePath::connect() {
  state_ = State::connecting;
  const uint64_t login = ++logins_;
  Status status = co_await run_on(worker_, core_, [this] { return path_->connect(); });
  if (login != logins_ || state_ != State::connecting) {
    co_return fail(Code::not_ready, "the login was given up");
  }
  state_ = status ? State::connected : State::disconnected;
  co_return status;
}

// Whatever is asked later reaches the worker after this.
void RemotePath::disconnect() {
  if (state_ == State::unused || state_ == State::disconnected) return;
  state_ = State::disconnected;
  disconnections_.spawn(run_on(worker_, core_, [this] { return disconnect_on_worker(); }));
}

Task<> RemotePath::disconnect_on_worker() { co_return path_->disconnect(); }

Task<Reply> RemotePath::execute(const Command& command) {
  return note(run_on(worker_, core_, [this, &command] { return execute_on_worker(command); }));
}

Task<Reply> RemotePath::execute_on_worker(const Command& command) {
  const Reply reply = co_await path_->execute(command);
  hear(reply);
  co_return reply;
}

void RemotePath::hear(const Reply& reply) {
  if (is_grave_notice(reply)) ++notices_heard_;
}

void RemotePath::heed(const Reply& reply) { notices_heeded_ += is_grave_notice(reply); }

Task<Reply> RemotePath::reset_unit() {
  return note(run_on(worker_, core_, [this] { return path_->reset_unit(); }));
}

Task<Reply> RemotePath::note(Task<Reply> call) {
  if (!is_connected()) {
    co_await core_.yield();
    co_return Reply{Outcome::lost};
  }
  const uint64_t login = logins_;
  const Reply reply = co_await call;
  heed(reply);
  if (reply.outcome == Outcome::lost && login == logins_) disconnect();
  co_return reply;
}

Task<> RemotePath::close() {
  ATSFS_ASSERT(state_ == State::unused || state_ == State::disconnected);
  (void)co_await disconnections_.join();
  if (state_ == State::unused) co_return;
  co_await run_on(worker_, core_, [this] { return destroy_on_worker(); });
}

Task<> RemotePath::destroy_on_worker() { co_return path_.reset(); }

}  // namespace atsfs
