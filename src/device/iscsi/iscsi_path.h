// A Path over iSCSI. Every login uses the same initiator name and ISID, and reaches the same portal
// group, which obliges the target to end the previous session (session reinstatement, RFC 7143).
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/event_loop.h"
#include "device/iscsi/address.h"
#include "device/scsi/path.h"

namespace atsfs {
namespace iscsi {
class Connection;
}

class IscsiPath final : public Path {
 public:
  IscsiPath(EventLoop& loop, IscsiLogin login) : loop_(loop), login_(std::move(login)) {}
  ~IscsiPath() override { disconnect(); }

  const IscsiLogin& login() const { return login_; }

  std::string name() const override;
  Task<Status> connect() override { return connect_within(login_limit); }
  Task<Status> connect_in_a_queue() override { return connect_within(limit_of_a_queued_login); }
  void disconnect() override;
  bool is_connected() const override;

  Task<Reply> execute(const Command& command) override;
  Task<Reply> reset_unit() override;
  bool ping() override;
  std::shared_ptr<SharedSession> share_with(Runtime& worker) override;  // an EventLoop

 private:
  Task<Status> connect_within(Duration limit);
  Task<Status> log_in(Duration limit);
  Status check_portal_group(const std::string& group);

  EventLoop& loop_;
  const IscsiLogin login_;
  std::shared_ptr<iscsi::Connection> connection_;
  std::optional<std::string> portal_group_;  // of the first login
};

}  // namespace atsfs
