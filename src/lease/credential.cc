#include "lease/credential.h"

#include <fmt/format.h>

#include <charconv>
#include <sstream>

namespace atsfs {

std::string to_string(Ticket ticket) { return fmt::format("{:016x}", ticket.value); }

std::optional<Ticket> parse_ticket(std::string_view text) {
  Ticket ticket;
  const auto parsed = std::from_chars(text.begin(), text.end(), ticket.value, 16);
  const bool is_whole = text.size() == 16 && parsed.ptr == text.end() && ticket != Ticket{};
  return is_whole ? std::optional(ticket) : std::nullopt;
}

std::string to_string(const Credential& credential) {
  return fmt::format("{} {} {} {} {:d} {} {:d}", unsigned(credential.kind), credential.ticket.value,
                     credential.tenure.value, credential.handoffs, credential.is_heard,
                     credential.history, credential.has_no_ring);
}

std::optional<Credential> parse_credential(const std::string& text) {
  std::istringstream words(text);
  Credential credential;
  unsigned kind = 0;
  words >> kind >> credential.ticket.value >> credential.tenure.value >> credential.handoffs >>
      credential.is_heard >> credential.history >> credential.has_no_ring;
  if (!words || kind > unsigned(Credential::Kind::pair)) return std::nullopt;
  credential.kind = Credential::Kind(kind);
  return credential;
}

}  // namespace atsfs
