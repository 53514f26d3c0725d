#include "device/iscsi/address.h"

#include <xxhash.h>

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>

#include "device/iscsi/digits.h"

namespace atsfs {
namespace {

constexpr std::string_view scheme = "iscsi://";
constexpr size_t max_name_bytes = 223;

Result<std::string> resolve_portal(std::string_view portal) {
  const auto [host, port] = split_portal(portal);
  asio::io_context context;
  std::error_code error;
  auto found = asio::ip::tcp::resolver(context).resolve(
      host, port, asio::ip::resolver_base::numeric_service, error);
  if (error) return fail(Code::not_found, "cannot find {}: {}", portal, error.message());
  asio::ip::address address = found.begin()->endpoint().address();
  if (address.is_v6()) return fmt::format("[{}]:{}", address.to_string(), port);
  return fmt::format("{}:{}", address.to_string(), port);
}

// Other programs write the colons of a target's name as %3A.
std::string unescaped(std::string_view text) {
  std::string plain;
  for (size_t at = 0; at < text.size(); ++at) {
    const bool may_be_escape = text[at] == '%' && at + 2 < text.size();
    const auto code =
        may_be_escape ? parse_digits<uint8_t>(text.substr(at + 1, 2), 16) : std::nullopt;
    plain += code.value_or(0) != 0 ? char(*code) : text[at];
    if (code.value_or(0) != 0) at += 2;
  }
  return plain;
}

}  // namespace

uint64_t portal_id(const IscsiLogin& login) {
  const std::string place = login.portal + '/' + login.target;
  return XXH3_64bits(place.data(), place.size()) | 1;
}

uint64_t port_id(std::string_view target, std::string_view group) {
  return name_id(
      fmt::format("{},{}", target, std::strtoul(std::string(group).c_str(), nullptr, 10)));
}

uint64_t name_id(std::string_view name) {
  std::string folded(name);
  for (char& letter : folded) letter = char(std::tolower(uint8_t(letter)));
  return XXH3_64bits(folded.data(), folded.size()) | 1;
}

HostAndPort split_portal(std::string_view portal) {
  portal = portal.substr(0, portal.find(','));
  const size_t colon = portal.rfind(':');
  const bool has_port = colon != std::string::npos && !portal.ends_with(']');
  std::string_view host = has_port ? portal.substr(0, colon) : portal;
  if (host.starts_with('[') && host.ends_with(']')) host = host.substr(1, host.size() - 2);
  return {std::string(host), std::string(has_port ? portal.substr(colon + 1) : "3260")};
}

Result<IscsiLogin> parse_iscsi_url(const std::string& url) {
  const size_t at = url.rfind('@');
  if ((at != std::string::npos && url.find_first_of("%:", scheme.size()) < at) ||
      url.contains("password")) {
    return fail(Code::invalid,
                "a secret in a URL shows in process lists and logs; put it in a file and give "
                "--chap-secret-file");
  }
  const auto malformed = [&] {
    return fail(Code::invalid, "'{}' is not of the form iscsi://HOST[:PORT]/TARGET/LUN", url);
  };
  if (!url.starts_with(scheme)) return malformed();

  IscsiLogin login;
  if (at != std::string::npos) login.chap_user = url.substr(scheme.size(), at - scheme.size());
  const auto rest = std::string_view(url).substr(at == std::string::npos ? scheme.size() : at + 1);
  const size_t first_slash = rest.find('/'), last_slash = rest.rfind('/');
  if (first_slash == 0 || first_slash == last_slash) return malformed();
  login.target = unescaped(rest.substr(first_slash + 1, last_slash - first_slash - 1));
  const auto lun = parse_digits<uint16_t>(rest.substr(last_slash + 1), 10);
  if (!lun || login.target.empty() || login.target.size() > max_name_bytes) return malformed();
  login.lun = *lun;
  ASSIGN(login.portal, resolve_portal(rest.substr(0, first_slash)));
  return login;
}

}  // namespace atsfs
