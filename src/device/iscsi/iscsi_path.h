// A Path over iSCSI. Every login uses the same initiator name and ISID, and reaches the same portal
// group, which obliges the target to end the previous session (session reinstatement, RFC 7143).
//
// A name of its own is safe on every array, so it is tried first. The first login settles on the
// host's name instead only where the array admits that, and not even the name of its commands.
//
// An array may show a name that it does not know a default LUN under the same number. So a name
// counts as admitted only if it is shown the LUN that the host's own name is shown at that portal.
//
// SCST can deadlock on any reservation command. A volume with timed fencing needs none, so there
// they are rejected before they leave, as by an array that has no reservations.
//
// An address may lead to another portal group than in the host's last life, and only a login shows
// that. So the first is made anew if its name belongs to another group, before it carries a key.
#pragma once

#include <functional>
#include <list>
#include <memory>
#include <optional>
#include <string>

#include "base/event_loop.h"
#include "device/iscsi/address.h"
#include "device/scsi/lun_traits.h"

namespace atsfs {
namespace iscsi {
class Connection;
}

class IscsiPath final : public Path {
 public:
  struct Fallback {
    IscsiLogin plain, observer;
  };

  struct Names {
    IscsiLogin preferred;
    // The host's name with an ISID that is nobody's, if `preferred` is derived from that name. It
    // sends only INQUIRY.
    std::optional<IscsiLogin> onlooker;
    std::optional<Fallback> fallback;
  };
  // Those to use at that portal group, unless the first will do.
  using Rename = std::function<Result<std::optional<Names>>(const std::string& group)>;

  IscsiPath(EventLoop& loop, IscsiLogin login) : IscsiPath(loop, {std::move(login)}, {}) {}
  IscsiPath(EventLoop& loop, Names names, Rename rename) : loop_(loop), rename_(std::move(rename)) {
    adopt(std::move(names));
  }
  ~IscsiPath() override { disconnect(); }

  const IscsiLogin& login() const { return *login_; }
  IscsiLogin login_with_its_group() const;  // once it has logged in

  std::string name() const override;
  Task<Status> connect() override { return connect_within(login_limit); }
  Task<Status> connect_within(Duration limit) override;
  void disconnect() override;
  bool is_connected() const override;
  Naming naming() const override { return login_->naming; }
  void note_nothing_is_left() override;

  Task<Reply> execute(const Command& command) override;
  Task<Reply> reset_unit() override;
  bool ping() override;
  std::string oldest_command() const override;
  std::shared_ptr<SharedSession> share_with(Runtime& worker) override;  // an EventLoop

 private:
  void adopt(Names names);
  Task<Status> log_in_at_its_group(Duration limit);
  Task<Status> log_in(Duration limit);
  Task<Status> check_number();
  Task<Status> choose_name();
  Task<Result<LunIdentity>> look_as(const IscsiLogin& login, uint64_t disconnections);
  Task<Status> try_name(const IscsiLogin& login, uint64_t disconnections);
  Task<Reply> execute_unless_timed(const Command& command);
  void hang_up();
  Status check_portal_group(const std::string& group);

  EventLoop& loop_;
  std::list<Names> names_;  // the last are in use, but a connection may still refer to others
  Rename rename_;           // until it has answered
  const IscsiLogin* login_ = nullptr;
  bool has_chosen_name_ = false, is_number_checked_ = false;
  std::optional<LunIdentity> hosts_lun_;  // as the onlooker has seen it
  std::optional<bool> is_timed_;
  uint64_t disconnections_ = 0;
  std::shared_ptr<iscsi::Connection> connection_;
  std::optional<std::string> portal_group_;  // of the first login
};

}  // namespace atsfs
