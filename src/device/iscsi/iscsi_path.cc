#include "device/iscsi/iscsi_path.h"

#include "base/hooks.h"
#include "device/iscsi/iscsi_connection.h"

namespace atsfs {

std::string IscsiPath::name() const {
  return fmt::format("iscsi://{}/{}/{}", login_.portal, login_.target, login_.lun);
}

Task<Status> IscsiPath::connect_within(Duration limit) {
  Status status = co_await log_in(limit);
  if (!status) disconnect();
  co_return status;
}

Task<Status> IscsiPath::log_in(Duration limit) {
  constexpr int max_redirections = 4;
  std::string portal = login_.portal;
  for (int redirections = 0; redirections <= max_redirections; ++redirections) {
    disconnect();
    auto connection = connection_ = std::make_shared<iscsi::Connection>(loop_, login_);
    CO_ASSIGN(const iscsi::LoginOutcome outcome, co_await connection->log_in(portal, limit));
    if (connection != connection_) co_return fail(Code::not_ready, "the login was given up");
    if (const auto* admission = std::get_if<iscsi::Admission>(&outcome)) {
      co_return check_portal_group(admission->portal_group);
    }
    portal = std::get<iscsi::Redirection>(outcome).portal;
  }
  co_return fail(Code::not_ready, "the target keeps sending us on to another portal");
}

// Another group is another port of the array. A login there has ended no session, and has no key.
Status IscsiPath::check_portal_group(const std::string& group) {
  if (!portal_group_) portal_group_ = group;
  const bool has_strayed = group != *portal_group_ && guard("login_stays_in_its_portal_group");
  if (!has_strayed) return ok();
  return fail(Code::not_ready,
              "that address now leads to portal group {} and not {}; give each group a URL of its "
              "own, or restart the daemon",
              group, *portal_group_);
}

void IscsiPath::disconnect() {
  if (auto connection = std::exchange(connection_, nullptr)) connection->close();
}

bool IscsiPath::is_connected() const { return connection_ && connection_->is_logged_in(); }

Task<Reply> IscsiPath::execute(const Command& command) {
  return iscsi::Connection::execute(connection_, &command);
}

bool IscsiPath::ping() { return connection_ && connection_->ping(); }

Task<Reply> IscsiPath::reset_unit() { return iscsi::Connection::execute(connection_, nullptr); }

std::shared_ptr<SharedSession> IscsiPath::share_with(Runtime& worker) {
  if (connection_) connection_->share_with(static_cast<EventLoop&>(worker));
  return connection_;
}

}  // namespace atsfs
