#include "device/iscsi/iscsi_path.h"

#include <iscsi/iscsi.h>

#include <asio/ip/tcp.hpp>
#include <csignal>

namespace atsfs {
namespace {

// HOST, HOST:PORT, [IPV6] or [IPV6]:PORT
Result<std::string> resolve_portal(const std::string& portal) {
  size_t colon = portal.rfind(':');
  bool has_port = colon != std::string::npos && !portal.ends_with(']');
  std::string host = has_port ? portal.substr(0, colon) : portal;
  std::string port = has_port ? portal.substr(colon + 1) : "3260";
  if (host.starts_with('[')) host = host.substr(1, host.size() - 2);

  asio::io_context context;
  std::error_code error;
  auto found = asio::ip::tcp::resolver(context).resolve(
      host, port, asio::ip::resolver_base::numeric_service, error);
  if (error) return fail(Code::not_found, "cannot find {}: {}", portal, error.message());
  asio::ip::address address = found.begin()->endpoint().address();
  if (address.is_v6()) return fmt::format("[{}]:{}", address.to_string(), port);
  return fmt::format("{}:{}", address.to_string(), port);
}

}  // namespace

Result<IscsiLogin> parse_iscsi_url(const std::string& url) {
  size_t at = url.rfind('@');
  if ((at != std::string::npos && url.find_first_of("%:", sizeof "iscsi:") < at) ||
      url.contains("password")) {
    return fail(Code::invalid,
                "a secret in a URL shows in process lists and logs; put it in a file and give "
                "--chap-secret-file");
  }
  std::unique_ptr<iscsi_url, decltype(&iscsi_destroy_url)> parts(
      url.starts_with("iscsi://") ? iscsi_parse_full_url(nullptr, url.c_str()) : nullptr,
      iscsi_destroy_url);
  if (!parts) {
    return fail(Code::invalid, "'{}' is not of the form iscsi://HOST[:PORT]/TARGET/LUN", url);
  }
  IscsiLogin login{.target = parts->target, .lun = parts->lun};
  // libiscsi forgets a user who comes without a secret.
  size_t start = url.find("//") + 2;
  if (at != std::string::npos) login.chap_user = url.substr(start, at - start);
  ASSIGN(login.portal, resolve_portal(parts->portal));
  return login;
}

IscsiPath::IscsiPath(EventLoop& loop, IscsiLogin login) : loop_(loop), login_(std::move(login)) {
  std::signal(SIGPIPE, SIG_IGN);  // libiscsi sends data with writev()
}

std::string IscsiPath::name() const {
  return fmt::format("iscsi://{}/{}/{}", login_.portal, login_.target, login_.lun);
}

Task<Status> IscsiPath::connect() {
  constexpr int max_redirections = 4;
  std::string portal = login_.portal;
  for (int redirections = 0; redirections <= max_redirections; ++redirections) {
    disconnect();
    auto connection = connection_ = std::make_shared<IscsiConnection>(loop_, login_);
    Result<std::string> next = co_await connection->log_in(portal);
    if (!next) {
      disconnect();
      co_return fail(next.error());
    }
    if (next->empty()) co_return ok();
    portal = *next;
  }
  disconnect();
  co_return fail(Code::not_ready, "the target keeps sending us on to another portal");
}

void IscsiPath::disconnect() {
  if (auto connection = std::exchange(connection_, nullptr)) connection->close();
}

}  // namespace atsfs
