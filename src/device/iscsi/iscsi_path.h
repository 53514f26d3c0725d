// A Path over iSCSI. Every login uses the same initiator name and ISID, which obliges the target
// to end the previous session and its commands first (session reinstatement, RFC 7143).
#pragma once

#include <memory>
#include <string>

#include "device/iscsi/iscsi_connection.h"

namespace atsfs {

// Fills in the portal, target, LUN and CHAP user. It may wait for a name server.
Result<IscsiLogin> parse_iscsi_url(const std::string& url);

class IscsiPath final : public Path {
 public:
  IscsiPath(EventLoop& loop, IscsiLogin login);
  ~IscsiPath() override { disconnect(); }

  const IscsiLogin& login() const { return login_; }

  std::string name() const override;
  Task<Status> connect() override;
  void disconnect() override;
  bool is_connected() const override { return connection_ && connection_->is_logged_in(); }

  Task<Reply> execute(const Command& command) override {
    return IscsiConnection::execute(connection_, command);
  }
  Task<Reply> reset_unit() override { return IscsiConnection::reset_unit(connection_); }

 private:
  EventLoop& loop_;
  const IscsiLogin login_;
  std::shared_ptr<IscsiConnection> connection_;
};

}  // namespace atsfs
