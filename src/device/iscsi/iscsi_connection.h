// One libiscsi context and its socket, driven by the EventLoop. It is used for one login, and once
// closed it stays closed: libiscsi's own reconnect would resend commands under a new identity.
#pragma once

#include <asio/posix/stream_descriptor.hpp>
#include <memory>
#include <string>

#include "base/event_loop.h"
#include "device/scsi/path.h"

struct iscsi_context;

namespace atsfs {

struct IscsiLogin {
  std::string portal;  // numeric, because looking up a name would block the loop
  std::string target;
  int lun = 0;
  std::string initiator;
  uint64_t session_id = 0;     // the ISID is made of its low 40 bits
  std::shared_ptr<void> seat;  // keeps other programs on this machine from taking that ISID
  std::string chap_user, chap_secret;
};

class IscsiConnection : public std::enable_shared_from_this<IscsiConnection> {
 public:
  IscsiConnection(EventLoop& loop, const IscsiLogin& login);
  ~IscsiConnection() { close(); }

  // Empty once logged in; otherwise the portal that the target sends us on to.
  Task<Result<std::string>> log_in(std::string portal);
  bool is_logged_in() const { return logged_in_; }
  void close();

  // These two keep the connection alive for as long as they wait.
  static Task<Reply> execute(std::shared_ptr<IscsiConnection> self, const Command& command);
  static Task<Reply> reset_unit(std::shared_ptr<IscsiConnection> self);

 private:
  struct Call;
  static void on_reply(iscsi_context* context, int status, void* data, void* call);
  static void on_reset(iscsi_context* context, int status, void* data, void* call);
  static void on_login_step(iscsi_context* context, int status, void* data, void* connection);

  void configure();
  Task<Status> finish_login_step(Instant deadline);
  void send_soon(unsigned pieces);
  void send();
  void service(int events);
  void watch_socket();

  EventLoop& loop_;
  const IscsiLogin& login_;
  iscsi_context* context_;
  asio::posix::stream_descriptor socket_;
  bool logged_in_ = false, must_close_ = false;
  bool awaiting_input_ = false, awaiting_room_ = false;
  unsigned unsent_pieces_ = 0, outstanding_ = 0;

  std::optional<int> login_status_;
  std::string login_error_;
  Signal login_advanced_;
};

}  // namespace atsfs
