// One TCP connection to a target, driven by the EventLoop: it moves bytes between the socket and
// the phases of the protocol. It is used for one login, and once closed it stays closed.
//
// The core and one worker may both use it. Each sends its own commands. The one that *listens* is
// woken by the socket, and hands the other its replies. That is the worker while it has commands
// here, and then the core looks at the socket by a timer too, in case the worker is held up.
//
// Invariants:
// - After close() nothing more leaves this machine, and no command's buffer is touched.
// - Every private call is made under the lock, under which a worker never blocks. So no
//   command's buffer may be memory that can be swapped out.
#pragma once

#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <memory>
#include <mutex>

#include "base/event_loop.h"
#include "device/iscsi/full_feature_phase.h"
#include "device/scsi/shared_session.h"

namespace atsfs::iscsi {

class Connection final : public SharedSession, public std::enable_shared_from_this<Connection> {
 public:
  Connection(EventLoop& loop, const IscsiLogin& login);
  ~Connection() override { close(); }

  Task<Result<LoginOutcome>> log_in(std::string portal, Duration limit);
  bool is_logged_in() const { return state_ == State::working; }
  void close(std::string_view why = "the connection was closed");

  // A command, or without one a LOGICAL UNIT RESET. It keeps the connection alive while it waits.
  static Task<Reply> execute(std::shared_ptr<Connection> self, const Command* command);
  bool ping();  // see Path

  void share_with(EventLoop& worker);
  Task<Reply> execute_on_worker(Runtime& worker, const Command& command) override;

 private:
  enum class State : uint8_t { connecting, logging_in, working, closed };

  struct Side {
    EventLoop* loop = nullptr;
    uint32_t calls = 0;
    bool is_send_due = false;
  };
  struct Answer;

  // Wraps a handler that runs on the thread of `side`.
  template <typename Action>
  auto on(Side& side, Action action);

  void look_up(const HostAndPort& portal);
  void connect(const asio::ip::tcp::endpoint& endpoint);
  void begin_login();
  Status continue_login();

  void start(Call& call);
  void finish(Call& call);
  void listen_on(Side& side);
  void await_input();
  void look_soon();
  void look();
  Status receive();
  void send_soon(Side& side);
  void send();
  void fail_with(const Error& error);
  void end(std::string_view why);

  const IscsiLogin& login_;
  std::atomic<State> state_ = State::connecting;

  std::mutex mutex_;
  Side core_, worker_;
  Side* running_ = &core_;   // it holds the lock
  Side* listener_ = &core_;  // the socket is in its loop
  uint64_t listening_ = 0;   // rises as that changes, which voids the waits of the last
  std::optional<asio::ip::tcp::socket> socket_;
  std::optional<asio::steady_timer> look_timer_;  // while the core has a look coming
  bool awaits_room_ = false;
  bool has_received_ = false;  // since the last ping()

  Inbox inbox_;
  Outbox outbox_;
  std::optional<LoginPhase> login_phase_;
  std::optional<FullFeaturePhase> session_;

  std::optional<Result<LoginOutcome>> login_outcome_;
  Signal login_ended_;
};

}  // namespace atsfs::iscsi
