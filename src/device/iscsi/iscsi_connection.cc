#include "device/iscsi/iscsi_connection.h"

#include <iscsi/iscsi.h>
#include <iscsi/scsi-lowlevel.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>

#include <asio/post.hpp>

#include "base/hooks.h"
#include "device/scsi/scsi.h"

namespace atsfs {
namespace {

constexpr Duration login_limit = 5s;

Reply to_reply(int status, const scsi_task* task) {
  switch (status) {
    case SCSI_STATUS_GOOD: {
      bool short_read = task->residual_status == SCSI_RESIDUAL_UNDERFLOW;
      return {.missing_bytes = short_read ? uint32_t(task->residual) : 0};
    }
    case SCSI_STATUS_CHECK_CONDITION: {
      // A deferred error is about an earlier write. Losing the session gets those sent again.
      bool deferred = task->sense.error_type == 0x71 || task->sense.error_type == 0x73;
      if (deferred) return {Outcome::lost};
      return {Outcome::check_condition, {uint8_t(task->sense.key), uint16_t(task->sense.ascq)}};
    }
    case SCSI_STATUS_RESERVATION_CONFLICT:
      return {Outcome::reservation_conflict};
    case SCSI_STATUS_BUSY:
    case SCSI_STATUS_TASK_SET_FULL:
    case SCSI_STATUS_ACA_ACTIVE:
      return {Outcome::busy};
    case SCSI_STATUS_TASK_ABORTED:
      return {Outcome::aborted};
    default:
      return {Outcome::lost};
  }
}

// Without the words that libiscsi puts around the cause.
std::string last_error(iscsi_context* context) {
  std::string text = iscsi_get_error(context);
  for (std::string_view lead : {"socket error ", "Status: "}) {
    if (size_t at = text.find(lead); at != std::string::npos) {
      return text.substr(at + lead.size(), text.find('(', at) - at - lead.size());
    }
  }
  return text;
}

void set_cork(int socket, int corked) {
  setsockopt(socket, IPPROTO_TCP, TCP_CORK, &corked, sizeof corked);
}

}  // namespace

struct IscsiConnection::Call : std::suspend_always {
  IscsiConnection& connection;
  bool has_data_out = false;
  std::coroutine_handle<> waiter;
  Reply reply;

