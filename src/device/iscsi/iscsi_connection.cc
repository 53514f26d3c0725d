#include "device/iscsi/iscsi_connection.h"

#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include <asio/post.hpp>

namespace atsfs::iscsi {
namespace {

using asio::ip::tcp;

constexpr Duration login_limit = 5s;
constexpr int max_calls_in_a_turn = 16;  // then other work gets the thread

void tune(int socket) {
  const auto set = [socket](int level, int option, int value) {
    setsockopt(socket, level, option, &value, sizeof value);
  };
  set(IPPROTO_TCP, TCP_NODELAY, 1);
  // After a long cut TCP backs off for minutes. A new connection notices the repair at once.
  set(IPPROTO_TCP, TCP_USER_TIMEOUT, 6000);
  set(SOL_SOCKET, SO_KEEPALIVE, 1);
  set(IPPROTO_TCP, TCP_KEEPIDLE, 2);
  set(IPPROTO_TCP, TCP_KEEPINTVL, 1);
  set(IPPROTO_TCP, TCP_KEEPCNT, 4);
}

msghdr message_of(Buffers pieces) {
  return {.msg_iov = const_cast<iovec*>(pieces.data()), .msg_iovlen = pieces.size()};
}

bool would_wait() { return errno == EAGAIN || errno == EINTR; }

}  // namespace

Connection::Connection(EventLoop& loop, const IscsiLogin& login)
    : loop_(loop), login_(login), socket_(loop.context()), login_ended_(loop) {}

Task<Result<LoginOutcome>> Connection::log_in(std::string portal) {
  look_up(split_portal(portal));
  if (!login_outcome_) co_await login_ended_.wait_for(login_limit);
  if (!login_outcome_) close("no answer");
  co_return *std::move(login_outcome_);
}

void Connection::look_up(const HostAndPort& portal) {
  std::error_code error;
  const asio::ip::address address = asio::ip::make_address(portal.host, error);
  const std::optional<uint32_t> port = parse_number(portal.port);
  if (portal.host.empty() || port.value_or(UINT32_MAX) > UINT16_MAX) {
    return close("the target sends us on to no valid address");
  }
  if (!error) return connect({address, uint16_t(*port)});

  // Only a redirection brings a name. Asio asks the name server on a thread of its own.
  auto resolver = std::make_shared<tcp::resolver>(loop_.context());
  resolver->async_resolve(portal.host, portal.port,
                          [self = shared_from_this(), resolver](
                              std::error_code failure, const tcp::resolver::results_type& found) {
                            if (failure) return self->close(failure.message());
                            if (self->state_ == State::connecting) self->connect(*found.begin());
                          });
}

void Connection::connect(const tcp::endpoint& endpoint) {
  const int number = socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (number < 0) return close(std::strerror(errno));
  tune(number);
  socket_.assign(endpoint.protocol(), number);
  socket_.async_connect(endpoint, [self = shared_from_this(), endpoint](std::error_code error) {
    if (error) return self->close(error.message());
    if (self->state_ != State::connecting) return;
    // Asio would go on being woken whenever the socket has room, which is always.
    self->socket_.assign(endpoint.protocol(), self->socket_.release());
    self->begin_login();
  });
}

void Connection::begin_login() {
  state_ = State::logging_in;
  login_phase_.emplace(login_, outbox_);
  await_input();
  send();
}

Status Connection::continue_login() {
  while (!login_outcome_) {
    ASSIGN(const std::optional<Pdu> pdu, inbox_.take_pdu());
    if (!pdu) return ok();
    ASSIGN(std::optional<LoginOutcome> outcome, login_phase_->receive(*pdu));
    if (outcome) login_outcome_ = *std::move(outcome);
  }
  login_ended_.notify_all();
  const auto* admission = std::get_if<Admission>(&**login_outcome_);
  if (!admission) return fail(Code::not_ready, "the target sends us on");
  inbox_.use(admission->terms.digests);
  outbox_.use(admission->terms.digests);
  session_.emplace(*admission, login_.lun, outbox_,
                   [this](Call& call) { loop_.post(call.waiter); });
  state_ = State::working;
  return ok();
}

void Connection::close(std::string_view why) {
  const State was = std::exchange(state_, State::closed);
  if (was == State::closed) return;
  if (socket_.is_open()) {
    // Otherwise the kernel would go on sending what is queued, for minutes.
    const linger discard{.l_onoff = 1, .l_linger = 0};
    setsockopt(socket_.native_handle(), SOL_SOCKET, SO_LINGER, &discard, sizeof discard);
    std::error_code ignored;
    std::ignore = socket_.close(ignored);
  }
  if (session_) session_->end();
  if (login_outcome_) return;
  login_outcome_ =
      was == State::connecting
          ? fail(Code::not_ready,
                 "cannot connect: {}; check the address, and that the target is up", why)
          : fail(Code::not_ready,
                 "cannot log in as {}: {}; check the target's name, its list of initiators and "
                 "the CHAP secret",
                 login_.initiator, why);
  login_ended_.notify_all();
}

void Connection::fail_with(const Error& error) {
  if (error.code == Code::busy && !login_outcome_) {
    login_outcome_ = fail(Code::busy, "cannot log in as {}: {}", login_.initiator, error.message);
    login_ended_.notify_all();
  }
  // The layers above know only that the connection was lost.
  if (state_ == State::working)
    spdlog::info("the session at {} ends: {}", login_.portal, error.message);
  close(error.message);
}

Task<Reply> Connection::execute(std::shared_ptr<Connection> self, const Command* command) {
  struct Answer : std::suspend_always {
    Call call;
    void await_suspend(std::coroutine_handle<> waiter) { call.waiter = waiter; }
  };
  if (!self || !self->is_logged_in()) co_return Reply{Outcome::lost};
  Answer answer{.call = {.command = command}};
  self->session_->start(answer.call);
  self->send_soon();
  co_await answer;
  co_return answer.call.reply;
}

void Connection::await_input() {
  socket_.async_wait(socket_.wait_read, [self = shared_from_this()](std::error_code) {
    if (self->state_ == State::closed) return;
    if (Status status = self->receive(); !status) return self->fail_with(status.error());
    self->await_input();
    // The target may have asked for data, or opened its window.
    if (self->sending_ != Sending::awaiting_room) self->send();
  });
}

Status Connection::receive() {
  for (int calls = 0; calls < max_calls_in_a_turn; ++calls) {
    const Buffers room = inbox_.room();
    const uint64_t room_bytes = total_bytes(room);
    msghdr message = message_of(room);
    const ssize_t count = recvmsg(socket_.native_handle(), &message, MSG_DONTWAIT);
    if (count < 0 && would_wait()) break;
    if (count < 0) return fail(Code::io, "{}", std::strerror(errno));
    if (count == 0) return fail(Code::io, "the target closed the connection");
    inbox_.note_received(count);
    if (state_ == State::logging_in) TRY(continue_login());
    if (state_ == State::working) TRY(session_->receive(inbox_));
    if (uint64_t(count) < room_bytes) break;
  }
  return ok();
}

// Commands that are issued in one turn of the loop leave in one system call.
void Connection::send_soon() {
  if (sending_ != Sending::idle) return;
  sending_ = Sending::due;
  asio::post(loop_.context(), [self = shared_from_this()] {
    if (self->sending_ == Sending::due) self->send();
  });
}

void Connection::send() {
  sending_ = Sending::idle;
  if (state_ == State::closed) return;
  for (int calls = 0; calls < max_calls_in_a_turn && !outbox_.empty(); ++calls) {
    const msghdr message = message_of(outbox_.pieces());
    const ssize_t count = sendmsg(socket_.native_handle(), &message, MSG_DONTWAIT | MSG_NOSIGNAL);
    if (count < 0 && would_wait()) break;
    if (count < 0) return fail_with({Code::io, std::strerror(errno)});
    outbox_.note_sent(count);
  }
  if (session_) session_->note_sent();
  if (outbox_.empty()) return;
  sending_ = Sending::awaiting_room;
  socket_.async_wait(socket_.wait_write,
                     [self = shared_from_this()](std::error_code) { self->send(); });
}

}  // namespace atsfs::iscsi
