// One TCP connection to a target, driven by the EventLoop: it moves bytes between the socket and
// the phases of the protocol. It is used for one login, and once closed it stays closed.
//
// Invariant: after close() nothing more leaves this machine, and no command's buffer is touched.
#pragma once

#include <asio/ip/tcp.hpp>
#include <memory>

#include "base/event_loop.h"
#include "device/iscsi/full_feature_phase.h"

namespace atsfs::iscsi {

class Connection : public std::enable_shared_from_this<Connection> {
 public:
  Connection(EventLoop& loop, const IscsiLogin& login);
  ~Connection() { close(); }

  Task<Result<LoginOutcome>> log_in(std::string portal);
  bool is_logged_in() const { return state_ == State::working; }
  void close(std::string_view why = "the connection was closed");

  // A command, or without one a LOGICAL UNIT RESET. It keeps the connection alive while it waits.
  static Task<Reply> execute(std::shared_ptr<Connection> self, const Command* command);

 private:
  enum class State : uint8_t { connecting, logging_in, working, closed };
  enum class Sending : uint8_t { idle, due, awaiting_room };

  void look_up(const HostAndPort& portal);
  void connect(const asio::ip::tcp::endpoint& endpoint);
  void begin_login();
  Status continue_login();

  void await_input();
  Status receive();
  void send_soon();
  void send();
  void fail_with(const Error& error);

  EventLoop& loop_;
  const IscsiLogin& login_;
  asio::ip::tcp::socket socket_;
  State state_ = State::connecting;
  Sending sending_ = Sending::idle;

  Inbox inbox_;
  Outbox outbox_;
  std::optional<LoginPhase> login_phase_;
  std::optional<FullFeaturePhase> session_;

  std::optional<Result<LoginOutcome>> login_outcome_;
  Signal login_ended_;
};

}  // namespace atsfs::iscsi
