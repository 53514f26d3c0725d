#include "device/iscsi/iscsi_connection.h"

#include <netinet/tcp.h>
#include <spdlog/spdlog.h>

#include <asio/post.hpp>

#include "base/hooks.h"

namespace atsfs::iscsi {
namespace {

using asio::ip::tcp;

constexpr int max_calls_in_a_turn = 16;  // then other work gets the thread
constexpr Duration between_looks = 1ms;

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

struct Connection::Answer : std::suspend_always {
  Connection& connection;
  Call call;

  void await_suspend(std::coroutine_handle<> waiter) {
    call.waiter = waiter;
    std::scoped_lock lock(connection.mutex_);
    connection.start(call);
  }
  Reply await_resume() const { return call.reply; }
};

template <typename Action>
auto Connection::on(Side& side, Action action) {
  return [self = shared_from_this(), &side, action](const auto&... arguments) {
    std::scoped_lock lock(self->mutex_);
    self->running_ = &side;
    if (self->state_ != State::closed) action(arguments...);
  };
}

Connection::Connection(EventLoop& loop, const IscsiLogin& login)
    : login_(login), core_{&loop}, login_ended_(loop) {}

Task<Result<LoginOutcome>> Connection::log_in(std::string portal, Duration limit) {
  on(core_, [&] { look_up(split_portal(portal)); })();
  if (!login_outcome_) co_await login_ended_.wait_for(limit);
  if (!login_outcome_) close("no answer");
  co_return *std::move(login_outcome_);
}

void Connection::look_up(const HostAndPort& portal) {
  std::error_code error;
  const asio::ip::address address = asio::ip::make_address(portal.host, error);
  const std::optional<uint32_t> port = parse_number(portal.port);
  if (portal.host.empty() || port.value_or(UINT32_MAX) > UINT16_MAX) {
    return end("the target sends us on to no valid address");
  }
  if (!error) return connect({address, uint16_t(*port)});

  // Only a redirection brings a name. Asio asks the name server on a thread of its own.
  auto resolver = std::make_shared<tcp::resolver>(core_.loop->context());
  auto resolved = [this, resolver](std::error_code failure,
                                   const tcp::resolver::results_type& found) {
    failure ? end(failure.message()) : connect(*found.begin());
  };
  resolver->async_resolve(portal.host, portal.port, on(core_, resolved));
}

void Connection::connect(const tcp::endpoint& endpoint) {
  const int number = socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_CLOEXEC, 0);
  if (number < 0) return end(std::strerror(errno));
  tune(number);
  socket_.emplace(core_.loop->context(), endpoint.protocol(), number);
  const std::string& interface = login_.interface;
  if (!interface.empty() &&
      setsockopt(number, SOL_SOCKET, SO_BINDTODEVICE, interface.data(), interface.size()) != 0) {
    return end(fmt::format("{}: {}", interface, std::strerror(errno)));
  }
  auto connected = [this](std::error_code error) { error ? end(error.message()) : begin_login(); };
  socket_->async_connect(endpoint, on(core_, connected));
}

void Connection::begin_login() {
  ATSFS_ASSERT(state_ == State::connecting);
  state_ = State::logging_in;
  login_phase_.emplace(login_, outbox_);
  listen_on(core_);  // anew, or Asio would go on being woken whenever the socket has room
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
  ATSFS_ASSERT(state_ == State::logging_in && !session_);
  session_.emplace(*admission, login_.lun, outbox_, [this](Call& call) { finish(call); });
  state_ = State::working;
  return ok();
}

void Connection::close(std::string_view why) {
  std::scoped_lock lock(mutex_);
  running_ = &core_;
  end(why);
}

void Connection::end(std::string_view why) {
  const State was = state_.exchange(State::closed);
  if (was == State::closed) return;
  if (socket_) {
    // Otherwise the kernel would go on sending what is queued, for minutes.
    const linger discard{.l_onoff = 1, .l_linger = 0};
    setsockopt(socket_->native_handle(), SOL_SOCKET, SO_LINGER, &discard, sizeof discard);
    std::error_code ignored;
    std::ignore = socket_->close(ignored);
    socket_.reset();
  }
  look_timer_.reset();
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
  end(error.message);
}

Task<Reply> Connection::execute(std::shared_ptr<Connection> self, const Command* command) {
  if (!self || !self->is_logged_in()) co_return Reply{Outcome::lost};
  co_return co_await Answer{{}, *self, {.command = command}};
}

bool Connection::ping() {
  std::scoped_lock lock(mutex_);
  if (state_ != State::working) return false;
  session_->ping();
  send_soon(core_);
  return std::exchange(has_received_, false);
}

void Connection::share_with(EventLoop& worker) {
  std::scoped_lock lock(mutex_);
  ATSFS_ASSERT(!worker_.loop || worker_.loop == &worker);
  worker_.loop = &worker;
}

Task<Reply> Connection::execute_on_worker(Runtime&, const Command& command) {
  co_return co_await Answer{{}, *this, {.command = &command, .is_workers = true}};
}

void Connection::start(Call& call) {
  Side& side = call.is_workers ? worker_ : core_;
  ATSFS_ASSERT(side.loop);
  running_ = &side;
  if (state_ != State::working) return side.loop->post(call.waiter);
  ++side.calls;
  if (listener_ != &side && (call.is_workers || worker_.calls == 0)) listen_on(side);
  session_->start(call);
  send_soon(side);
  look_soon();
}

void Connection::finish(Call& call) {
  note_arrival(call.reply);
  Side& side = call.is_workers ? worker_ : core_;
  ATSFS_ASSERT(side.calls > 0);  // a Call is finished once
  --side.calls;
  &side == running_ ? side.loop->post(call.waiter) : side.loop->send(call.waiter);
}

void Connection::listen_on(Side& side) {
  const int number = socket_->release();
  socket_.emplace(side.loop->context(), tcp::v4(), number);  // Asio only waits, so any family does
  listener_ = &side;
  ++listening_;
  awaits_room_ = false;
  await_input();
}

void Connection::await_input() {
  auto readable = [this, listening = listening_](std::error_code) {
    if (listening != listening_) return;
    look();
    if (state_ != State::closed) await_input();
  };
  socket_->async_wait(tcp::socket::wait_read, on(*listener_, readable));
}

void Connection::look_soon() {
  if (look_timer_ || core_.calls == 0 || listener_ == &core_) return;
  if (!guard("core_looks_for_its_own_replies")) return;
  auto due = [this](std::error_code) {
    look_timer_.reset();
    if (core_.calls == 0) return;
    if (awaits_room_) send();
    if (state_ != State::closed) look();
    if (state_ != State::closed) look_soon();
  };
  look_timer_.emplace(core_.loop->context(), between_looks).async_wait(on(core_, due));
}

void Connection::look() {
  if (Status status = receive(); !status) return fail_with(status.error());
  // The target may have asked for data, or opened its window.
  if (!awaits_room_) send();
}

Status Connection::receive() {
  for (int calls = 0; calls < max_calls_in_a_turn; ++calls) {
    const Buffers room = inbox_.room();
    const uint64_t room_bytes = total_bytes(room);
    msghdr message = message_of(room);
    const ssize_t count = recvmsg(socket_->native_handle(), &message, MSG_DONTWAIT);
    if (count < 0 && would_wait()) break;
    if (count < 0) return fail(Code::io, "{}", std::strerror(errno));
    if (count == 0) return fail(Code::io, "the target closed the connection");
    inbox_.note_received(count);
    has_received_ = true;
    if (state_ == State::logging_in) TRY(continue_login());
    if (state_ == State::working) TRY(session_->receive(inbox_));
    if (uint64_t(count) < room_bytes) break;
  }
  return ok();
}

// Commands that are issued in one turn of the loop leave in one system call.
void Connection::send_soon(Side& side) {
  if (awaits_room_ || std::exchange(side.is_send_due, true)) return;
  auto due = [this, &side] {
    side.is_send_due = false;
    send();
  };
  asio::post(side.loop->context(), on(side, due));
}

void Connection::send() {
  for (int calls = 0; calls < max_calls_in_a_turn && !outbox_.empty(); ++calls) {
    const msghdr message = message_of(outbox_.pieces());
    const ssize_t count = sendmsg(socket_->native_handle(), &message, MSG_DONTWAIT | MSG_NOSIGNAL);
    if (count < 0 && would_wait()) break;
    if (count < 0) return fail_with({Code::io, std::strerror(errno)});
    outbox_.note_sent(count);
  }
  if (session_) session_->note_sent();
  if (outbox_.empty() || std::exchange(awaits_room_, true)) return;
  auto writable = [this, listening = listening_](std::error_code) {
    if (listening != listening_) return;
    awaits_room_ = false;
    send();
  };
  socket_->async_wait(tcp::socket::wait_write, on(*listener_, writable));
}

}  // namespace atsfs::iscsi