  void await_suspend(std::coroutine_handle<> self) { waiter = self; }
  void finish(Reply result) {
    reply = result;
    connection.must_close_ |= reply.outcome == Outcome::lost;
    connection.loop_.post(waiter);
  }
};

IscsiConnection::IscsiConnection(EventLoop& loop, const IscsiLogin& login)
    : loop_(loop),
      login_(login),
      context_(iscsi_create_context(login.initiator.c_str())),
      socket_(loop.context()),
      login_advanced_(loop) {
  ATSFS_ASSERT(context_ != nullptr);
  configure();
}

void IscsiConnection::configure() {
  iscsi_set_noautoreconnect(context_, guard("libiscsi_never_reconnects"));
  iscsi_set_session_type(context_, ISCSI_SESSION_NORMAL);
  iscsi_set_targetname(context_, login_.target.c_str());
  iscsi_set_isid_random(context_, login_.session_id >> 16 & 0xFF'FFFF, login_.session_id & 0xFFFF);
  if (!login_.chap_secret.empty()) {
    iscsi_set_initiator_username_pwd(context_, login_.chap_user.c_str(),
                                     login_.chap_secret.c_str());
  }
  // After a long cut TCP backs off for minutes. A new connection notices the repair at once.
  iscsi_set_tcp_user_timeout(context_, 6000);
  iscsi_set_tcp_keepidle(context_, 2);
  iscsi_set_tcp_keepintvl(context_, 1);
  iscsi_set_tcp_keepcnt(context_, 4);
}

Task<Result<std::string>> IscsiConnection::log_in(std::string portal) {
  Instant deadline = loop_.now() + login_limit;
  if (iscsi_connect_async(context_, portal.c_str(), on_login_step, this) != 0) {
    co_return fail(Code::not_ready, "cannot connect: {}", iscsi_get_error(context_));
  }
  socket_.assign(iscsi_get_fd(context_));
  if (Status status = co_await finish_login_step(deadline); !status) {
    co_return fail(Code::not_ready,
                   "cannot connect: {}; check the address, and that the target is up",
                   status.error().message);
  }
  // Asio would go on being woken whenever the socket has room, which is always.
  socket_.assign(socket_.release());

  login_status_.reset();
  if (iscsi_login_async(context_, on_login_step, this) != 0) {
    co_return fail(Code::not_ready, "cannot log in: {}", iscsi_get_error(context_));
  }
  Status status = co_await finish_login_step(deadline);
  if (context_ && login_status_ == SCSI_STATUS_REDIRECT) {
    co_return iscsi_get_target_address(context_);
  }
  if (!status) {
    co_return fail(Code::not_ready,
                   "cannot log in as {}: {}; check the target's name, its list of initiators and "
                   "the CHAP secret",
                   login_.initiator, status.error().message);
  }
  logged_in_ = true;
  co_return "";
}

Task<Status> IscsiConnection::finish_login_step(Instant deadline) {
  watch_socket();
  while (context_ && !login_status_ && loop_.now() < deadline) {
    co_await login_advanced_.wait_for(deadline - loop_.now());
  }
  if (context_ && login_status_ == SCSI_STATUS_GOOD) co_return ok();
  if (login_error_.empty()) login_error_ = context_ ? "no answer" : "the connection was closed";
  co_return fail(Code::not_ready, "{}", login_error_);
}

void IscsiConnection::on_login_step(iscsi_context* context, int status, void*, void* connection) {
  auto& self = *static_cast<IscsiConnection*>(connection);
  self.login_status_ = status;
  if (status != SCSI_STATUS_GOOD) self.login_error_ = last_error(context);
  self.login_advanced_.notify_all();
}

void IscsiConnection::close() {
  if (!context_) return;
  logged_in_ = false;
  if (socket_.is_open()) {
    // Otherwise the kernel would go on sending what is queued, for minutes.
    linger discard{.l_onoff = 1, .l_linger = 0};
    setsockopt(socket_.release(), SOL_SOCKET, SO_LINGER, &discard, sizeof discard);
  }
  iscsi_destroy_context(std::exchange(context_, nullptr));  // this ends every Call
  login_advanced_.notify_all();
}

Task<Reply> IscsiConnection::execute(std::shared_ptr<IscsiConnection> self,
                                     const Command& command) {
  if (!self || !self->logged_in_) co_return Reply{Outcome::lost};
  bool out = !command.data_out.empty();
  Buffers data = out ? command.data_out : command.data_in;
  auto cdb = command.cdb;
  std::unique_ptr<scsi_task, decltype(&scsi_free_scsi_task)> task(
      scsi_create_task(command.cdb_bytes, cdb.data(),
                       out            ? SCSI_XFER_WRITE
                       : data.empty() ? SCSI_XFER_NONE
                                      : SCSI_XFER_READ,
                       int(total_bytes(data))),
      scsi_free_scsi_task);
  ATSFS_ASSERT(task != nullptr);
  // libiscsi edits the list as it goes, so it gets a copy. The data itself is not copied.
  std::vector<scsi_iovec> pieces;
  pieces.reserve(data.size());
  for (const iovec& piece : data) pieces.push_back({piece.iov_base, piece.iov_len});
  if (!pieces.empty()) {
    (out ? scsi_task_set_iov_out : scsi_task_set_iov_in)(task.get(), pieces.data(),
                                                         int(pieces.size()));
  }

  Call call{.connection = *self, .has_data_out = out};
  if (iscsi_scsi_command_async(self->context_, self->login_.lun, task.get(), on_reply, nullptr,
                               &call) != 0) {
    self->close();
    co_return Reply{Outcome::lost};
  }
  self->send_soon(out ? 2 : 1);
  ++self->outstanding_;
  co_await call;
  co_return call.reply;
}

void IscsiConnection::on_reply(iscsi_context* context, int status, void* data, void* opaque) {
  Call& call = *static_cast<Call*>(opaque);
  Reply reply = to_reply(status, static_cast<const scsi_task*>(data));
  // A target may refuse a write before it has all the data. libiscsi would then send the rest
  // from a buffer that its owner has taken back.
  bool refused = call.has_data_out && reply.outcome != Outcome::good &&
                 reply.outcome != Outcome::lost && !scsi::is_miscompare(reply);
  if (refused && (iscsi_which_events(context) & POLLOUT)) call.connection.must_close_ = true;
  --call.connection.outstanding_;
  call.finish(reply);
}

Task<Reply> IscsiConnection::reset_unit(std::shared_ptr<IscsiConnection> self) {
  if (!self || !self->logged_in_) co_return Reply{Outcome::lost};
  Call call{.connection = *self};
  if (iscsi_task_mgmt_async(self->context_, self->login_.lun, ISCSI_TM_LUN_RESET, 0xFFFF'FFFF, 0,
                            on_reset, &call) != 0) {
    self->close();
    co_return Reply{Outcome::lost};
  }
  self->send_soon(1);
  co_await call;
  co_return call.reply;
}

void IscsiConnection::on_reset(iscsi_context*, int status, void* data, void* opaque) {
  Call& call = *static_cast<Call*>(opaque);
  if (status != SCSI_STATUS_GOOD) return call.finish({Outcome::lost});
  // The commands that a reset ends get no reply on the session that sent it.
  call.connection.must_close_ |= call.connection.outstanding_ > 0;
  bool complete = *static_cast<const uint32_t*>(data) == ISCSI_TMR_FUNC_COMPLETE;
  call.finish(complete ? Reply{} : Reply{Outcome::check_condition, {.key = 0x5, .code = 0x2000}});
}

// Commands that are issued in one turn of the loop leave together.
void IscsiConnection::send_soon(unsigned pieces) {
  if (unsent_pieces_ == 0)
    asio::post(loop_.context(), [self = shared_from_this()] { self->send(); });
  unsent_pieces_ += pieces;
}

void IscsiConnection::send() {
  unsigned pieces = std::exchange(unsent_pieces_, 0);
  if (!context_ || !(iscsi_which_events(context_) & POLLOUT)) return;
  // libiscsi writes each header and each payload on its own, and each would be a packet.
  bool cork = pieces > 1;
  if (cork) set_cork(socket_.native_handle(), 1);
  service(POLLOUT);
  if (cork && context_) set_cork(socket_.native_handle(), 0);
  watch_socket();
}

void IscsiConnection::service(int events) {
  if (context_ && (iscsi_service(context_, events) != 0 || must_close_)) close();
}

void IscsiConnection::watch_socket() {
  if (!context_) return;
  int wanted = iscsi_which_events(context_);
  if ((wanted & POLLIN) && !std::exchange(awaiting_input_, true)) {
    socket_.async_wait(socket_.wait_read, [self = shared_from_this()](std::error_code) {
      self->awaiting_input_ = false;
      if (self->unsent_pieces_ > 0) self->send();
      self->service(POLLIN);
      self->send();  // the target may have asked for data, or opened its window
      self->watch_socket();
    });
  }
  if ((wanted & POLLOUT) && unsent_pieces_ == 0 && !std::exchange(awaiting_room_, true)) {
    socket_.async_wait(socket_.wait_write, [self = shared_from_this()](std::error_code) {
      self->awaiting_room_ = false;
      self->service(POLLOUT);
      self->watch_socket();
    });
  }
}

}  // namespace atsfs
